#include "wire/key_scan.h"

#include "common/check.h"
#include "common/keys.h"
#include "tandemkv/request.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"

namespace tandemkv {

std::string encode_scan_cursor(const ScanCursor& cursor) { return encode_to_string(cursor); }

std::optional<ScanCursor> decode_scan_cursor(std::string_view bytes) {
  ScanCursor cursor;
  return bytes.empty() || (decode_fields(bytes, cursor) && cursor.last_key.size() <= max_key_bytes)
             ? std::optional(cursor)
             : std::nullopt;
}

Result<ScanCursor> find_scan_start(const Operation& operation, const ShardTable& shards) {
  if (operation.value.empty()) {
    return ScanCursor{shards.find_prefix_shard(operation.field).value_or(ShardId{0})};
  }
  const std::optional<ScanCursor> cursor = decode_scan_cursor(operation.value);
  if (!cursor || !shards.has_data_shard(cursor->shard)) {
    return make_error(ErrorCode::InvalidArgument, "cursor={} is not from a scan of this cluster",
                      quote_bytes(operation.value));
  }
  return *cursor;
}

bool is_scanned_key(std::string_view key, std::string_view key_prefix) {
  return key.starts_with(key_prefix) && !is_internal_record(key) &&
         (!is_idempotency_record(key) || is_idempotency_record(key_prefix)) &&
         (!parse_version_1_record_key(key) || key_prefix.starts_with(version_1_prefix));
}

}  // namespace tandemkv
