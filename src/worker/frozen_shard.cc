#include "worker/frozen_shard.h"

#include <utility>

#include "common/config.h"
#include "common/keys.h"
#include "store/store_keys.h"

namespace tandemkv {

TransactionsReply FrozenShard::get_transactions() const {
  TransactionsReply reply;
  for (const auto& [transaction, lock] : control_state.get_locks().list_items()) {
    reply.prepared_parts.push_back({transaction, lock->prepared_effects});
    if (lock->has_extension()) {
      reply.part_lists.push_back(
          {transaction, lock->get_deciding_parts(transaction), lock->collects_outcomes});
    }
  }
  for (const auto& [id, result] : control_state.list_kept_results()) {
    // The outcome of an expired client's deferred request is kept even if it is a failure (D7).
    const bool is_success =
        !result->completion.is_cancelled && result->completion.outcome == ErrorCode::Ok;
    if (is_success) {
      reply.committed.push_back({shard, id});
    }
    if (!result->shared_outcome.empty()) {
      (is_success ? reply.shared_outcomes : reply.shared_failures)
          .push_back({{shard, id}, result->shared_outcome});
    }
  }
  return reply;
}

ShardHasher::ShardHasher(RecordStore& store, const FrozenShard& frozen)
    : store_(store),
      snapshot_(frozen.snapshot),
      remaining_range_(get_prefix_range(frozen.generation_prefix)),
      control_hash_(hash_bytes(frozen.control_state.encode_state())),
      pairs_{.bucket_hashes = std::vector<std::uint64_t>(record_bucket_count)} {
  remaining_range_.hashes = frozen.control_state.get_split().range;
  remaining_range_.may_pause = true;
}

void ShardHasher::hash_next_chunk(std::function<void(const Result<std::size_t>&)> callback,
                                  std::size_t max_bytes) {
  store_.scan_range(remaining_range_, max_bytes, snapshot_,
                    [self = shared_from_this(),
                     callback = std::move(callback)](const Result<ScanResult>& result) {
                      if (!result.is_ok()) {
                        callback(result.get_status());
                        return;
                      }
                      self->pairs_.add_pairs(result->pairs.get_view());
                      self->remaining_range_.begin = result->next_key;
                      callback(result->pairs.get_size());
                    });
}

void ShardHasher::hash_all_chunks(std::function<void(const Result<ShardHashes>&)> callback) {
  hash_next_chunk([this, callback = std::move(callback)](const Result<std::size_t>& result) {
    if (!result.is_ok()) {
      callback(result.get_status());
    } else if (is_complete()) {
      callback(get_hashes());
    } else {
      hash_all_chunks(callback);
    }
  });
}

ShardHashes ShardHasher::get_hashes() const {
  return {hash_bytes(encode_to_string(control_hash_, pairs_.cell_hash, pairs_.index_hash)),
          pairs_.cell_hash, pairs_.cell_count};
}

std::vector<std::uint32_t> ShardHasher::get_bucket_hashes() const {
  std::vector<std::uint32_t> hashes;
  hashes.reserve(record_bucket_count);
  for (const std::uint64_t hash : pairs_.bucket_hashes) {
    hashes.push_back((hash ^ control_hash_) >> 32);
  }
  return hashes;
}

}  // namespace tandemkv
