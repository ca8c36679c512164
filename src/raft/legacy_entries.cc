#include "raft/legacy_entries.h"

#include "raft/entry_checksum.h"
#include "raft/messages.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

void append_run_item(std::string& entries, std::string_view header, std::string_view body) {
  std::array<char, max_varint_bytes> size_bytes{};
  entries.append(size_bytes.data(), write_varint(size_bytes.data(), header.size() + body.size()));
  entries.append(header).append(body);
}

}  // namespace

bool is_legacy_run(std::string_view entries) {
  for (Decoder decoder(entries); !decoder.is_at_end();) {
    std::string_view entry;
    decoder(entry);
    if (entry.empty() || has_entry_checksum(entry)) {
      return false;
    }
  }
  return true;
}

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
    append_run_item(buffer, {header.data(), header.size()}, body);
  }
  if (!buffer.empty()) {
    run.entries = buffer.append(remainder);
  }
}

std::string make_legacy_entry(std::string_view entry) {
  return entry.empty() ? std::string()
                       : std::string(1, static_cast<char>(get_entry_kind(entry)))
                             .append(get_entry_body(entry));
}

std::string make_legacy_run(std::string_view entries) {
  std::string legacy_entries;
  for (Decoder decoder(entries); !decoder.is_at_end();) {
    std::string_view entry;
    decoder(entry);
    append_run_item(legacy_entries, {}, make_legacy_entry(entry));
  }
  return legacy_entries;
}

}  // namespace tandemkv
