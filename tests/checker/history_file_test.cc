#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

#include "checker/file/history_reader.h"
#include "checker/history_writer.h"
#include "tests/checker/history_fixture.h"
#include "tests/checker/reference_store.h"

namespace tandemkv::checker {
namespace {

class HistoryFileTest : public HistoryFixture {
 protected:
  void TearDown() override {
    for (const std::filesystem::path& path : paths_) {
      std::filesystem::remove(path);
    }
  }

  void write_file(const std::string& text) {
    paths_.emplace_back(testing::TempDir() + "history-" + std::to_string(getpid()) + "-" +
                        std::to_string(paths_.size()));
    std::ofstream(paths_.back()) << text;
  }
  void write_history(const History& history) {
    write_file(format_header(history.header) + format_events(history));
  }
  int run_program() {
    std::string command = "'" CHECK_PROGRAM "'";
    for (const std::filesystem::path& path : paths_) {
      command += " '" + path.string() + "'";
    }
    return WEXITSTATUS(std::system(command.c_str()));
  }

  std::vector<std::filesystem::path> paths_;
};

TEST_F(HistoryFileTest, PreservesEveryEvent) {
  History history =
      generate_history(1, {3, InitialState::Distinct, Timestamp(5), {0, 1}}, Defect::None);
  history.client_crashes = {{Timestamp(1), 2}};
  history.majority_losses = {{Timestamp(3), Timestamp(4), 0}, {Timestamp(5), Timestamp(6)}};
  write_history(history);
  const Result<History> parsed = read_history_files(paths_);
  ASSERT_TRUE(parsed.is_ok()) << parsed.get_status().message;
  EXPECT_EQ(format_header(parsed->header), format_header(history.header));
  EXPECT_EQ(format_events(*parsed), format_events(history));
  EXPECT_EQ(format_report(check_history(*parsed)), format_report(check_history(history)));
}

TEST_F(HistoryFileTest, PreservesEveryByte) {
  std::string key;
  for (int byte = 0; byte < 256; ++byte) {
    key += static_cast<char>(byte);
  }
  add_request(1, make_strong().set_field(key, "%41", "a"));
  write_history(recorder_.get_history());
  const Result<History> parsed = read_history_files(paths_);
  EXPECT_EQ(parsed->invocations.at(0).operations.at(0).key, key);
  EXPECT_EQ(parsed->invocations.at(0).operations.at(0).field, "%41");
}

TEST_F(HistoryFileTest, AcceptsByteOrderMarkCrlfAndTornLastLine) {
  std::string header = format_header({});
  header.insert(header.size() - 1, "\r");
  write_file("\xEF\xBB\xBF" + header + "\r\n{\"type\":\"client_crash\"}\r\n{\"type\":\"inv");
  EXPECT_EQ(read_history_files(paths_)->client_crashes.size(), 1U);
}

TEST_F(HistoryFileTest, NamesLineAndCauseOfError) {
  write_file(format_header({}) + "{\"type\":\"complete\",\"status\":\"fine\"}\n");
  EXPECT_THAT(read_history_files(paths_).get_status().message,
              testing::EndsWith(":2: status=\"fine\" is unknown"));
  EXPECT_EQ(run_program(), 2);
}

TEST_F(HistoryFileTest, RefusesOtherVersion) {
  write_file("{\"type\":\"tandemkv_history\",\"version\":2}\n");
  EXPECT_THAT(read_history_files(paths_).get_status().message, testing::HasSubstr("version 1"));
}

TEST_F(HistoryFileTest, RefusesSampleOfShardThatDoesNotExist) {
  write_file(format_header({.shard_count = 4, .sampled_shards = {4}}));
  EXPECT_THAT(read_history_files(paths_).get_status().message, testing::HasSubstr("shard_count=4"));
}

TEST_F(HistoryFileTest, FindsViolationAcrossFiles) {
  add_request(1, make_strong().set_field("k", "f", "a"));
  write_history(recorder_.take_history());
  EXPECT_EQ(run_program(), 0);
  add_request(2, make_strong().get_field("k", "f"), make_value(nullptr));
  write_history(recorder_.take_history());
  EXPECT_EQ(run_program(), 1);
}

}  // namespace
}  // namespace tandemkv::checker
