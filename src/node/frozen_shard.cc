#include "node/frozen_shard.h"

#include <utility>

#include "common/config.h"
#include "common/keys.h"
#include "storage/store_keys.h"

namespace tandemkv {
namespace {

void hash_range(RecordStore& store, const KeyRange& range,
                const std::shared_ptr<const StoreSnapshot>& snapshot, std::uint64_t hash,
                std::function<void(std::uint64_t)> callback) {
  store.scan_range(
      range, 256 * kibibyte, snapshot,
      [&store, end = range.end, snapshot, hash,
       callback = std::move(callback)](const ScanResult& result) mutable {
        constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15;
        for (Decoder decoder(result.pairs.get_view()); !decoder.is_at_end();) {
          StorePair pair;
          decoder(pair);
          hash = hash * multiplier + hash_bytes(pair.key.substr(generation_prefix_bytes));
          hash = hash * multiplier + hash_bytes(pair.value);
        }
        if (result.next_key.empty()) {
          callback(hash);
        } else {
          hash_range(store, {result.next_key, end}, snapshot, hash, std::move(callback));
        }
      });
}

}  // namespace

void compute_state_hash(RecordStore& store, const FrozenShard& frozen,
                        std::function<void(std::uint64_t)> callback) {
  hash_range(store, get_prefix_range(frozen.generation_prefix), frozen.snapshot,
             hash_bytes(frozen.control_state.encode_state()), std::move(callback));
}

}  // namespace tandemkv
