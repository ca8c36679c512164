#include "raft/log.h"

#include <gtest/gtest.h>

#include <random>
#include <string>
#include <utility>
#include <vector>

#include "raft/entry_checksum.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

using ModelLog = std::vector<std::pair<Term, std::string>>;

void expect_runs_to_match(const Log& log, const ModelLog& model) {
  for (LogIndex index = log.get_base_index(); index < log.get_last_index();) {
    LogIndex run_end = 0;
    const EntryRun run = log.get_run(index + 1, log.get_last_index(), run_end);
    ASSERT_EQ(run.previous, (Position{index == 0 ? Term::None : model[index - 1].first, index}));
    for (Decoder decoder(run.entries); !decoder.is_at_end(); ++index) {
      std::string entry;
      decoder(entry);
      ASSERT_EQ(std::pair(run.term, entry), model.at(index));
      ASSERT_EQ(log.get_entry(index + 1), entry);
    }
    ASSERT_EQ(index, run_end);
  }
}

TEST(LogTest, MatchesAModelThroughAppendsTruncationsAndTrims) {
  std::mt19937_64 random(1);
  std::size_t byte_count = 0;
  Log log(byte_count);
  ModelLog model;
  Term term{1};
  for (int step = 0; step < 20000; ++step) {
    const LogIndex index =
        log.get_base_index() + random() % (model.size() - log.get_base_index() + 1);
    if (const auto choice = random() % 30; choice == 0) {
      log.truncate_after(index);
      model.resize(index);
      term = get_successor(term);
    } else if (choice < 3) {
      log.trim_through(choice == 1 ? index : model.size());
    } else if (choice >= 24) {
      ByteBuffer entries;
      for (auto count = choice - 24; count > 0; --count) {
        const std::string entry(1 + random() % (count == 2 ? 40000 : 3000),
                                static_cast<char>('a' + random() % 26));
        encode_fields(entries, model.emplace_back(term, entry).second);
      }
      const std::string rest =
          step % 2 == 0 ? "" : encode_to_string(std::string("~view"), std::string("later"));
      entries.append_bytes(rest);
      ASSERT_EQ(log.append_entries(term, entries.get_view(), get_entry_kind("~")), rest);
    } else {
      const std::size_t size = 1 + random() % (choice == 3 ? 40000 : 3000);
      log.append_entry(term,
                       model.emplace_back(term, std::string(size, static_cast<char>(step))).second);
    }
    ASSERT_EQ(log.get_last_index(), model.size());
    ASSERT_NO_FATAL_FAILURE(expect_runs_to_match(log, model)) << "step=" << step;
  }
  log.trim_through(model.size());
  EXPECT_EQ(byte_count, 0);
}

TEST(LogTest, SharedRunOutlivesTruncationAndReset) {
  std::size_t byte_count = 0;
  Log log(byte_count);
  for (const char* const entry : {"first", "second", "third", "fourth"}) {
    log.append_entry(Term{1}, entry);
  }
  const SharedRun run = log.share_run(2, 3);
  log.truncate_after(3);
  log.append_entry(Term{2}, "other");
  log.reset_log(0, {});
  log.append_entry(Term{3}, std::string(100, 'x'));

  EXPECT_EQ(run.entries, "\6second\5third");
}

TEST(LogTest, KnowsTheEndOfEveryTrimmedTerm) {
  std::size_t byte_count = 0;
  Log log(byte_count);
  for (const std::uint64_t term : {1, 1, 3, 3, 3, 4}) {
    log.append_entry(Term{term}, "entry");
  }
  log.trim_through(6);
  EXPECT_EQ(log.get_last_index_of(Term{1}), 2);
  EXPECT_EQ(log.get_last_index_of(Term{2}), 0);
  EXPECT_EQ(log.get_last_index_of(Term{3}), 5);
  EXPECT_TRUE(log.has_position({Term{1}, 2}));
  EXPECT_FALSE(log.has_position({Term{1}, 3}));
  EXPECT_FALSE(log.has_position({Term{4}, 7}));
}

}  // namespace
}  // namespace tandemkv
