#include "raft/legacy_entries.h"

#include "raft/entry_checksum.h"
#include "raft/messages.h"
#include "wire/codec.h"

namespace tandemkv {

void convert_legacy_run(ShardId shard, EntryRun& run, std::string& buffer) {
  buffer.clear();
  Position position{run.term, run.previous.index};
  std::string_view remainder = run.entries;
  for (Decoder decoder(remainder); !decoder.is_at_end(); remainder = decoder.get_remainder()) {
    std::string_view entry;
    decoder(entry);
    if (entry.empty() || has_entry_checksum(entry)) {
      break;
    }
    ++position.index;
    const std::string_view body = get_entry_body(entry);
    const EntryHeader header = make_entry_header(shard, position, get_entry_kind(entry), body);
    std::array<char, max_varint_bytes> size_bytes{};
    buffer.append(size_bytes.data(), write_varint(size_bytes.data(), header.size() + body.size()));
    buffer.append(header.data(), header.size()).append(body);
  }
  if (!buffer.empty()) {
    run.entries = buffer.append(remainder);
  }
}

}  // namespace tandemkv
