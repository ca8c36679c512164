#include "archive/writer/base_archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/writer/base_writer.h"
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
  std::vector<ShardId> shards = list_due_shards();
  if (shards.empty()) {
    return false;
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

// The first hashes spread the shards' bases evenly over the interval.
bool BaseArchiver::is_due(const BaseReference& base, KeyHash first_hash) const {
  const auto offset_ms =
      static_cast<std::int64_t>(static_cast<double>(base_interval_ms_) * first_hash / UINT32_MAX);
  return base.renewal_number < renewals_.get_last().number ||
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
    if (chunk.base.is_set()) {
      oldest_time_ms = std::min(oldest_time_ms, chunk.base.time_ms);
    } else {
      ++missing_count;
    }
    if (const auto finished = finished_bases.find(chunk.shard);
        finished != finished_bases.end() && finished->second.may_serve(chunk)) {
      continue;  // A later segment will name it.
    }
    if (!chunk.base.is_set()) {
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
                                .renewal_number = renewals_.get_last().number};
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
    if (status = status.is_ok() ? writer.finish_base(transactions->at(shard)) : status;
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
