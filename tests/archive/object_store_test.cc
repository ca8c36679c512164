// What every ObjectStore promises, in a directory and on a real S3 server.

#include <gmock/gmock.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <latch>
#include <thread>

#include "archive/objects/store_opening.h"
#include "tests/archive/s3_environment.h"
#include "tests/support/process.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// MinIO on loopback, with the bucket "bucket".
class MinioServer {
 public:
  explicit MinioServer(const std::filesystem::path& directory) {
    const std::uint16_t port = reserve_ports();
    set_s3_environment(port);
    std::filesystem::create_directories(directory / "data/bucket");
    const std::string command =
        "exec " + quote_command({"env", fmt::format("MINIO_ROOT_USER={}", test_access_key_id),
                                 fmt::format("MINIO_ROOT_PASSWORD={}", test_secret_access_key),
                                 "MINIO_UPDATE=off", "MINIO_BROWSER=off", "minio", "server",
                                 "--quiet", "--certs-dir", directory / "certificates", "--address",
                                 fmt::format("127.0.0.1:{}", port), directory / "data"});
    process_id_ = ::fork();
    CHECK_INVARIANT(process_id_ >= 0, "cannot start {}", command);
    if (process_id_ == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
      ::_exit(1);
    }
  }
  MinioServer(const MinioServer&) = delete;
  ~MinioServer() {
    ::kill(process_id_, SIGKILL);
    ::waitpid(process_id_, nullptr, 0);
  }

 private:
  pid_t process_id_ = 0;
};

class ObjectStoreTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (is_s3()) {
      if (run_program({"which", "minio"}).exit_status != 0) {
        ASSERT_EQ(std::getenv("TANDEMKV_REQUIRES_MINIO"), nullptr) << "minio is not in PATH";
        GTEST_SKIP() << "the program minio is not in PATH";
      }
      server_.emplace(directory_.get_path());
    }
    url_ = is_s3() ? "s3://bucket/game/archive" : "file://" + directory_.get_path().native();
    store_ = open_store(url_);
    ASSERT_TRUE(wait_until([&] { return store_->list_directory("").is_ok(); }))
        << store_->list_directory("").get_status().message;
  }

  static bool is_s3() { return GetParam() == "s3"; }
  static std::unique_ptr<ObjectStore> open_store(const std::string& url) {
    return std::move(*open_object_store(url));
  }
  template <typename Value>
  static Value get_value(Result<Value> result) {
    EXPECT_EQ(result.get_status().message, "");
    return std::move(*result);
  }
  bool create_object(std::string_view name, std::string_view bytes = "bytes") {
    return get_value(store_->create_object(name, bytes));
  }
  std::optional<std::string> read_object(std::string_view name,
                                         std::optional<ObjectRange> range = {}) {
    return get_value(store_->read_object(name, range));
  }
  DirectoryListing list_directory(std::string_view name) {
    return get_value(store_->list_directory(name));
  }

  const TemporaryDirectory directory_{memory_directory};
  std::optional<MinioServer> server_;
  std::string url_;
  std::unique_ptr<ObjectStore> store_;
};

INSTANTIATE_TEST_SUITE_P(Stores, ObjectStoreTest, testing::Values("file", "s3"),
                         [](const auto& item) { return item.param; });

TEST_P(ObjectStoreTest, CreatesAnObjectOnceAndDeletesIt) {
  const std::string bytes("a\0\xFF\r\n", 5);
  EXPECT_EQ(store_->check_exclusive_creation().message, "");
  EXPECT_EQ(read_object("a/b/c.1"), std::nullopt);
  EXPECT_TRUE(create_object("a/b/c.1", bytes));
  EXPECT_FALSE(create_object("a/b/c.1", "other"));
  EXPECT_EQ(read_object("a/b/c.1"), bytes);
  EXPECT_TRUE(create_object("empty", {}));
  EXPECT_EQ(read_object("empty"), "");

  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(store_->delete_object("a/b/c.1").message, "");
  }
  EXPECT_EQ(read_object("a/b/c.1"), std::nullopt);
  EXPECT_THAT(list_directory("").directories, testing::Not(testing::Contains("a")));
  EXPECT_THAT(list_directory(incomplete_object_directory).objects, IsEmpty());
}

TEST_P(ObjectStoreTest, ReadsWholeRangesOnly) {
  create_object("digits", "0123456789");
  EXPECT_EQ(read_object("digits", ObjectRange{3, 4}), "3456");
  EXPECT_EQ(read_object("digits", ObjectRange{0, 10}), "0123456789");
  EXPECT_EQ(read_object("absent", ObjectRange{0, 1}), std::nullopt);
  for (const ObjectRange range : {ObjectRange{8, 3}, {10, 1}}) {
    EXPECT_EQ(store_->read_object("digits", range).get_status().code, ErrorCode::IoError);
  }
  for (const ObjectRange range : {ObjectRange{0, 0}, {UINT64_MAX, 2}, {1, UINT64_MAX}}) {
    EXPECT_EQ(store_->read_object("digits", range).get_status().code, ErrorCode::InvalidArgument);
  }
}

TEST_P(ObjectStoreTest, StoresLargeObjectsButNoneAboveTheLimit) {
  std::string bytes(std::size_t{80} << 20, 'x');
  bytes.back() = 'y';
  EXPECT_TRUE(create_object("large", bytes));
  EXPECT_FALSE(create_object("large", bytes));
  EXPECT_TRUE(read_object("large") == bytes);
  const auto untouched_bytes = std::make_unique_for_overwrite<char[]>(max_object_bytes + 1);
  EXPECT_EQ(store_->create_object("larger", {untouched_bytes.get(), max_object_bytes + 1})
                .get_status()
                .code,
            ErrorCode::InvalidArgument);
}

TEST_P(ObjectStoreTest, DeletesTheObjectsOfOneDirectoryConcurrently) {
  constexpr int thread_count = 4;
  for (int round = 0; round < (is_s3() ? 3 : 300); ++round) {
    for (int index = 0; index < thread_count; ++index) {
      create_object(fmt::format("a/b/{}", index));
    }
    std::latch start(thread_count);
    std::vector<std::jthread> threads(thread_count);
    for (int index = 0; index < thread_count; ++index) {
      threads[index] = std::jthread([&, index, store = open_store(url_)] {
        start.arrive_and_wait();
        EXPECT_EQ(store->delete_object(fmt::format("a/b/{}", index)).message, "");
      });
    }
  }
  EXPECT_THAT(list_directory("a/b").objects, IsEmpty());
}

// A server sends at most 1,000 names at a time.
TEST_P(ObjectStoreTest, ListsOneLevelInOrder) {
  std::vector<std::string> expected_objects;
  for (int index = 0; index < 1010; ++index) {
    create_object("log/" + expected_objects.emplace_back(fmt::format("{:04}", index)));
  }
  for (const char* name : {"log/b-1/x", "log/b/x", "log/b/y/z", "log2/x", "top"}) {
    create_object(name);
  }

  const DirectoryListing listing = list_directory("log");
  EXPECT_EQ(listing.objects, expected_objects);
  EXPECT_THAT(listing.directories, ElementsAre("b", "b-1"));
  EXPECT_THAT(list_directory("").objects, ElementsAre("top"));
  EXPECT_THAT(list_directory("absent").objects, IsEmpty());
}

TEST_P(ObjectStoreTest, OneOfConcurrentCreationsSucceeds) {
  constexpr int object_count = 20;
  std::atomic<int> success_count = 0;
  std::vector<std::string> winners(object_count);
  {
    std::vector<std::jthread> threads;
    for (const char* writer : {"a", "b", "c", "d"}) {
      threads.emplace_back([&, writer, store = open_store(url_)] {
        for (int index = 0; index < object_count; ++index) {
          if (get_value(store->create_object(fmt::format("{}/manifest", index), writer))) {
            ++success_count;
            winners[index] = writer;
          }
        }
      });
    }
  }
  EXPECT_EQ(success_count, object_count);
  for (int index = 0; index < object_count; ++index) {
    EXPECT_EQ(read_object(fmt::format("{}/manifest", index)), winners[index]);
  }
}

TEST_P(ObjectStoreTest, RefusesNamesThatLeaveTheStoreOrNeedEncoding) {
  for (const char* name : {"../a", "/a", "a/", "a//b", "a/./b", "a b", "a?b", "a%2F", "\xC3\xA9"}) {
    for (const Status& status :
         {store_->create_object(name, "").get_status(), store_->read_object(name).get_status(),
          store_->list_directory(name).get_status(), store_->delete_object(name)}) {
      EXPECT_THAT(status.message, HasSubstr("each component of")) << name;
    }
  }
  EXPECT_EQ(store_->delete_object("").code, ErrorCode::InvalidArgument);
}

TEST_P(ObjectStoreTest, TakesNoMissingRootForAnEmptyStore) {
  const auto store = open_store(is_s3() ? "s3://absent" : url_ + "/absent");
  for (const Status& status :
       {store->create_object("a/b", "").get_status(), store->read_object("a/b").get_status(),
        store->list_directory("a").get_status(), store->delete_object("a/b")}) {
    EXPECT_THAT(status.message, HasSubstr(is_s3() ? "NoSuchBucket" : "cannot open the directory"));
  }
}

class S3ServerTest : public ObjectStoreTest {};
INSTANTIATE_TEST_SUITE_P(Stores, S3ServerTest, testing::Values("s3"));

TEST_P(S3ServerTest, ReportsAWrongSecretWithoutPrintingIt) {
  create_object("object");
  ::setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret", 1);
  const Status status = open_store(url_)->read_object("object").get_status();

  EXPECT_EQ(status.code, ErrorCode::Unauthorized);
  EXPECT_THAT(status.message, HasSubstr("SignatureDoesNotMatch"));
  EXPECT_THAT(status.message, testing::Not(HasSubstr("wrong-secret")));
}

TEST(DirectoryStoreTest, CreatesFilesForTheirOwnerOnlyAndIgnoresForeignNames) {
  const TemporaryDirectory directory;
  const auto store = std::move(*open_object_store("file://" + directory.get_path().native()));
  ASSERT_TRUE(*store->create_object("a/b", "bytes"));
  std::ofstream(directory.get_path() / "a/.nfs0001") << "foreign";

  EXPECT_EQ(status(directory.get_path() / "a").permissions(), std::filesystem::perms{0700});
  EXPECT_EQ(status(directory.get_path() / "a/b").permissions(), std::filesystem::perms{0600});
  EXPECT_THAT(store->list_directory("a")->objects, ElementsAre("b"));
}

}  // namespace
}  // namespace tandemkv
