#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/snapshot_replies.h"
#include "common/cell_condition.h"
#include "shard/state/control_state.h"
#include "store/pair_hash.h"
#include "store/record_store.h"

namespace tandemkv {

// A replica's committed state at a marker entry.
struct FrozenShard {
  ShardId shard{};
  Position position;
  std::string label;
  // False right after a snapshot installation, if cells may reflect later entries. They can after a
  // restart too, so freeze only at a marker that was appended after the process had started.
  bool is_exact = true;
  ControlState control_state;
  std::string generation_prefix;
  CellCondition condition = CellCondition::Intact;
  bool has_hash_mismatch = false;  // D4: its cells are one of the versions that differ.
  std::shared_ptr<const StoreSnapshot> snapshot;

  [[nodiscard]] TransactionsReply get_transactions() const;
};

// Exact replicas at one position have equal hashes.
struct ShardHashes {
  std::uint64_t state_hash = 0;  // Of the cells, the expiry index and the control state.
  std::uint64_t cell_hash = 0;
  std::uint64_t cell_count = 0;
};

// Scans a frozen shard, one chunk at a time. It lives at least until its last callback returns.
class ShardHasher : public std::enable_shared_from_this<ShardHasher> {
 public:
  static constexpr std::size_t default_chunk_bytes = 256 * kibibyte;

  ShardHasher(RecordStore& store, const FrozenShard& frozen);

  // Passes the size of the chunk. Precondition: !is_complete().
  void hash_next_chunk(std::function<void(const Result<std::size_t>&)> callback,
                       std::size_t max_bytes = default_chunk_bytes);
  void hash_all_chunks(std::function<void(const Result<ShardHashes>&)> callback);
  [[nodiscard]] bool is_complete() const { return remaining_range_.begin.empty(); }
  [[nodiscard]] ShardHashes get_hashes() const;
  // D4: the hash of the control state and the cells of each bucket.
  [[nodiscard]] std::vector<std::uint32_t> get_bucket_hashes() const;

 private:
  RecordStore& store_;
  const std::shared_ptr<const StoreSnapshot> snapshot_;
  KeyRange remaining_range_;
  const std::uint64_t control_hash_;
  PairHash pairs_;
};

}  // namespace tandemkv
