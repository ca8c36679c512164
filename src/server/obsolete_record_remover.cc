#include "server/obsolete_record_remover.h"

#include <set>
#include <string>

#include "common/keys.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

constexpr Duration search_interval = std::chrono::seconds(1);
// The keys of this many bytes of cells fit in one request.
constexpr std::size_t max_scanned_bytes = 8 * kibibyte;

}  // namespace

void ObsoleteRecordRemover::run_pending_work() {
  if (node_.get_time() >= next_search_time_) [[unlikely]] {
    search_next_shard();
  }
}

void ObsoleteRecordRemover::search_next_shard() {
  next_search_time_ = node_.get_time() + search_interval;
  // That program may be a gateway which still uses the records.
  if (node_.get_connections().has_first_level_client()) {
    return;
  }
  for (const Replica* replica : node_.get_replicas()) {
    const ShardId shard = replica->get_shard();
    const std::pair state(replica->get_term(), replica->get_state().get_checkpoint_index());
    if (replica->get_leader() == nullptr ||
        std::exchange(searched_states_[shard], state) == state) {
      continue;
    }
    next_search_time_ = Instant::max();
    search_range(shard,
                 get_key_prefix_range(replica->get_state().get_cache().get_generation_prefix(),
                                      obsolete_record_prefix));
    return;
  }
}

void ObsoleteRecordRemover::search_range(ShardId shard, const KeyRange& range) {
  node_.get_store().scan_range(
      range, max_scanned_bytes, nullptr,
      [this, shard, end = range.end](const Result<ScanResult>& result) {
        if (result.is_ok() && !result->pairs.is_empty()) {
          delete_records(shard, result->pairs.get_view(), {result->next_key, end});
        } else {
          search_next_shard();
        }
      });
}

void ObsoleteRecordRemover::delete_records(ShardId shard, std::string_view pairs, KeyRange rest) {
  std::set<std::string> keys;
  for (Decoder decoder(pairs); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    keys.insert(get_record_key(pair.key));
  }
  Request request(Consistency::Strong);
  request.permit_reserved_keys();
  for (const std::string& key : keys) {
    request.delete_record(key);
  }
  node_.get_client().submit_request(++last_session_, 1, std::move(request),
                                    [this, shard, rest = std::move(rest)](const Reply& reply) {
                                      if (!reply.is_ok()) {
                                        searched_states_.erase(shard);
                                        next_search_time_ = node_.get_time() + search_interval;
                                      } else if (rest.begin.empty()) {
                                        search_next_shard();
                                      } else {
                                        search_range(shard, rest);
                                      }
                                    });
}

}  // namespace tandemkv
