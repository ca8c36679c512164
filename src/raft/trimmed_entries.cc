#include "raft/trimmed_entries.h"

#include <algorithm>

#include "wire/codec.h"

namespace tandemkv {

bool select_trimmed_entries(const Log& log, Term leader_term, LogIndex next_index,
                            std::span<const EntryRun> runs,
                            const std::function<void(const EntryRun&, LogIndex)>& handle_run) {
  // A WAL record has the few entries of one batch window, so the runs of a term are joined.
  ByteBuffer entries;
  LogIndex previous_index = next_index - 1;
  const auto flush_entries = [&] {
    if (!entries.is_empty()) {
      handle_run({log.get_position(previous_index), log.get_position(next_index - 1).term,
                  entries.get_view()},
                 next_index - 1);
      previous_index = next_index - 1;
      entries.clear_contents();
    }
  };
  for (const EntryRun& run : runs) {
    // An index and a term identify an entry (Raft's Log Matching Property).
    const LogIndex term_end = log.get_last_index_of(run.term);
    if (next_index > log.get_base_index() || run.previous.index >= term_end) {
      continue;
    }
    // Of an earlier term, a checkpoint may have repeated the missing entries further on.
    if (run.previous.index >= next_index && run.term == leader_term) {
      return false;
    }
    LogIndex index = run.previous.index;
    for (Decoder decoder(run.entries);
         !decoder.is_at_end() && index < std::min(term_end, log.get_base_index());) {
      std::string_view entry;
      decoder(entry);
      if (++index == next_index) {
        if (log.get_position(index - 1).term != log.get_position(index).term) {
          flush_entries();
        }
        encode_fields(entries, entry);
        ++next_index;
      }
    }
  }
  flush_entries();
  return true;
}

}  // namespace tandemkv
