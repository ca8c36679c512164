#pragma once

// The cursor of OperationKind::ScanKeys. A scan visits the shards in the order of their hashes, and
// the keys of each in byte order, so no node keeps anything for it between two requests.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/shard_table.h"
#include "common/types.h"
#include "tandemkv/operation.h"
#include "tandemkv/status.h"

namespace tandemkv {

// As the `key` of ScanKeys: also lists the records that have a deadline and no field.
inline constexpr std::string_view deadline_scan_mode = "deadlines";

struct ScanCursor {
  ShardId shard{};
  std::string_view last_key;  // The scan continues after it. Empty at the start of the shard.

  static void visit_fields(auto& self, auto& visit) { visit(self.shard, self.last_key); }
};

std::string encode_scan_cursor(const ScanCursor& cursor);
// Returns nothing if bytes is malformed. An empty cursor is the start of shard 0.
std::optional<ScanCursor> decode_scan_cursor(std::string_view bytes);

// Returns where the request of operation starts, or InvalidArgument.
Result<ScanCursor> find_scan_start(const Operation& operation, const ShardTable& shards);

// True if a scan for key_prefix lists key. It lists the records of idempotency keys only if
// key_prefix matches no others.
bool is_scanned_key(std::string_view key, std::string_view key_prefix);

}  // namespace tandemkv
