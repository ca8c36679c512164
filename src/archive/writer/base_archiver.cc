#include "archive/writer/base_archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/writer/base_writer.h"
#include "archive/writer/store_auditor.h"
#include "backup/cluster_reader.h"
#include "cluster/admin/map_client.h"
#include "runtime/random_seed.h"

namespace tandemkv {

Result<bool> BaseArchiver::run_step(const std::stop_token& stop_token) {
  // In this order, so that no base of a renewal needs a segment from before it.
  Status status = renewals_.read_new_objects();
  status = status.is_ok() ? segments_.read_new_objects() : status;
  if (!status.is_ok()) {
    return status;
  }
  // Its error must not keep a shard from a base either.
  const Status renewal_status = prepare_renewal();
  std::vector<ShardId> shards = list_due_shards();
  if (shards.empty()) {
    return renewal_status.is_ok() ? Result(false) : renewal_status;
  }
  // An unreadable shard must not keep the others from their bases.
  if (failure_count_ > 0) {
    shards = {shards[failure_count_ % shards.size()]};
  }
  shards.resize(std::min(shards.size(), pool_.get_job_count()));
  std::ranges::sort(shards);
  status = take_bases(shards, stop_token);
  failure_count_ = status.is_ok() ? 0 : failure_count_ + 1;
  return status.is_ok() ? Result(true) : status;
}

// A pruning keeps every segment after the earlier_segment of any base. So the bases of a renewal
// wait until the segments have each shard's log up to a marker that follows the renewal.
Status BaseArchiver::prepare_renewal() {
  const std::uint64_t number = renewals_.get_last().number;
  if (std::exchange(marked_renewal_number_, number) != number) {
    renewal_markers_.clear();
  }
  const std::vector<SegmentChunk>& chunks = segments_.get_last().index.chunks;
  std::vector<ShardId> unmarked_shards;
  bool has_passed_markers = !chunks.empty();
  ready_renewal_number_ = 0;
  for (const SegmentChunk& chunk : chunks) {
    ready_renewal_number_ = std::max(ready_renewal_number_, chunk.base.renewal_number);
    const auto marker = renewal_markers_.find(chunk.shard);
    has_passed_markers &= marker != renewal_markers_.end() && marker->second < chunk.next_index;
    if (marker == renewal_markers_.end()) {
      unmarked_shards.push_back(chunk.shard);
    }
  }
  ready_renewal_number_ = has_passed_markers ? number : std::min(ready_renewal_number_, number);
  if (ready_renewal_number_ == number || unmarked_shards.empty()) {
    return {};
  }
  Status status = MapClient(admin_).fetch_map().get_status();
  ClusterReader reader(admin_, {});
  if (status = status.is_ok() ? reader.open_markers(unmarked_shards).get_status() : status;
      status.is_ok()) {
    for (const ShardId shard : unmarked_shards) {
      renewal_markers_[shard] = reader.get_snapshot().get_shards().at(shard).position.index;
    }
  }
  return status;
}

// CB15: the store may have lost objects, or returned to an earlier state, while the base was taken.
Status BaseArchiver::check_finished_base(ArchiveCatalog& catalog, BaseId id) const {
  const auto& [sequence, segment] = segments_.get_last();
  const std::string segment_name = make_segment_name({stream_, sequence});
  const auto present = catalog.find_object<SegmentIndex>(segment_name);
  const Result<std::uint64_t> last_sequence =
      present.is_ok() ? catalog.find_last_number(make_stream_directory(stream_))
                      : present.get_status();
  Result<std::string> name =
      last_sequence.is_ok() ? find_absent_base_object(catalog, id) : last_sequence.get_status();
  if (!name.is_ok()) {
    return name.get_status();
  }
  // No later cut needs that segment itself, so it may be pruned.
  if (*present ? encode_to_string((*present)->index) != encode_to_string(segment)
               : *last_sequence < sequence) {
    name = segment_name;
  }
  return name->empty() ? Status() : make_absence_error(*name);
}

// The first hashes spread the shards' bases evenly over the interval.
bool BaseArchiver::is_due(const BaseReference& base, KeyHash first_hash) const {
  const auto offset_ms =
      static_cast<std::int64_t>(static_cast<double>(base_interval_ms_) * first_hash / UINT32_MAX);
  return base.renewal_number < ready_renewal_number_ ||
         (base.time_ms + offset_ms) / base_interval_ms_ !=
             (read_unix_time_ms() + offset_ms) / base_interval_ms_;
}

std::vector<ShardId> BaseArchiver::list_due_shards() {
  const std::map<ShardId, FinishedBase> finished_bases = state_.get_bases();
  std::vector<ShardId> shards;
  std::vector<ShardId> outdated_shards;
  std::uint64_t missing_count = 0;
  std::int64_t oldest_time_ms = read_unix_time_ms();
  for (const SegmentChunk& chunk : segments_.get_last().index.chunks) {
    const bool has_base = chunk.base.is_set() && state_.is_base_usable(chunk.base.id);
    if (has_base) {
      oldest_time_ms = std::min(oldest_time_ms, chunk.base.time_ms);
    } else {
      ++missing_count;
    }
    if (const auto finished = finished_bases.find(chunk.shard);
        finished != finished_bases.end() && finished->second.may_serve(chunk)) {
      continue;  // A later segment will name it.
    }
    if (!has_base) {
      shards.push_back(chunk.shard);
    } else if (is_due(chunk.base, chunk.hashes.first)) {
      outdated_shards.push_back(chunk.shard);
    }
  }
  state_.shards_without_base = missing_count;
  state_.oldest_base_time_ms = oldest_time_ms;
  const auto get_base_time_ms = [&](ShardId shard) {
    return segments_.get_last().index.find_chunk(shard)->base.time_ms;
  };
  std::ranges::sort(outdated_shards, {}, get_base_time_ms);
  shards.insert(shards.end(), outdated_shards.begin(), outdated_shards.end());
  return shards;
}

Status BaseArchiver::take_bases(const std::vector<ShardId>& shards,
                                const std::stop_token& stop_token) {
  const NumberedIndex<SegmentIndex>& segment = segments_.get_last();
  const BaseReference prototype{.earlier_segment = {stream_, segment.number},
                                .time_ms = read_unix_time_ms(),
                                .renewal_number = ready_renewal_number_};
  // This makes admin_ reach the nodes that have joined.
  if (Status status = MapClient(admin_).fetch_map().get_status(); !status.is_ok()) {
    return status;
  }
  std::vector<std::unique_ptr<AdminClient>> job_clients;
  while (job_clients.size() < shards.size()) {
    job_clients.push_back(admin_.open_sibling());
  }
  ClusterReader reader(admin_, std::move(job_clients));
  const Result<std::map<ShardId, TransactionsReply>> transactions = reader.open_markers(shards);
  if (!transactions.is_ok()) {
    return transactions.get_status();
  }
  std::vector<Status> statuses(shards.size());
  std::ignore = pool_.process_items(shards.size(), [&](std::size_t job_index, std::size_t index) {
    const ShardId shard = shards[index];
    FinishedBase base{prototype, segment.index.find_chunk(shard)->next_index};
    base.reference.id = {shard, reader.get_snapshot().get_shards().at(shard).position.index,
                         make_random_seed()};
    BaseWriter writer(pool_.get_catalog(job_index), base.reference.id);
    Status& status = statuses[index];
    if (base.reference.id.index < base.earlier_next_index) {  // L3.
      status = make_error(ErrorCode::Unavailable,
                          "the marker of shard {} has index={}, but the archive's next_index={}",
                          shard, base.reference.id.index, base.earlier_next_index);
      return Status();
    }
    status = reader.read_cells(job_index, shard, "", [&](std::string_view pairs) {
      return stop_token.stop_requested() ? Status{ErrorCode::Unavailable, "the process stops"}
                                         : writer.add_pairs(pairs);
    });
    status = status.is_ok() ? writer.finish_base(transactions->at(shard)) : status;
    if (status = status.is_ok()
                     ? check_finished_base(pool_.get_catalog(job_index), base.reference.id)
                     : status;
        status.is_ok()) {
      state_.add_base(base);
      spdlog::info("created a base of shard {} at index={}, with {} bytes", shard,
                   base.reference.id.index, writer.get_created_bytes());
    }
    state_.base_bytes += writer.get_created_bytes();
    return Status();
  });
  const auto error = std::ranges::find_if_not(statuses, &Status::is_ok);
  return error == statuses.end() ? Status() : *error;
}

}  // namespace tandemkv
