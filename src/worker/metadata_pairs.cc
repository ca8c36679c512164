#include "worker/metadata_pairs.h"

#include <utility>

#include "common/yield_point.h"
#include "store/store_keys.h"

namespace tandemkv {

void MetadataPairs::append_pairs(ByteBuffer& pairs) {
  pairs.append_bytes(pairs_.get_view());
  for (auto& [shard, metadata, control_state] : std::exchange(shards_, {})) {
    metadata.control_state = std::exchange(control_state, {})->encode_state();
    yield_for_bytes(metadata.control_state.size());
    encode_fields(pairs, StorePair{get_shard_metadata_key(shard), encode_to_string(metadata)});
  }
}

}  // namespace tandemkv
