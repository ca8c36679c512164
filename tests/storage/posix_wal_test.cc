#include "wal/posix/posix_wal.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <fstream>
#include <iostream>
#include <thread>

#include "common/files.h"
#include "runtime/event_loop.h"
#include "runtime/file_operations.h"
#include "runtime/system_clocks.h"
#include "tests/storage/exit_support.h"
#include "tests/storage/storage_support.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class PosixWalTest : public testing::Test {
 protected:
  PosixWalTest() {
    EXPECT_EQ(restart_process().condition, WalCondition::Empty);
    cursor_ = wal_->start_checkpoint();
    commit_payload("first");
  }

  RecoveredWal restart_process() {
    wal_.reset();
    wal_ = std::move(*open_posix_wal(options_, loop_));
    return recover_payloads(*wal_, cursor_, BootId{++boot_count_});
  }

  void commit_payload(std::string_view payload) {
    append_payload(*wal_, payload);
    wal_->start_write();
    while (wal_->is_writing()) {
      loop_.run_iteration();
    }
  }

  const TemporaryDirectory directory_;
  PosixWalOptions options_ = {directory_.get_path() / "data" / "wal",
                              directory_.get_path() / "marker", 4 * mebibyte};
  EventLoop loop_;
  std::unique_ptr<Wal> wal_;
  std::string cursor_;
  std::uint64_t boot_count_ = 0;
};

TEST_F(PosixWalTest, RecoversBatchesWhoseFragmentsShareWrites) {
  options_.segment_bytes = 8 * mebibyte;
  restart_process();
  std::vector<std::string> expected_payloads = {"first"};
  for (const std::size_t byte_count : {9 * mebibyte, 2 * mebibyte + 1, std::size_t{100}}) {
    std::string& payload = expected_payloads.emplace_back();
    while (payload.size() < byte_count) {
      payload += fmt::format("{:1000}", payload.size());
    }
    commit_payload(payload);
  }
  const RecoveredWal recovered = restart_process();
  EXPECT_EQ(recovered.condition, WalCondition::Current);
  EXPECT_TRUE(recovered.payloads == expected_payloads);
}

// Makes a system call fail in this process.
void disable_system_call(std::uint32_t call_number, std::uint32_t error_number) {
  std::array<sock_filter, 4> filter = {
      {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call_number, 0, 1),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_number),
       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{filter.size(), filter.data()};
  CHECK_INVARIANT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
                      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0,
                  "cannot install the filter: errno={}", errno);
}

TEST(PosixWalWithoutFallocateTest, CreatesSegmentsAndKeepsCommits) {
  const TemporaryDirectory directory;
  const PosixWalOptions options = {directory.get_path() / "wal", directory.get_path() / "marker",
                                   64 * kibibyte};
  const std::vector<std::string> payloads(20, std::string(20 * kibibyte, 'p'));
  const auto commit_and_recover = [&] {
    disable_system_call(SYS_fallocate, EOPNOTSUPP);
    EventLoop loop;
    std::unique_ptr<Wal> wal = std::move(*open_posix_wal(options, loop));
    recover_payloads(*wal, "", BootId{1});
    const std::string cursor = wal->start_checkpoint();
    for (const std::string& payload : payloads) {
      append_payload(*wal, payload);
      for (wal->start_write(); wal->is_writing();) {
        loop.run_iteration();
      }
    }
    wal.reset();
    wal = std::move(*open_posix_wal(options, loop));
    std::_Exit(recover_payloads(*wal, cursor, BootId{2}).payloads == payloads ? 0 : 1);
  };
  EXPECT_EXIT(commit_and_recover(), testing::ExitedWithCode(0), "");
}

TEST(PosixWalStartDeathTest, NeedsDurableAncestorsAndUncachedSegments) {
  const TemporaryDirectory directory;
  const PosixWalOptions options = {directory.get_path() / "wal", directory.get_path() / "marker"};
  create_directory(options.directory);
  std::ofstream(options.directory / "0000000001.wal") << "segment";
  const auto open_without_call = [&](std::uint32_t call_number) {
    log_to_standard_error();
    disable_system_call(call_number, EIO);
    std::cerr << create_private_directory(options.directory).message;
    EventLoop loop;
    std::_Exit(open_posix_wal(options, loop).is_ok() ? 0 : 2);
  };
  EXPECT_EXIT(open_without_call(SYS_fsync), testing::ExitedWithCode(2), "cannot sync");
  EXPECT_EXIT(open_without_call(SYS_fadvise64), testing::ExitedWithCode(1), "cached pages");
}

TEST_F(PosixWalTest, MarkerExpiresUnlessEarlierReleaseHasWrittenIt) {
  constexpr std::streamoff time_offset = 1096;  // See docs/disk-format.md.
  const auto restart_with_age = [&](Duration age) {
    const Duration uptime = read_uptime() - age;
    std::fstream(options_.marker_file)
        .seekp(time_offset)
        .write(reinterpret_cast<const char*>(&uptime), sizeof uptime);
    return restart_process().condition;
  };
  EXPECT_EQ(restart_with_age(marker_lifetime / 2), WalCondition::Current);
  EXPECT_EQ(restart_with_age(marker_lifetime), WalCondition::Unknown);
  EXPECT_EQ(restart_process().condition, WalCondition::Current);
  EXPECT_EQ(restart_with_age(-marker_lifetime), WalCondition::Unknown);
  resize_file(options_.marker_file, time_offset);
  EXPECT_EQ(restart_process().condition, WalCondition::Current);
}

TEST_F(PosixWalTest, MarkerDecidesWhetherBootIdIsKept) {
  RecoveredWal recovered = restart_process();
  EXPECT_EQ(recovered.condition, WalCondition::Current);
  EXPECT_EQ(recovered.boot_id, BootId{1});
  remove(options_.marker_file);
  recovered = restart_process();
  EXPECT_EQ(recovered.condition, WalCondition::Unknown);
  EXPECT_EQ(recovered.boot_id, BootId{3});
  EXPECT_THAT(recovered.payloads, ElementsAre("first"));
}

TEST_F(PosixWalTest, RestoredCopyIsOldAndWipedDirectoryIsEmpty) {
  const fs::path backup = directory_.get_path() / "backup";
  wal_.reset();
  copy(options_.directory, backup);
  restart_process();
  commit_payload("second");
  wal_.reset();
  remove_all(options_.directory);
  rename(backup, options_.directory);
  EXPECT_EQ(restart_process().condition, WalCondition::Old);

  wal_.reset();
  remove_all(options_.directory);
  cursor_.clear();
  EXPECT_EQ(restart_process().condition, WalCondition::Empty);
}

TEST_F(PosixWalTest, TellsLostBatchesFromBatchesOfCopy) {
  const fs::path original = options_.directory;
  const fs::path other = directory_.get_path() / "other";
  const fs::path unused = directory_.get_path() / "unused";
  wal_.reset();
  copy(original, other);
  copy(original, unused);
  options_.directory = other;
  restart_process();
  commit_payload("second");
  options_.directory = original;
  EXPECT_EQ(restart_process().has_lost_batches, false);
  options_.directory = unused;
  EXPECT_EQ(restart_process().has_lost_batches, std::nullopt);

  wal_.reset();
  copy(unused, other, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  options_.directory = other;
  EXPECT_EQ(restart_process().has_lost_batches, true);
}

TEST_F(PosixWalTest, EndRecordSurvivesDamageToEitherOfItsBlocks) {
  options_.accepts_damage = false;
  options_.end_file = directory_.get_path() / "wal-end";
  const fs::path backup = directory_.get_path() / "backup";
  wal_.reset();
  copy(options_.directory, backup);
  restart_process();
  commit_payload("second");
  wal_.reset();
  remove(options_.marker_file);
  options_.directory = backup;
  const std::string contents = *read_file(options_.end_file, mebibyte);
  ASSERT_EQ(contents.size(), 2 * 4096);
  for (const std::size_t offset : {8, 4096 + 8}) {
    std::string damaged_contents = contents;
    damaged_contents[offset] ^= 1;
    ASSERT_TRUE(replace_file(options_.end_file, damaged_contents).is_ok());
    EXPECT_THAT(restart_process().status.message, HasSubstr("the file wal-end"));
  }

  remove(options_.end_file);
  EXPECT_THAT(restart_process().payloads, ElementsAre("first"));
}

TEST_F(PosixWalTest, KeepsLiveSegmentWhoseRenameHasLeftItsOldName) {
  for (const char* old_name : {"segment.tmp", "0000000001.wal"}) {
    SCOPED_TRACE(old_name);
    commit_payload(std::string(mebibyte, 'x'));
    cursor_ = wal_->start_checkpoint();
    commit_payload("kept");
    wal_.reset();
    remove(options_.directory / old_name);
    create_hard_link(
        options_.directory / fmt::format("{:010}.wal", decode_cursor(cursor_).position.segment),
        options_.directory / old_name);
    restart_process();
    wal_->release_segments(cursor_);
    const std::string payload(10 * mebibyte, 'y');
    commit_payload(payload);

    EXPECT_TRUE((restart_process().payloads == std::vector<std::string>{"kept", payload}));
  }
}

TEST_F(PosixWalTest, RecoversLargeBatchFromRecycledSegments) {
  std::mt19937_64 random(1);
  std::string payload;
  for (int cycle = 0; cycle < 3; ++cycle) {
    cursor_ = wal_->start_checkpoint();
    payload = make_random_bytes(random, 10 * mebibyte);
    commit_payload(payload);
    wal_->release_segments(cursor_);
  }
  const RecoveredWal recovered = restart_process();
  EXPECT_EQ(recovered.condition, WalCondition::Current);
  EXPECT_TRUE(recovered.payloads == std::vector{payload});
}

TEST_F(PosixWalTest, LeavesReleasedSegmentsToTheirOtherHardLinks) {
  options_.segment_bytes = 16 * mebibyte;
  restart_process();
  std::mt19937_64 random(1);
  for (int count = 0; count < 4; ++count) {
    commit_payload(make_random_bytes(random, 10 * mebibyte));
  }
  const std::vector<std::string> payloads = restart_process().payloads;
  const std::string old_cursor = cursor_;
  const fs::path copy_path = directory_.get_path() / "copy";
  fs::copy(options_.directory, copy_path,
           fs::copy_options::create_hard_links | fs::copy_options::recursive);

  std::string payload;
  for (int cycle = 0; cycle < 12; ++cycle) {
    cursor_ = wal_->start_checkpoint();
    commit_payload(payload = make_random_bytes(random, 5 * mebibyte));
    wal_->release_segments(cursor_);
  }
  EXPECT_TRUE(restart_process().payloads == std::vector{payload});
  wal_ = std::move(*open_posix_wal({copy_path, directory_.get_path() / "other-marker"}, loop_));
  // The segments that were spare have later batches too.
  std::vector<std::string> copied_payloads =
      recover_payloads(*wal_, old_cursor, BootId{99}).payloads;
  copied_payloads.resize(payloads.size());
  EXPECT_TRUE(copied_payloads == payloads);
}

TEST_F(PosixWalTest, WaitsForAFreeDescriptor) {
  restart_process();  // It closes the segment.
  rlimit old_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &old_limit), 0);
  const rlimit limit = {0, old_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  append_payload(*wal_, std::string(8 * mebibyte, 'x'));
  wal_->start_write();
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &old_limit), 0);

  while (wal_->is_writing()) {
    loop_.run_iteration();
  }
  EXPECT_EQ(restart_process().payloads.size(), 2);
}

TEST_F(PosixWalTest, RecoversFragmentsThatSpanPrefetchedReads) {
  options_.segment_bytes = 32 * mebibyte;
  std::vector<std::string> payloads = restart_process().payloads;
  std::mt19937_64 random(1);
  for (int batch = 0; batch < 60; ++batch) {
    commit_payload(payloads.emplace_back(make_random_bytes(random, random() % (1500 * kibibyte))));
  }
  const RecoveredWal recovered = restart_process();
  EXPECT_EQ(recovered.condition, WalCondition::Current);
  EXPECT_TRUE(recovered.payloads == payloads);
}

TEST_F(PosixWalTest, KeepsAcknowledgedBatchesAfterSigkill) {
  void* const shared_memory = mmap(nullptr, sizeof(std::atomic<std::size_t>),
                                   PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(shared_memory, MAP_FAILED);
  auto& acknowledged_count = *new (shared_memory) std::atomic<std::size_t>(1);
  const auto make_payload = [](std::size_t index) {
    return std::string(index * 7919 % 50000, static_cast<char>(index));
  };
  for (int trial = 0; trial < 10; ++trial) {
    wal_.reset();
    const std::size_t target_count = acknowledged_count + 10;
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      for (std::size_t count = restart_process().payloads.size();;) {
        commit_payload(make_payload(count));
        acknowledged_count = ++count;
      }
    }
    while (acknowledged_count < target_count) {
      ASSERT_EQ(waitpid(child, nullptr, WNOHANG), 0);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);

    const RecoveredWal recovered = restart_process();
    ASSERT_EQ(recovered.condition, WalCondition::Current);
    ASSERT_GE(recovered.payloads.size(), acknowledged_count);
    for (std::size_t index = 1; index < recovered.payloads.size(); ++index) {
      ASSERT_TRUE(recovered.payloads[index] == make_payload(index)) << "index=" << index;
    }
  }
  munmap(shared_memory, sizeof acknowledged_count);
}

TEST_F(PosixWalTest, ClosesWhileBatchIsBeingWritten) {
  const std::string payload(256 * kibibyte, 'x');
  for (int trial = 0; trial < 20; ++trial) {
    append_payload(*wal_, payload);
    wal_->start_write();
    std::this_thread::sleep_for(std::chrono::microseconds(20 * trial));
    const RecoveredWal recovered = restart_process();
    ASSERT_EQ(recovered.condition, WalCondition::Current);
    ASSERT_TRUE(recovered.payloads.back() == "first" || recovered.payloads.back() == payload);
  }
}

TEST_F(PosixWalTest, FullDiskStopsProcess) {
  wal_.reset();
  EXPECT_EXIT(
      {
        log_to_standard_error();
        restart_process();
        limit_file_size(mebibyte);
        commit_payload(std::string(8 * mebibyte, 'x'));
      },
      testing::ExitedWithCode(1), "cannot allocate .*segment.tmp: File too large");
  const RecoveredWal recovered = restart_process();
  EXPECT_EQ(recovered.condition, WalCondition::Current);
  EXPECT_THAT(recovered.payloads, ElementsAre("first"));
}

TEST_F(PosixWalTest, RefusesDirectoryInUse) {
  EXPECT_THAT(open_posix_wal(options_, loop_).get_status().message,
              HasSubstr("in use by another process"));
}

}  // namespace
}  // namespace tandemkv
