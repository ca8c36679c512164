#include "migration/record_converter.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>

#include "common/keys.h"
#include "data/cells.h"
#include "store/store_keys.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

constexpr Duration search_interval = std::chrono::seconds(1);
// The keys of this many bytes of cells fit in one request.
constexpr std::size_t max_scanned_bytes = 8 * kibibyte;

}  // namespace

void RecordConverter::run_pending_work() {
  if (node_.get_time() >= next_search_time_) [[unlikely]] {
    search_next_shard();
  }
}

bool RecordConverter::is_shard_converted(ShardId shard) const {
  const auto conversion = conversions_.find(shard);
  return conversion != conversions_.end() && conversion->second.remaining_ranges.empty();
}

bool RecordConverter::prepare_conversion(const Replica& replica) {
  Conversion& conversion = conversions_[replica.get_shard()];
  if (conversion.term != replica.get_term()) {
    const std::string& prefix = replica.get_state().get_cache().get_generation_prefix();
    conversion = {.term = replica.get_term(),
                  .remaining_ranges = {get_key_prefix_range(prefix, version_1_prefix),
                                       get_key_prefix_range(prefix, obsolete_record_prefix)}};
  }
  // The replay of witness records, and a transaction that release 0.1 has prepared, may add some.
  if (!conversion.last_index && replica.get_raft_leader()->is_serving() &&
      replica.get_leader()->get_unreplayed_count() == 0 &&
      std::ranges::none_of(
          replica.get_leader()->get_latest().get_locks().list_items(), [](const auto& item) {
            return item.second->operations.find(version_1_prefix) != std::string::npos;
          })) {
    conversion.last_index = replica.get_raft_state().get_log().get_last_index();
  }
  if (!conversion.last_index) {
    return false;
  }
  const bool is_stored = replica.get_state().get_checkpoint_index() >= *conversion.last_index;
  if (!is_stored &&
      std::ranges::count(node_.get_cluster_map().unconverted_shards, replica.get_shard()) > 0) {
    node_.get_worker().request_checkpoint();
  }
  return is_stored;
}

void RecordConverter::delay_search() { next_search_time_ = node_.get_time() + search_interval; }

void RecordConverter::search_next_shard() {
  delay_search();
  for (const Replica* replica : node_.get_replicas()) {
    if (replica->get_leader() != nullptr && !is_shard_converted(replica->get_shard()) &&
        prepare_conversion(*replica)) {
      next_search_time_ = Instant::max();
      search_next_range(replica->get_shard());
      return;
    }
  }
}

void RecordConverter::search_next_range(ShardId shard) {
  node_.get_store().scan_range(conversions_.at(shard).remaining_ranges.front(), max_scanned_bytes,
                               nullptr, [this, shard](const Result<ScanResult>& result) {
                                 result.is_ok() ? convert_records(shard, *result) : delay_search();
                               });
}

void RecordConverter::convert_records(ShardId shard, const ScanResult& result) {
  std::set<std::string> deleted_keys;
  Request request(Consistency::Strong);
  for (Decoder decoder(result.pairs.get_view()); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    const std::string key = get_record_key(pair.key);
    const std::optional<std::string_view> idempotency_key = parse_version_1_record_key(key);
    if (key.starts_with(obsolete_record_prefix) && deleted_keys.insert(key).second) {
      request.delete_record(key);
    } else if (idempotency_key &&
               pair.key.substr(get_record_prefix_size(pair.key)) == deadline_cell_name) {
      const std::string record_key = make_idempotency_record_key(*idempotency_key);
      for (const Operation& operation : make_claim_operations(
               record_key, applied_marker, parse_deadline(pair.value).value_or(0))) {
        request.add_operation(operation);
      }
    }
  }
  if (request.get_encoded_operations().empty()) {
    continue_search(shard, result.next_key);
    return;
  }
  request.permit_reserved_keys();
  node_.get_client().submit_request(++last_session_, 1, std::move(request),
                                    [this, shard, next_key = result.next_key](const Reply& reply) {
                                      reply.is_ok() ? continue_search(shard, next_key)
                                                    : delay_search();
                                    });
  node_.get_client().close_session(last_session_);
}

void RecordConverter::continue_search(ShardId shard, const std::string& next_key) {
  Conversion& conversion = conversions_.at(shard);
  // A replica that has stopped leading may have deleted the range.
  if (const Replica* const replica = node_.find_replica(shard);
      replica->get_leader() == nullptr || replica->get_term() != conversion.term) {
    delay_search();
    return;
  }
  conversion.remaining_ranges.front().begin = next_key;
  if (next_key.empty()) {
    conversion.remaining_ranges.pop_front();
  }
  conversion.remaining_ranges.empty() ? search_next_shard() : search_next_range(shard);
}

}  // namespace tandemkv
