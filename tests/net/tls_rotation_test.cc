#include "net/tls_rotation.h"

#include <gtest/gtest.h>

#include <set>

#include "net/certificate_authority.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

// The parameter says whether the sessions are compact. The test supplies the rotation's clock.
class AuthorityRemovalTest : public testing::TestWithParam<bool> {
 protected:
  static Security create_role(const std::filesystem::path& root, Role role) {
    EXPECT_TRUE(std::filesystem::exists(root) || create_credentials(root).is_ok());
    return *load_security({.credentials_directory = root}, role);
  }

  // Adds the server's side of a connection whose client never answers.
  void add_connection() {
    AesGcm* const cipher = GetParam() ? &cipher_ : nullptr;
    TlsSession client(client_.credentials->get_context(), /*is_inbound=*/false, cipher);
    TcpConnection& connection = *slots_.emplace_back(std::make_unique<TcpConnection>());
    connection.id = static_cast<ConnectionId>(1ULL << 32 | (slots_.size() - 1));
    connection.is_inbound = true;
    connection.phase = TcpConnection::Phase::Open;
    connection.tls =
        std::make_unique<TlsSession>(node_.credentials->get_context(), /*is_inbound=*/true, cipher);
    ByteBuffer flight;
    for (TlsSession* session : {&client, connection.tls.get(), &client, connection.tls.get()}) {
      const ByteBuffer previous_flight = std::exchange(flight, {});
      std::string_view input = previous_flight.get_view();
      ASSERT_EQ(session->continue_handshake(input, flight).message, "");
    }
    ASSERT_TRUE(connection.tls->is_established());
  }

  void replace_authority() {
    const std::filesystem::path new_root = directory_.get_path() / "new";
    ASSERT_TRUE(create_credentials(new_root).is_ok());
    std::filesystem::copy(new_root / "peer", root_ / "peer",
                          std::filesystem::copy_options::recursive |
                              std::filesystem::copy_options::overwrite_existing);
    for (const auto context = node_.credentials->get_context();
         node_.credentials->get_context() == context;) {
      node_.credentials->reload_files();
      node_.credentials->poll_files({});
    }
  }

  TemporaryDirectory directory_;
  const std::filesystem::path root_ = directory_.get_path() / "old";
  const Security node_ = create_role(root_, Role::Peer);
  const Security client_ = create_role(root_, Role::Client);
  AesGcm cipher_{TlsRecords::key_bytes};
  TlsRotation::Slots slots_;
};

INSTANTIATE_TEST_SUITE_P(Sessions, AuthorityRemovalTest, testing::Bool());

TEST_P(AuthorityRemovalTest, ClosesManyConnectionsOfABusyLoopAtTheDeadline) {
  constexpr std::size_t connection_count = 500;
  constexpr Duration iteration_duration = std::chrono::milliseconds(50);
  constexpr Instant deadline{std::chrono::seconds(10)};
  for (std::size_t index = 0; index < connection_count; ++index) {
    ASSERT_NO_FATAL_FAILURE(add_connection());
  }
  TlsRotation rotation(*node_.credentials, slots_);
  ASSERT_NO_FATAL_FAILURE(replace_authority());

  std::set<ConnectionId> closed_connections;
  for (Instant now; now <= deadline + iteration_duration; now += iteration_duration) {
    for (const auto& [connection, error] : rotation.run_pending_work(now)) {
      if (!error.is_ok()) {
        ASSERT_GE(now, deadline);
        closed_connections.insert(connection->id);
      }
    }
  }
  EXPECT_EQ(closed_connections.size(), connection_count);
}

}  // namespace
}  // namespace tandemkv
