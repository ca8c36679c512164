// Bad settings, and replies that a correct and healthy server does not give.

#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <sys/socket.h>

#include <array>
#include <fstream>
#include <mutex>
#include <thread>

#include "archive/objects/store_opening.h"
#include "common/check.h"
#include "runtime/file_descriptor.h"
#include "tests/archive/s3_environment.h"
#include "tests/support/process.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

// Its server answers every request with reply_, and then closes the connection.
class S3ReplyTest : public testing::Test {
 protected:
  S3ReplyTest() {
    const sockaddr_in address{AF_INET, htons(reserve_ports()), {htonl(INADDR_LOOPBACK)}};
    // As for reserve_ports, a port is free although an earlier test's socket is in TIME_WAIT.
    const int is_enabled = 1;
    ::setsockopt(listener_.get_number(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    CHECK_INVARIANT(::bind(listener_.get_number(), reinterpret_cast<const sockaddr*>(&address),
                           sizeof(address)) == 0 &&
                        ::listen(listener_.get_number(), 1) == 0,
                    "cannot listen on port {}", ntohs(address.sin_port));
    set_s3_environment(ntohs(address.sin_port));
    store_ = std::move(*open_object_store("s3://bucket/prefix/"));
    thread_ = std::jthread([this] { serve_connections(); });
  }
  ~S3ReplyTest() override { ::shutdown(listener_.get_number(), SHUT_RDWR); }

  void set_reply(int status, std::string_view body = "", std::size_t missing_byte_count = 0,
                 std::string_view headers = "") {
    const std::scoped_lock lock(mutex_);
    reply_ = fmt::format("HTTP/1.1 {} X\r\n{}Connection: close\r\nContent-Length: {}\r\n\r\n{}",
                         status, headers, body.size() + missing_byte_count, body);
  }
  std::string get_last_request() {
    const std::scoped_lock lock(mutex_);
    return last_request_;
  }

  std::unique_ptr<ObjectStore> store_;

 private:
  void serve_connections() {
    for (FileDescriptor connection;
         (connection = FileDescriptor(::accept(listener_.get_number(), nullptr, nullptr)))
             .is_open();) {
      std::string request;
      const auto receive_bytes = [&] {
        std::array<char, 4096> buffer{};
        const ssize_t count = ::recv(connection.get_number(), buffer.data(), buffer.size(), 0);
        request.append(buffer.data(), std::max<ssize_t>(count, 0));
        return count > 0;
      };
      while (request.find("\r\n\r\n") == std::string::npos && receive_bytes()) {
      }
      {
        const std::scoped_lock lock(mutex_);
        last_request_ = request;
        ::send(connection.get_number(), reply_.data(), reply_.size(), MSG_NOSIGNAL);
      }
      // Closing with unread input would reset the connection.
      ::shutdown(connection.get_number(), SHUT_WR);
      while (receive_bytes()) {
      }
    }
  }

  const FileDescriptor listener_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::mutex mutex_;
  std::string reply_;
  std::string last_request_;
  std::jthread thread_;
};

TEST_F(S3ReplyTest, RefusesAServerThatIgnoresTheConditionOfACreation) {
  set_reply(200);
  EXPECT_THAT(store_->check_exclusive_creation().message, HasSubstr("If-None-Match"));
}

TEST_F(S3ReplyTest, ReturnsNoWrongOrPartialBytes) {
  set_reply(200, "ab");
  EXPECT_THAT(store_->read_object("a", ObjectRange{1, 2}).get_status().message,
              HasSubstr("cannot read a range of s3://bucket/prefix/a"));
  set_reply(200, "ab", /*missing_byte_count=*/1);
  EXPECT_EQ(store_->read_object("a").get_status().code, ErrorCode::Unavailable);
  set_reply(404, "<html>Not found</html>");
  EXPECT_THAT(store_->read_object("a").get_status().message, HasSubstr("HTTP status 404"));
}

TEST_F(S3ReplyTest, ReturnsNoIncompleteListing) {
  for (const char* body : {"", "<html/>", "<ListBucketResult><IsTruncated>false</IsTruncated>",
                           "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
                           "<ListBucketResult><IsTruncated>true</IsTruncated>"
                           "<NextContinuationToken>same</NextContinuationToken></ListBucketResult>",
                           "<ListBucketResult><IsTruncated>false</IsTruncated>"
                           "<Contents><Key>other/a</Key></Contents></ListBucketResult>"}) {
    set_reply(200, body);
    EXPECT_THAT(store_->list_directory("").get_status().message, HasSubstr("no valid listing"))
        << body;
  }
}

TEST_F(S3ReplyTest, TellsWhichErrorsARepeatCanEnd) {
  for (const auto& [status, expected_code] : {std::pair{503, ErrorCode::Unavailable},
                                              {409, ErrorCode::Unavailable},
                                              {429, ErrorCode::Unavailable},
                                              {400, ErrorCode::Unavailable},
                                              {307, ErrorCode::Unavailable},
                                              {404, ErrorCode::Unavailable},
                                              {403, ErrorCode::Unauthorized},
                                              {301, ErrorCode::InvalidArgument},
                                              {501, ErrorCode::InvalidArgument}}) {
    set_reply(status, "<Error><Code>Name</Code><Message>a &amp;\nb</Message></Error>");
    const Status error = store_->create_object("a", "bytes").get_status();
    EXPECT_EQ(error.code, expected_code) << status;
    EXPECT_THAT(error.message, testing::EndsWith(R"("Name": "a &\nb")"));
  }
  set_reply(404, "<Error><Code>NoSuchBucket</Code></Error>");
  EXPECT_EQ(store_->read_object("a").get_status().code, ErrorCode::InvalidArgument);
  set_reply(403, "<Error><Code>AccessDenied</Code></Error>");
  EXPECT_THAT(store_->read_object("a").get_status().message, HasSubstr("s3:ListBucket"));
}

TEST_F(S3ReplyTest, NoticesThatADeletionKeepsItsObject) {
  set_reply(204);
  EXPECT_TRUE(store_->delete_object("a").is_ok());
  EXPECT_FALSE(store_->has_kept_deleted_object());
  set_reply(204, "", 0, "X-Amz-Delete-Marker: true\r\n");
  EXPECT_TRUE(store_->delete_object("a").is_ok());
  EXPECT_TRUE(store_->has_kept_deleted_object());
}

TEST_F(S3ReplyTest, SignsTheConditionAndTheSessionTokenAndSendsNoSecret) {
  ::setenv("AWS_SESSION_TOKEN", "token", 1);
  set_reply(412);
  EXPECT_FALSE(*(*open_object_store("s3://bucket"))->create_object("a/b", "bytes"));

  EXPECT_THAT(get_last_request(),
              testing::AllOf(testing::StartsWith("PUT /bucket/a/b HTTP"),
                             HasSubstr("Content-MD5: SzpiGLs+OnMD6KFxpg/Pkg==\r\n"),
                             HasSubstr("x-amz-security-token: token\r\n"),
                             testing::ContainsRegex("SignedHeaders=.*if-none-match.*-token,"),
                             testing::Not(HasSubstr(test_secret_access_key))));
}

TEST_F(S3ReplyTest, SignsEachRequestWithThePresentCredentialsOfTheFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "credentials";
  ::unsetenv("AWS_ACCESS_KEY_ID");
  ::unsetenv("AWS_PROFILE");
  ::setenv("AWS_SHARED_CREDENTIALS_FILE", path.c_str(), 1);
  const auto store = open_object_store("s3://bucket");
  ::unsetenv("AWS_SHARED_CREDENTIALS_FILE");
  ASSERT_EQ(store.get_status().message, "");
  set_reply(204);
  EXPECT_THAT((*store)->delete_object("a").message, HasSubstr(path.native()));
  for (const std::string token : {"first==", "second=="}) {
    std::ofstream(path) << "[default]\naws_access_key_id = key\naws_secret_access_key=secret\r\n"
                        << "aws_session_token = " << token << "\n[other]\naws_session_token = x\n";
    EXPECT_EQ((*store)->delete_object("a").message, "");
    EXPECT_THAT(get_last_request(), HasSubstr("x-amz-security-token: " + token + "\r\n"));
  }
}

TEST_F(S3ReplyTest, RefusesBadUrlsAndVariables) {
  const auto get_error = [](const char* url) {
    return open_object_store(url).get_status().message;
  };
  for (const char* url : {"", "/archive", "file://archive", "http://127.0.0.1/bucket"}) {
    EXPECT_THAT(get_error(url), HasSubstr("must be file:///PATH or s3://BUCKET/PREFIX"));
  }
  for (const char* url : {"s3://", "s3:///prefix", "s3://bucket/../other", "s3://bucket/a?b"}) {
    EXPECT_THAT(get_error(url), HasSubstr("each component of"));
  }
  for (const char* endpoint : {"127.0.0.1", "http://", "http://127.0.0.1/path"}) {
    ::setenv("AWS_ENDPOINT_URL", endpoint, 1);
    EXPECT_THAT(get_error("s3://bucket"), HasSubstr("AWS_ENDPOINT_URL must be"));
  }
  ::setenv("AWS_SECRET_ACCESS_KEY", "secret\r", 1);
  EXPECT_THAT(get_error("s3://bucket"), HasSubstr("AWS_SECRET_ACCESS_KEY has a space"));
  ::unsetenv("AWS_ENDPOINT_URL");
  EXPECT_THAT(get_error("s3://bucket"),
              HasSubstr("needs the environment variable AWS_ENDPOINT_URL"));
}

}  // namespace
}  // namespace tandemkv
