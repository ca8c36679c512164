#include "raft/entry_checksum.h"

#include <cstring>

#include "common/checksum.h"
#include "raft/messages.h"
#include "wire/codec.h"

namespace tandemkv {

EntryHeader make_entry_header(ShardId shard, Position position, std::uint8_t kind,
                              std::string_view body) {
  const std::uint64_t seed =
      extend_seed(to_integer(shard), {to_integer(position.term), position.index, kind});
  const auto checksum = static_cast<std::uint32_t>(compute_checksum(body, seed));
  EntryHeader header{static_cast<char>(kind | entry_checksum_flag)};
  std::memcpy(&header[1], &checksum, entry_checksum_bytes);
  return header;
}

bool is_entry_intact(ShardId shard, Position position, std::string_view entry) {
  if (entry.empty() || !has_entry_checksum(entry)) {
    return !entry.empty();
  }
  const EntryHeader header =
      make_entry_header(shard, position, get_entry_kind(entry), get_entry_body(entry));
  return entry.starts_with(std::string_view(header.data(), header.size()));
}

// After a changed size, other bytes can look like entries without checksums. So the cut follows
// the last entry that has passed a test. A skipped entry passes without one, so they must also be
// refused after an entry with a checksum: within a term, the cluster version only rises.
LogIndex cut_run_at_bad_entry(ShardId shard, EntryRun& run, LogIndex skipped_index) {
  Position position{run.term, run.previous.index};
  LogIndex verified_index = position.index;
  std::size_t unverified_bytes = run.entries.size();
  for (Decoder decoder(run.entries); !decoder.is_at_end();) {
    std::string_view entry;
    decoder(entry);
    ++position.index;
    if (entry.empty() || (!has_entry_checksum(entry) && verified_index != run.previous.index) ||
        (position.index > skipped_index && !is_entry_intact(shard, position, entry))) [[unlikely]] {
      run.entries.remove_suffix(unverified_bytes);
      return verified_index + 1;
    }
    if (has_entry_checksum(entry)) {
      verified_index = position.index;
      unverified_bytes = decoder.get_remainder().size();
    }
  }
  return 0;
}

}  // namespace tandemkv
