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
  if (entry.empty()) {
    return false;
  }
  const EntryHeader header =
      make_entry_header(shard, position, get_entry_kind(entry), get_entry_body(entry));
  return entry.starts_with(std::string_view(header.data(), header.size()));
}

LogIndex cut_run_at_bad_entry(ShardId shard, EntryRun& run, LogIndex skipped_index) {
  Position position{run.term, run.previous.index};
  LogIndex verified_index = position.index;
  std::size_t unverified_bytes = run.entries.size();
  for (Decoder decoder(run.entries); !decoder.is_at_end();) {
    std::string_view entry;
    decoder(entry);
    ++position.index;
    if (is_entry_intact(shard, position, entry)) [[likely]] {
      verified_index = position.index;
      unverified_bytes = decoder.get_remainder().size();
    } else if (position.index > skipped_index) {
      break;
    }
  }
  run.entries.remove_suffix(unverified_bytes);
  return unverified_bytes == 0 ? 0 : verified_index + 1;
}

}  // namespace tandemkv
