#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <set>
#include <thread>

#include "common/files.h"
#include "net/certificate_authority.h"
#include "tests/net/transport_fixture.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

class CredentialReloadTest : public testing::Test {
 protected:
  explicit CredentialReloadTest(bool is_compact = true) : uses_compact_sessions(is_compact) {}

  static fs::path create_authority(const fs::path& path) {
    EXPECT_EQ(create_credentials(path).message, "");
    return path;
  }

  Security load_role(Role role) {
    Security security = *load_security({.credentials_directory = old_root}, role, {},
                                       [this](std::string_view line) { warnings += line; });
    security.uses_compact_sessions = uses_compact_sessions;
    return security;
  }

  static void install_certificate(const fs::path& source, const fs::path& target) {
    for (const char* name : {"tls.crt", "tls.key"}) {
      fs::copy_file(source / name, target / name, fs::copy_options::overwrite_existing);
    }
  }

  void trust_authorities(const char* role, const std::vector<fs::path>& roots) const {
    std::string bundle;
    for (const fs::path& root : roots) {
      bundle += *read_file(root / "ca.crt", mebibyte);
    }
    ASSERT_EQ(replace_file(old_root / role / "ca.crt", bundle).message, "");
  }

  // Opens a connection under the old authority, which the server then replaces by the new one.
  ConnectionId replace_server_authority(const fs::path& next_client_certificate) {
    pair.enable_echo();
    const ConnectionId connection = pair.open_connection();
    EXPECT_TRUE(run_until(pair.loop, [&] { return !pair.server_handler.opened.empty(); }));
    trust_authorities("client", {old_root, new_root});
    if (!next_client_certificate.empty()) {
      install_certificate(next_client_certificate, old_root / "client");
    }
    reload_context(*client.credentials);
    install_certificate(new_root / "peer", old_root / "peer");
    trust_authorities("peer", {new_root});
    return connection;
  }

  // A thread reads the files, and may not finish within reload_files.
  void reload_until(Credentials& credentials, const std::function<bool()>& predicate) {
    credentials.reload_files();
    EXPECT_TRUE(run_until(pair.loop, [&] {
      credentials.poll_files(pair.loop.get_time());
      return predicate();
    }));
  }
  void reload_context(Credentials& credentials) {
    reload_until(credentials, [&, context = credentials.get_context()] {
      return credentials.get_context() != context;
    });
  }

  bool wait_for_warning(const std::string& text) {
    return run_until(pair.loop, [&] { return warnings.find(text) != std::string::npos; });
  }

  const bool uses_compact_sessions;
  TemporaryDirectory directory;
  fs::path old_root = create_authority(directory.get_path() / "old");
  fs::path new_root = create_authority(directory.get_path() / "new");
  std::string warnings;
  Security server = load_role(Role::Peer);
  Security client = load_role(Role::Client);
  TransportPair pair{server, client};
};

// The parameter says whether the sessions are compact.
class RotationTest : public testing::WithParamInterface<bool>, public CredentialReloadTest {
 protected:
  RotationTest() : CredentialReloadTest(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(Sessions, RotationTest, testing::Bool());

TEST_P(RotationTest, BusyConnectionPresentsItsNewCertificateAndLosesNoFrame) {
  ASSERT_EQ(
      issue_credential(new_root, Role::Client, new_root / "named", {.name = "renewed"}).message,
      "");
  const ConnectionId connection = replace_server_authority(new_root / "named");
  const auto make_payload = [](std::size_t index) {
    return std::to_string(index) + std::string(15000 + index % 1400, 'x');
  };
  std::size_t sent_count = 0;
  std::size_t received_count = 0;
  pair.client_handler.on_frame = [&](ConnectionId, std::string_view payload) {
    EXPECT_TRUE(payload == make_payload(received_count++));
    pair.client_handler.frames.clear();
    pair.server_handler.frames.clear();
  };
  ASSERT_TRUE(run_until(pair.loop, [&] {
    send_payload(pair.client, connection, make_payload(sent_count++));
    return pair.server.describe_remote(pair.server_handler.opened[0]).starts_with("\"renewed\"");
  }));
  EXPECT_TRUE(run_until(pair.loop, [&] { return received_count == sent_count; }));
  EXPECT_THAT(pair.client_handler.close_reasons, IsEmpty());
}

struct DiscardingHandler : StreamHandler {
  void handle_open(ConnectionId id) override { connection = id; }
  std::size_t handle_input(ConnectionId /*id*/, std::string_view input) override {
    return input.size();
  }
  void handle_close(ConnectionId /*id*/, const Status& /*reason*/) override {}

  ConnectionId connection = ConnectionId::None;
};

TEST_P(RotationTest, KeepsOutputThatIsQueuedWhileTheNewCertificateArrivesInParts) {
  ASSERT_EQ(
      issue_credential(new_root, Role::Client, new_root / "named", {.name = "renewed"}).message,
      "");
  DiscardingHandler handler;
  TcpStreams streams(pair.loop, server);
  pair.client.open_connection(
      fmt::format("127.0.0.1:{}", *streams.start_listening("127.0.0.1:0", handler)),
      pair.client_handler);
  ASSERT_TRUE(run_until(pair.loop, [&] { return handler.connection != ConnectionId::None; }));
  streams.set_read_limit(handler.connection, 16);
  replace_server_authority(new_root / "named");
  std::size_t sent_count = 0;
  std::size_t remaining_count = 100;  // Once the certificate, but not yet its proof, has arrived.
  ASSERT_TRUE(run_until(pair.loop, [&] {
    if (ByteBuffer* output = streams.get_output(handler.connection);
        output != nullptr && remaining_count > 0) {
      output->append_bytes(make_frame("reply"));
      ++sent_count;
      remaining_count -=
          streams.describe_remote(handler.connection).starts_with("\"renewed\"") ? 1 : 0;
    }
    return remaining_count == 0;
  }));
  EXPECT_TRUE(
      run_until(pair.loop, [&] { return pair.client_handler.frames.size() == sent_count; }));
}

TEST_P(RotationTest, ClosesConnectionThatKeepsACertificateOfTheRemovedAuthority) {
  replace_server_authority({});
  ASSERT_TRUE(run_until(pair.loop, [&] { return !pair.client_handler.close_reasons.empty(); }));
  EXPECT_EQ(pair.client_handler.close_reasons[0].code, ErrorCode::Unauthorized);
  EXPECT_THAT(warnings, HasSubstr("refused \"tandemkv client\""));
}

TEST_P(RotationTest, ClosesConnectionThatDoesNotAnswerTheCertificateRequest) {
  EventLoop stalled_loop;
  TcpTransport stalled_client(stalled_loop, client);
  stalled_client.open_connection(fmt::format("127.0.0.1:{}", pair.port), pair.client_handler);
  ASSERT_TRUE(run_until(pair.loop, [&] {
    stalled_loop.run_iteration(Duration::zero());
    return !pair.server_handler.opened.empty();
  }));
  install_certificate(new_root / "peer", old_root / "peer");
  trust_authorities("peer", {new_root});
  EXPECT_TRUE(run_until(pair.loop, [&] { return !pair.server_handler.close_reasons.empty(); }));
  EXPECT_THAT(warnings, HasSubstr("has been removed from ca.crt"));
}

TEST_P(RotationTest, KeepsOnlyTheOutboundConnectionWhoseServerProvesANewCertificate) {
  fs::copy(old_root / "peer", old_root / "leaked");
  trust_authorities("leaked", {old_root, new_root});
  DiscardingHandler leaked_handler;
  TcpStreams leaked_server(pair.loop, *load_security({.credentials_directory = old_root},
                                                     Role::Peer, old_root / "leaked"));
  const ConnectionId connection = replace_server_authority(new_root / "client");
  const ConnectionId leaked_connection = pair.client.open_connection(
      fmt::format("127.0.0.1:{}", *leaked_server.start_listening("127.0.0.1:0", leaked_handler)),
      pair.client_handler);
  ASSERT_TRUE(
      run_until(pair.loop, [&] { return leaked_handler.connection != ConnectionId::None; }));

  trust_authorities("client", {new_root});
  ASSERT_TRUE(run_until(pair.loop, [&] { return !pair.client_handler.close_reasons.empty(); }));
  EXPECT_THAT(pair.client_handler.close_reasons[0].message, HasSubstr("has been removed"));
  EXPECT_EQ(pair.client.get_output(leaked_connection), nullptr);
  send_payload(pair.client, connection, "request");
  EXPECT_TRUE(run_until(pair.loop, [&] { return !pair.client_handler.frames.empty(); }));
}

TEST_F(CredentialReloadTest, GatewayKeepsItsCertificateIfTheRenewalLacksAHostName) {
  const auto renew_certificate = [&](const char* name, std::vector<std::string> hosts) {
    ASSERT_TRUE(issue_credential(old_root, Role::Gateway, old_root / name, {.gateway_hosts = hosts})
                    .is_ok());
    install_certificate(old_root / name, old_root / "gateway");
  };
  const Security gateway = load_role(Role::Gateway);
  renew_certificate("first", {"redis.example", "10.0.0.1"});
  reload_context(*gateway.credentials);
  EXPECT_EQ(gateway.credentials->get_status().warning, "");
  renew_certificate("second", {"10.0.0.1"});
  reload_until(*gateway.credentials,
               [&] { return !gateway.credentials->get_status().warning.empty(); });
  EXPECT_THAT(gateway.credentials->get_status().warning, HasSubstr("lacks a host name"));
}

TEST_F(CredentialReloadTest, ReloadReturnsIfItsOwnReadIsTheFirstToHang) {
  const std::shared_ptr<Credentials> credentials = load_role(Role::Operator).credentials;
  const auto first_context = credentials->get_context();
  const fs::path key_path = old_root / "operator" / "tls.key";
  const std::string key = *read_file(key_path, mebibyte);
  fs::remove(key_path);
  ASSERT_EQ(::mkfifo(key_path.c_str(), 0600), 0);
  credentials->reload_files();
  EXPECT_THAT(warnings, HasSubstr("a read of them has not returned"));

  // The pipe yields the key only once, so a second read of it would hang.
  std::ofstream(key_path) << key;
  EXPECT_TRUE(run_until(pair.loop, [&] {
    credentials->poll_files(pair.loop.get_time());
    return credentials->get_context() != first_context;
  }));
}

TEST_F(CredentialReloadTest, OneThreadServesAllReadsAndEndsWithTheCredentials) {
  const auto list_threads = [] {
    std::set<fs::path> paths;
    for (const auto& entry : fs::directory_iterator("/proc/self/task")) {
      if (std::string name;
          std::ifstream(entry.path() / "comm") >> name && name == "tkv-credentials") {
        paths.insert(entry.path());
      }
    }
    return paths;
  };
  const std::set<fs::path> earlier_threads = list_threads();
  std::shared_ptr<Credentials> credentials = load_role(Role::Operator).credentials;
  std::set<fs::path> reader_threads;
  Instant now;
  for (const char* name : {"first", "second", "third"}) {
    const auto previous_context = credentials->get_context();
    ASSERT_EQ(issue_credential(old_root, Role::Operator, old_root / name).message, "");
    install_certificate(old_root / name, old_root / "operator");
    for (int count = 0; count < 2000 && credentials->get_context() == previous_context; ++count) {
      credentials->poll_files(now += std::chrono::milliseconds(4));
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
    ASSERT_NE(credentials->get_context(), previous_context);
    std::ranges::set_difference(list_threads(), earlier_threads,
                                std::inserter(reader_threads, reader_threads.end()));
    ASSERT_EQ(reader_threads.size(), 1);
  }

  credentials.reset();

  EXPECT_TRUE(run_until(pair.loop, [&] { return !fs::exists(*reader_threads.begin()); }));
}

TEST_F(CredentialReloadTest, RefusedReloadsDoNotDelayTheRetryOfAHungRead) {
  using namespace std::chrono_literals;
  const std::shared_ptr<Credentials> credentials = load_role(Role::Operator).credentials;
  const auto first_context = credentials->get_context();
  ASSERT_EQ(issue_credential(old_root, Role::Operator, old_root / "renewed").message, "");
  const fs::path key_path = old_root / "operator" / "tls.key";
  const fs::path pipe_path = old_root / "pipe";
  ASSERT_EQ(::mkfifo(pipe_path.c_str(), 0600), 0);
  fs::remove(key_path);
  fs::create_hard_link(pipe_path, key_path);
  Instant now = Instant() + 1s;
  credentials->poll_files(now);
  credentials->poll_files(now += 1s);
  // Doubling the interval for each would make it 22 hours.
  for (int count = 0; count < 13; ++count) {
    credentials->reload_files();
  }
  EXPECT_THAT(warnings, HasSubstr("a read of them has not returned"));
  std::this_thread::sleep_for(100ms);  // Lets the last read reach the pipe.
  fs::remove(key_path);
  install_certificate(old_root / "renewed", old_root / "operator");
  for (const Instant end = now + 10min; now < end && credentials->get_context() == first_context;
       std::this_thread::sleep_for(5ms)) {
    credentials->poll_files(now += 100ms);
  }
  EXPECT_NE(credentials->get_context(), first_context);
  ::close(::open(pipe_path.c_str(), O_RDWR | O_CLOEXEC));  // Ends the hung reads.
}

TEST_F(CredentialReloadTest, KeepsServingWhileTheChangedFilesAreUnusable) {
  const fs::path peer = old_root / "peer";
  fs::copy_file(new_root / "peer/tls.key", peer / "tls.key", fs::copy_options::overwrite_existing);
  EXPECT_TRUE(wait_for_warning("not in use: cannot load " + (peer / "tls.key").native()));
  install_certificate(new_root / "peer", peer);
  EXPECT_TRUE(wait_for_warning("ca.crt lacks the authority"));
  install_certificate(old_root / "client", peer);
  EXPECT_TRUE(wait_for_warning("another role"));
  fs::remove(peer / "ca.crt");
  EXPECT_TRUE(wait_for_warning("ca.crt: No such file"));
  pair.open_connection();
  EXPECT_TRUE(run_until(pair.loop, [&] { return !pair.server_handler.opened.empty(); }));

  ASSERT_EQ(issue_credential(old_root, Role::Peer, old_root / "renewed").message, "");
  install_certificate(old_root / "renewed", peer);
  trust_authorities("peer", {old_root});
  EXPECT_TRUE(wait_for_warning("reloaded the credentials"));
  EXPECT_EQ(server.credentials->get_status().warning, "");
}

}  // namespace
}  // namespace tandemkv
