#include "wire/key_scan.h"

#include "common/check.h"
#include "common/keys.h"
#include "tandemkv/request.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

// Until the scan meets a split, it has only the two fields of release 0.3.3.
struct EncodedScanCursor {
  ShardId founding_shard{};
  std::string_view last_key;  // Of the first segment.
  KeyHash hash_offset = 0;    // Of first_hash in the founding shard.
  std::vector<ScanSegment> further_segments;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.founding_shard, self.last_key);
    visit.visit_added_if(self.hash_offset != 0 || !self.further_segments.empty(), self.hash_offset,
                         self.further_segments);
  }
};

ScanCursor make_cursor_at(KeyHash hash, const ShardTable& shards) {
  return {hash, {{shards.get_initial_range(shards.get_earlier_shard(hash, 0)).last}}};
}

std::optional<ScanCursor> decode_scan_cursor(std::string_view bytes, const ShardTable& shards) {
  EncodedScanCursor encoded;
  if (!decode_fields(bytes, encoded) || encoded.founding_shard >= shards.get_metadata_shard()) {
    return std::nullopt;
  }
  const HashRange range = shards.get_initial_range(encoded.founding_shard);
  ScanCursor cursor{range.first + encoded.hash_offset, {{range.last, encoded.last_key}}};
  bool is_valid =
      encoded.hash_offset <= range.last - range.first && encoded.last_key.size() <= max_key_bytes;
  for (const ScanSegment& segment : encoded.further_segments) {
    is_valid &= segment.last_hash >= cursor.first_hash &&
                segment.last_hash < cursor.get_hashes().last &&
                segment.last_key.size() <= max_key_bytes;
    cursor.segments.push_back(segment);
  }
  return is_valid ? std::optional(std::move(cursor)) : std::nullopt;
}

}  // namespace

void ScanCursor::limit_hashes(KeyHash last_hash) {
  if (last_hash < get_hashes().last) {
    segments.push_back({last_hash, get_last_key()});
  }
}

bool ScanCursor::finish_hashes(std::string_view key_prefix, const ShardTable& shards) {
  const KeyHash last_hash = get_hashes().last;
  if (last_hash == UINT32_MAX || !find_key_tag(key_prefix).empty()) {
    return false;
  }
  first_hash = last_hash + 1;
  segments.pop_back();
  if (segments.empty()) {
    *this = make_cursor_at(first_hash, shards);
  }
  return true;
}

std::string encode_scan_cursor(const ScanCursor& cursor, const ShardTable& shards) {
  const ShardId shard = shards.get_earlier_shard(cursor.first_hash, 0);
  return encode_to_string(
      EncodedScanCursor{shard,
                        cursor.segments.front().last_key,
                        cursor.first_hash - shards.get_initial_range(shard).first,
                        {cursor.segments.begin() + 1, cursor.segments.end()}});
}

std::optional<std::string> skip_scanned_range(std::string_view key_prefix,
                                              const std::string& encoded_cursor, KeyHash hash,
                                              const ShardTable& shards) {
  std::optional<ScanCursor> cursor = decode_scan_cursor(encoded_cursor, shards);
  if (!cursor || !cursor->get_hashes().has_hash(hash)) {
    return encoded_cursor;
  }
  return cursor->finish_hashes(key_prefix, shards)
             ? std::optional(encode_scan_cursor(*cursor, shards))
             : std::nullopt;
}

Result<ScanCursor> find_scan_start(const Operation& operation, const ShardTable& shards) {
  std::optional<ScanCursor> cursor = operation.value.empty()
                                         ? make_cursor_at(0, shards)
                                         : decode_scan_cursor(operation.value, shards);
  if (!cursor) {
    return make_error(ErrorCode::InvalidArgument, "cursor={} is not from a scan of this cluster",
                      quote_bytes(operation.value));
  }
  // All keys have the hash of the tag, so no split divides them.
  if (!find_key_tag(operation.field).empty()) {
    const std::string_view last_key = cursor->get_last_key();
    cursor = make_cursor_at(get_key_hash(operation.field), shards);
    cursor->segments.back().last_key = last_key;
  }
  return std::move(*cursor);
}

bool is_prefix_version_of_table(std::string_view encoded_version, const ShardTable& shards) {
  KeyPrefixVersion version;
  Decoder{encoded_version}(version);
  return version.split_count <= shards.get_split_count();
}

bool is_scanned_key(std::string_view key, std::string_view key_prefix) {
  return key.starts_with(key_prefix) && !is_internal_record(key) &&
         (!is_idempotency_record(key) || is_idempotency_record(key_prefix)) &&
         (!parse_version_1_record_key(key) || key_prefix.starts_with(version_1_prefix));
}

}  // namespace tandemkv
