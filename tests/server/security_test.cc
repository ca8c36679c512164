#include "common/config_file.h"
#include "common/files.h"
#include "tests/server/raw_connection.h"

namespace tandemkv {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;

class SecurityTest : public testing::Test {
 protected:
  SecurityTest() {
    EXPECT_EQ(cluster.run_command({"set", "key", "field", "hidden"}).exit_status, 0);
  }

  void TearDown() override {
    EXPECT_EQ(cluster.run_command({"get", "key", "field"}).output, "hidden\n");
    const std::string log = *read_file(cluster.get_node_directory(NodeId{1}) / "log", mebibyte);
    const std::string key = *read_file(credentials / "peer/tls.key", mebibyte);
    EXPECT_THAT(log, Not(HasSubstr("hidden")));
    EXPECT_THAT(log, Not(HasSubstr(key.substr(key.size() / 2, 16))));
  }

  // Returns the error output of the read.
  std::string expect_no_access(const std::string& option, const std::string& value) {
    const ProgramResult write =
        cluster.run_command({"set", "key", "field", "new", "--timeout-ms", "1000", option, value});
    const ProgramResult read =
        cluster.run_command({"get", "key", "field", "--timeout-ms", "1000", option, value});
    EXPECT_EQ(write.exit_status, 1);
    EXPECT_EQ(read.exit_status, 1);
    EXPECT_EQ(read.output, "");
    return read.error_output;
  }

  Security load_role(Role role) { return *load_security(cluster.get_config(), role); }

  TestCluster cluster{{.use_tls = true}};
  fs::path credentials = cluster.get_config().credentials_directory;
};

TEST_F(SecurityTest, ClientWithoutCredentialsCanReadAndChangeNothing) {
  ClusterConfig config = cluster.get_config();
  config.credentials_directory.clear();
  const fs::path config_path = cluster.get_directory() / "plain.toml";
  ASSERT_TRUE(write_config(config_path, config).is_ok());
  expect_no_access("--config", config_path);
}

TEST_F(SecurityTest, ClientOfAnotherAuthorityCanReadAndChangeNothing) {
  const fs::path foreign = cluster.get_directory() / "foreign";
  ASSERT_EQ(run_tandemkv({"credentials", "create", "--output-directory", foreign}).exit_status, 0);
  EXPECT_THAT(expect_no_access("--credentials", foreign / "peer"), HasSubstr("unauthorized"));
  // Now the client accepts the nodes, so that the refusal is theirs.
  fs::copy_file(credentials / "ca.crt", foreign / "peer/ca.crt",
                fs::copy_options::overwrite_existing);
  EXPECT_THAT(expect_no_access("--credentials", foreign / "peer"), HasSubstr("unauthorized"));
}

TEST_F(SecurityTest, IssuedCredentialIsAccepted) {
  const fs::path issued = cluster.get_directory() / "issued";
  ASSERT_EQ(run_tandemkv({"credentials", "issue", "--authority-directory", credentials, "--role",
                          "client", "--output-directory", issued})
                .error_output,
            "");
  EXPECT_EQ(cluster.run_command({"get", "key", "field", "--credentials", issued}).output,
            "hidden\n");
}

TEST_F(SecurityTest, OnlyAPeerCredentialOpensAReplicationLink) {
  for (const Role role : {Role::Client, Role::Gateway, Role::Operator}) {
    SCOPED_TRACE(get_role_name(role));
    RawConnection link(cluster, load_role(role));
    Hello hello = link.make_hello();
    hello.sender = NodeId{2};
    link.send_message(hello);
    Refusal refusal;
    ASSERT_TRUE(link.receive_message(refusal));
    EXPECT_EQ(refusal.code, ErrorCode::Unauthorized);

    RawConnection connection(cluster, load_role(role));
    connection.send_message(connection.make_hello());
    connection.send_bytes(make_frame(std::string(1, static_cast<char>(MessageType::Heartbeat))));
    EXPECT_TRUE(connection.wait_until_closed());
  }
}

TEST_F(SecurityTest, OnlyAnOperatorCredentialReachesAdminCommandsAndTheClusterMap) {
  const std::string operations = Request().get_field("map", "map").get_encoded_operations();
  for (const Role role : {Role::Client, Role::Gateway, Role::Operator}) {
    SCOPED_TRACE(get_role_name(role));
    RawConnection connection(cluster, load_role(role));
    connection.send_message(connection.make_hello());
    connection.send_message(ClientRequest{.shard = cluster.get_config().get_metadata_shard(),
                                          .timeout_ms = 10000,
                                          .operations = operations});
    ClientReply reply;
    ASSERT_TRUE(connection.receive_message(reply));
    EXPECT_EQ(reply.outcome == ErrorCode::Unauthorized, role != Role::Operator);

    connection.send_message(AdminRequest{.command = "status", .arguments = "{}"});
    AdminReply admin_reply;
    ASSERT_TRUE(connection.receive_message(admin_reply));
    EXPECT_EQ(admin_reply.code, role == Role::Operator ? ErrorCode::Ok : ErrorCode::Unauthorized);
  }
}

}  // namespace
}  // namespace tandemkv
