#pragma once

#include <memory>
#include <vector>

#include "common/byte_buffer.h"
#include "shard/state/shard_state.h"

namespace tandemkv {

// A replica's metadata at the time of a checkpoint's capture.
struct CapturedMetadata {
  ShardId shard{};
  ShardMetadata metadata;                         // Its control_state is empty.
  std::unique_ptr<ControlCapture> control_state;  // Null while the replica has it.
};

// The metadata that ends a store batch. The store's thread sorts and copies the encoded clients,
// since that would be a long step of the loop (journal/storage/long-steps.md).
class MetadataPairs {
 public:
  // For other keys than those of add_shard.
  [[nodiscard]] ByteBuffer& get_pairs() { return pairs_; }
  void add_shard(CapturedMetadata captured) { shards_.push_back(std::move(captured)); }
  // Appends everything to pairs, and frees the control states.
  void append_pairs(ByteBuffer& pairs);

 private:
  ByteBuffer pairs_;
  std::vector<CapturedMetadata> shards_;
};

}  // namespace tandemkv
