#pragma once

// The cursor of OperationKind::ScanKeys. A scan visits the shards in the order of their hashes, and
// the keys of each in byte order, so no node keeps anything for it between two requests.
//
// A split divides a shard whose keys are listed up to some key. The scan finishes the lower hashes,
// and then returns to that key for the others (SP9).

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/shard_table.h"
#include "common/types.h"
#include "tandemkv/operation.h"
#include "tandemkv/status.h"

namespace tandemkv {

// As the `key` of ScanKeys: also lists the records that have a deadline and no field.
inline constexpr std::string_view deadline_scan_mode = "deadlines";

// The keys up to last_key are listed, for the hashes up to last_hash that no narrower segment has.
struct ScanSegment {
  KeyHash last_hash = 0;
  std::string_view last_key;

  static void visit_fields(auto& self, auto& visit) { visit(self.last_hash, self.last_key); }
};

struct ScanCursor {
  KeyHash first_hash = 0;  // All keys with lower hashes are listed.
  // Not empty. The first ends with the founding shard, and each further one ends earlier.
  std::vector<ScanSegment> segments;

  // The next page has the keys after get_last_key() with these hashes.
  [[nodiscard]] HashRange get_hashes() const { return {first_hash, segments.back().last_hash}; }
  [[nodiscard]] std::string_view get_last_key() const { return segments.back().last_key; }
  // Leaves the hashes above last_hash to later pages. Precondition: last_hash >= first_hash.
  void limit_hashes(KeyHash last_hash);
  // Moves past get_hashes(). Returns false if that ends the scan for key_prefix.
  bool finish_hashes(std::string_view key_prefix, const ShardTable& shards);
};

std::string encode_scan_cursor(const ScanCursor& cursor, const ShardTable& shards);
// Returns encoded_cursor without the rest of the page's range, of which hash is one, or nothing at
// the end of the scan. Precondition: it is the cursor of that page's result.
std::optional<std::string> skip_scanned_range(std::string_view key_prefix,
                                              const std::string& encoded_cursor, KeyHash hash,
                                              const ShardTable& shards);

// Returns where the request of operation starts, or InvalidArgument.
Result<ScanCursor> find_scan_start(const Operation& operation, const ShardTable& shards);

// The result of GetKeyPrefixVersion (K3).
struct KeyPrefixVersion {
  Term term = Term::None;
  std::uint64_t number = 0;
  std::size_t split_count = 0;  // Of the table in which the shard got its present range.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.term, self.number, self.split_count);
  }
};

// SP9: false if the shard of the encoded version has fewer hashes than in shards, so that the
// versions of all of those shards do not cover the key prefix.
bool is_prefix_version_of_table(std::string_view encoded_version, const ShardTable& shards);

// True if a scan for key_prefix lists key. It lists the records of idempotency keys only if
// key_prefix matches no others.
bool is_scanned_key(std::string_view key, std::string_view key_prefix);

}  // namespace tandemkv
