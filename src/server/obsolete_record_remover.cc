#include "server/obsolete_record_remover.h"

#include <algorithm>
#include <set>
#include <string>

#include "common/keys.h"
#include "data/cells.h"
#include "store/store_keys.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

constexpr Duration search_interval = std::chrono::seconds(1);
// The keys of this many bytes of cells fit in one request.
constexpr std::size_t max_scanned_bytes = 8 * kibibyte;
// Of the records that a gateway of release 0.2 writes.
constexpr std::chrono::milliseconds max_gateway_time_to_live = std::chrono::hours(24);

}  // namespace

void ObsoleteRecordRemover::run_pending_work() {
  if (node_.get_time() >= next_search_time_) [[unlikely]] {
    search_next_shard();
  }
}

bool ObsoleteRecordRemover::is_shard_converted(ShardId shard) const {
  const auto conversion = conversions_.find(shard);
  return conversion != conversions_.end() && conversion->second.is_complete;
}

const KeyRange* ObsoleteRecordRemover::prepare_conversion(const Replica& replica) {
  Conversion& conversion = conversions_[replica.get_shard()];
  if (conversion.term != replica.get_term()) {
    conversion = {.term = replica.get_term(),
                  .remaining_range = get_key_prefix_range(
                      replica.get_state().get_cache().get_generation_prefix(), version_1_prefix)};
  }
  // The replay of witness records, and a transaction that release 0.1 has prepared, may add some.
  if (!conversion.last_index && replica.get_raft_leader()->is_serving() &&
      !replica.get_raft_leader()->omits_view() &&
      std::ranges::none_of(
          replica.get_leader()->get_latest().get_locks().list_items(), [](const auto& item) {
            return item.second->operations.find(version_1_prefix) != std::string::npos;
          })) {
    conversion.last_index = replica.get_raft_state().get_log().get_last_index();
  }
  if (!conversion.last_index) {
    return nullptr;
  }
  if (replica.get_state().get_checkpoint_index() < *conversion.last_index) {
    node_.get_worker().request_checkpoint();
    return nullptr;
  }
  return &conversion.remaining_range;
}

void ObsoleteRecordRemover::continue_search(ShardId shard, const KeyRange& rest) {
  if (is_converting_) {
    Conversion& conversion = conversions_.at(shard);
    // A replica that has stopped leading may have deleted the range.
    const Replica* const replica = node_.find_replica(shard);
    if (replica == nullptr || replica->get_leader() == nullptr ||
        replica->get_term() != conversion.term) {
      abandon_search(shard);
      return;
    }
    conversion.remaining_range = rest;
    conversion.is_complete = rest.begin.empty();
  }
  rest.begin.empty() ? search_next_shard() : search_range(shard, rest);
}

void ObsoleteRecordRemover::abandon_search(ShardId shard) {
  searched_states_.erase(shard);
  converted_states_.erase(shard);
  next_search_time_ = node_.get_time() + search_interval;
}

void ObsoleteRecordRemover::search_next_shard() {
  next_search_time_ = node_.get_time() + search_interval;
  is_converting_ = false;
  for (const Replica* replica : node_.get_replicas()) {
    if (replica->get_leader() == nullptr) {
      continue;
    }
    const ShardId shard = replica->get_shard();
    if (std::ranges::count(node_.get_cluster_map().unconverted_shards, shard) > 0) {
      if (const KeyRange* range =
              is_shard_converted(shard) ? nullptr : prepare_conversion(*replica)) {
        is_converting_ = true;
        next_search_time_ = Instant::max();
        search_range(shard, *range);
        return;
      }
      continue;
    }
    const std::string& prefix = replica->get_state().get_cache().get_generation_prefix();
    const LogIndex checkpoint_index = replica->get_state().get_checkpoint_index();
    const std::pair state(replica->get_term(), checkpoint_index);
    // No program writes version 1 records, so a checkpoint of this term has all of them.
    const auto has_all_records = [&](const std::pair<Term, LogIndex>& searched_state) {
      return searched_state.first == state.first &&
             replica->get_raft_state().get_log().has_position({state.first, searched_state.second});
    };
    std::string_view record_prefix;
    if (auto& converted_state = converted_states_[shard];
        converted_state != state && !has_all_records(converted_state)) {
      converted_state = state;
      record_prefix = version_1_prefix;
    } else if (!node_.get_connections().has_first_level_client() &&
               std::exchange(searched_states_[shard], state) != state) {
      // Such a client may be a gateway which still uses the records.
      record_prefix = obsolete_record_prefix;
    } else {
      continue;
    }
    next_search_time_ = Instant::max();
    search_range(shard, get_key_prefix_range(prefix, record_prefix));
    return;
  }
}

void ObsoleteRecordRemover::search_range(ShardId shard, const KeyRange& range) {
  node_.get_store().scan_range(
      range, max_scanned_bytes, nullptr,
      [this, shard, end = range.end](const Result<ScanResult>& result) {
        if (result.is_ok() && !result->pairs.is_empty()) {
          update_records(shard, result->pairs.get_view(), {result->next_key, end});
        } else if (!is_converting_) {
          search_next_shard();
        } else if (result.is_ok()) {
          continue_search(shard, {result->next_key, end});
        } else {
          abandon_search(shard);
        }
      });
}

void ObsoleteRecordRemover::update_records(ShardId shard, std::string_view pairs, KeyRange rest) {
  std::set<std::string> deleted_keys;
  Request request(Consistency::Strong);
  bool has_operation = false;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    const std::string key = get_record_key(pair.key);
    const std::optional<std::string_view> idempotency_key = parse_version_1_record_key(key);
    if (key.starts_with(obsolete_record_prefix) && deleted_keys.insert(key).second) {
      // A gateway that is down needs its records when it returns. Those expire by themselves.
      request.add_operation({OperationKind::RequireTimeToLiveAtLeast,
                             key,
                             {},
                             {},
                             max_gateway_time_to_live.count() + 1,
                             /*skip_count=*/1});
      request.delete_record(key);
      has_operation = true;
    } else if (idempotency_key &&
               pair.key.substr(get_record_prefix_size(pair.key)) == deadline_cell_name) {
      const std::string record_key = make_idempotency_record_key(*idempotency_key);
      for (const Operation& operation : make_claim_operations(
               record_key, applied_marker, parse_deadline(pair.value).value_or(0))) {
        request.add_operation(operation);
      }
      has_operation = true;
    }
  }
  if (!has_operation) {
    continue_search(shard, rest);
    return;
  }
  request.permit_reserved_keys();
  node_.get_client().submit_request(++last_session_, 1, std::move(request),
                                    [this, shard, rest = std::move(rest)](const Reply& reply) {
                                      reply.is_ok() ? continue_search(shard, rest)
                                                    : abandon_search(shard);
                                    });
}

}  // namespace tandemkv
