#pragma once

#include "common/check.h"
#include "raft/entry_checksum.h"
#include "raft/messages.h"
#include "shard/state/entry.h"

namespace tandemkv {

// Calls handle_entry(position, entry) for each entry of run, until that returns an error. Fails at
// an entry that is not the one which the leader of shard appended at its position (L4).
Status visit_checked_entries(ShardId shard, const EntryRun& run, const auto& handle_entry) {
  Position position{run.term, run.previous.index};
  for (Decoder decoder(run.entries); !decoder.is_at_end();) {
    std::string_view bytes;
    decoder(bytes);
    ++position.index;
    Entry entry;
    if (!is_entry_intact(shard, position, bytes) || !decode_fields(bytes, entry)) {
      return make_error(ErrorCode::IoError, "the entry at index={} of shard {} is damaged",
                        position.index, shard);
    }
    if (Status status = handle_entry(position, entry); !status.is_ok()) {
      return status;
    }
  }
  return {};
}

}  // namespace tandemkv
