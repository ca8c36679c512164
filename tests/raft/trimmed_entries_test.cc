#include "raft/trimmed_entries.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tandemkv {
namespace {

// Entries 1 to 3 have term 1, entries 4 to 6 have term 2, and only entry 6 is in memory.
std::string select_entries(LogIndex next_index, const std::vector<EntryRun>& runs) {
  std::size_t byte_count = 0;
  Log log(byte_count);
  log.reset_log(5, {{Term{1}, 1}, {Term{2}, 4}});
  log.append_entry(Term{2}, "f");
  std::string text;
  const bool is_contiguous = select_trimmed_entries(
      log, Term{2}, next_index, runs, [&](const EntryRun& run, LogIndex last_index) {
        text += fmt::format("{}-{}:{} ", run.previous.index + 1, last_index, run.entries);
      });
  std::erase(text, '\1');
  return is_contiguous ? text : "gap";
}

TEST(TrimmedEntriesTest, SkipsRepeatedAndTruncatedEntries) {
  EXPECT_EQ(select_entries(2, {{{Term::None, 0}, Term{1}, "\1a\1b"},
                               {{Term{1}, 1}, Term{1}, "\1b\1c\1X"},
                               {{Term{1}, 4}, Term{1}, "\1Y"},
                               {{Term{1}, 3}, Term{2}, "\1d\1e\1f"}}),
            "2-3:bc 4-5:de ");
}

TEST(TrimmedEntriesTest, WaitsForEntriesThatCheckpointRepeats) {
  EXPECT_EQ(select_entries(2, {{{Term{1}, 2}, Term{1}, "\1c"}, {{Term{1}, 1}, Term{1}, "\1b\1c"}}),
            "2-3:bc ");
}

TEST(TrimmedEntriesTest, ReportsGapBeforeEntryOfLeaderTerm) {
  EXPECT_EQ(select_entries(2, {{{Term{1}, 3}, Term{2}, "\1d"}}), "gap");
}

}  // namespace
}  // namespace tandemkv
