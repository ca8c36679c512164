#include "worker/node_metadata.h"

#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv {

std::size_t count_stored_splits(std::string_view bytes) {
  NodeMetadata stored;
  return decode_fields(bytes, stored) ? stored.split_hashes.size() : 0;
}

Status check_metadata(std::string_view bytes, NodeMetadata& expected) {
  constexpr ErrorCode invalid = ErrorCode::InvalidArgument;
  NodeMetadata stored;
  const bool is_decoded = decode_fields(bytes, stored);
  if (!is_decoded || stored.version < legacy_data_format_version ||
      stored.version > data_format_version) {
    return make_error(invalid,
                      "the data directory has format version {}; this program reads {} to {}",
                      stored.version, legacy_data_format_version, data_format_version);
  }
  if (stored.cluster_name != expected.cluster_name || stored.node != expected.node) {
    return make_error(invalid,
                      "the data directory belongs to node {} of cluster {}, not node {} of {}",
                      stored.node, quote_bytes(stored.cluster_name), expected.node,
                      quote_bytes(expected.cluster_name));
  }
  if (stored.shard_count != expected.shard_count) {
    return make_error(invalid, "shard_count={} differs from the data directory's shard_count={}",
                      expected.shard_count, stored.shard_count);
  }
  expected.placement_hash = stored.placement_hash;
  expected.version = stored.version;
  expected.wal_cursor = stored.wal_cursor;
  expected.wal_index = stored.wal_index;
  expected.time_corrections = stored.time_corrections;
  expected.min_wal_end = stored.min_wal_end;
  expected.split_hashes = stored.split_hashes;
  return {};
}

}  // namespace tandemkv
