#include "tandemkv/client.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <csignal>
#include <future>
#include <stdexcept>
#include <thread>

#include "common/config_file.h"
#include "tests/support/test_cluster.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;
using enum Consistency;
using testing::ElementsAre;
using testing::HasSubstr;

MATCHER_P(HasCode, code, "") {
  *result_listener << get_error_name(arg.status.code) << ": " << arg.status.message;
  return arg.status.code == code;
}

std::string find_key(const Client& client, std::uint32_t shard) {
  for (int number = 0;; ++number) {
    if (std::string key = "player:" + std::to_string(number); client.get_shard(key) == shard) {
      return key;
    }
  }
}

std::int64_t read_integer(Session& session, std::string_view key, std::string_view field) {
  const Reply reply = session.execute_request(Request(Strong).get_field(key, field));
  EXPECT_THAT(reply, HasCode(ErrorCode::Ok));
  return reply.results.at(0).get_integer().value_or(0);
}

// The parameter is use_io_thread.
class ClientTest : public testing::TestWithParam<bool> {
 protected:
  TestCluster cluster;
  Client client = cluster.open_client({.use_io_thread = GetParam()});
  Session session = client.open_session();
  const std::string buyer = find_key(client, 0);
  const std::string seller = find_key(client, 1);
};

INSTANTIATE_TEST_SUITE_P(ThreadingModes, ClientTest, testing::Bool());

TEST_P(ClientTest, TradeIsAppliedOnceAndVisibleToCausalRead) {
  ASSERT_TRUE(session.execute_request(Request(Causal).set_integer(buyer, "coins", 250)).is_ok());
  ASSERT_TRUE(session.execute_request(Request(Causal).set_field(seller, "item:7", "axe")).is_ok());
  const Request trade = Request()
                            .require_at_least(buyer, "coins", 100)
                            .require_exists(seller, "item:7")
                            .increment_field(buyer, "coins", -100)
                            .increment_field(seller, "coins", 100)
                            .delete_field(seller, "item:7")
                            .set_field(buyer, "item:7", "axe");
  const Reply first = session.execute_request(trade);
  ASSERT_THAT(first, HasCode(ErrorCode::Ok));
  EXPECT_EQ(first.results[2].get_integer(), 150);
  EXPECT_EQ(first.results[3].get_integer(), 100);
  const Reply second = session.execute_request(trade);
  ASSERT_THAT(second, HasCode(ErrorCode::ConditionFailed));
  EXPECT_EQ(second.failed_operation_index, 1);

  for (const Consistency consistency : {Causal, Strong}) {
    const Reply records =
        session.execute_request(Request(consistency).get_record(seller).get_record(buyer));
    ASSERT_THAT(records, HasCode(ErrorCode::Ok));
    EXPECT_THAT(records.results[0].fields, ElementsAre(Field{.name = "coins", .value = "100"}));
    EXPECT_EQ(records.results[1].fields.size(), 2);
  }
}

TEST_P(ClientTest, ImportedSessionSeesCausalWriteOfLargestValue) {
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
  // One copy of the value can take a sanitized node 400 ms, about the default timeout.
  ASSERT_EQ(cluster.run_command({"config", "set", "failure_timeout=5s"}).error_output, "");
#endif
  const std::string value(max_value_bytes, 'x');
  EXPECT_THAT(session.execute_request(Request(Causal).set_field(buyer, "save", value + 'x')),
              HasCode(ErrorCode::InvalidArgument));
  ASSERT_THAT(session.execute_request(Request(Causal).set_field(buyer, "save", value)),
              HasCode(ErrorCode::Ok));
  Client other_client = cluster.open_client();
  const Result<std::string> token = session.export_token();
  ASSERT_TRUE(token.is_ok()) << token.get_status().message;
  Result<Session> imported = other_client.import_session(*token);
  ASSERT_TRUE(imported.is_ok()) << imported.get_status().message;
  const Reply reply = imported->execute_request(Request(Causal).get_field(buyer, "save"));
  EXPECT_TRUE(reply.results.at(0).value == value);
  EXPECT_EQ(other_client.import_session("text").get_status().code, ErrorCode::InvalidArgument);
}

TEST_P(ClientTest, BlockingCallInCallbackFails) {
  Reply nested_reply;
  session.submit_flush([&](const Reply& /*reply*/) { nested_reply = session.flush_writes(); });
  ASSERT_TRUE(session.flush_writes().is_ok());
  EXPECT_THAT(nested_reply, HasCode(ErrorCode::InvalidArgument));
}

TEST_P(ClientTest, DestructionAnswersRequestsAndEndsResubmission) {
  cluster.kill_all_nodes();
  std::vector<ErrorCode> codes;
  ReplyCallback resubmit = [&](const Reply& reply) {
    codes.push_back(reply.status.code);
    session.submit_request(Request().delete_record(buyer), resubmit);
  };
  session.submit_request(Request().delete_record(buyer), resubmit);
  { const Client destroyed_client = std::move(client); }
  EXPECT_THAT(codes, ElementsAre(ErrorCode::Unavailable));
  EXPECT_THAT(session.flush_writes(), HasCode(ErrorCode::Unavailable));
}

TEST(PolledClientTest, CompletesMoreThanOneRequestOfASessionPerFrame) {
  TestCluster cluster({.node_count = 1});
  Client client = cluster.open_client({.use_io_thread = false, .default_timeout = 60s});
  Session session = client.open_session();
  constexpr int request_count = 100;
  int reply_count = 0;
  for (int count = 0; count < request_count; ++count) {
    session.submit_request(Request(Causal).set_integer("player", "x", count),
                           [&](const Reply& /*reply*/) { ++reply_count; });
  }
  int frame_count = 0;
  while (reply_count < request_count) {
    ++frame_count;
    std::this_thread::sleep_for(33ms);
    client.poll_events(0us);
  }
  EXPECT_LT(frame_count, request_count);
  EXPECT_EQ(read_integer(session, "player", "x"), request_count - 1);
}

TEST(PolledClientTest, ContinuesAfterCallbacksThrow) {
  const TestCluster cluster({.node_count = 1});
  std::vector<std::string> warnings;
  Client client =
      cluster.open_client({.use_io_thread = false, .on_warning = [&](std::string_view line) {
                             warnings.emplace_back(line);
                           }});
  for (const char* message : {"first", "second"}) {
    client.open_session().submit_request(
        Request(), [message](const Reply& /*reply*/) { throw std::out_of_range(message); });
  }
  std::optional<Reply> reply;
  client.open_session().submit_request(Request(), [&](const Reply& result) { reply = result; });
  EXPECT_THAT([&] { client.poll_events(0us); },
              testing::ThrowsMessage<std::out_of_range>(HasSubstr("first")));
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("second")));
  ASSERT_TRUE(reply.has_value());

  // A blocking call must return its own reply.
  Session session = client.open_session();
  session.submit_request(Request().increment_field("key", "count", 1),
                         [](const Reply& /*reply*/) { throw std::out_of_range("third"); });
  EXPECT_EQ(read_integer(session, "key", "count"), 1);
  EXPECT_THROW(client.poll_events(0us), std::out_of_range);
}

TEST(PolledClientTest, AnsweredRequestIsNotPending) {
  const TestCluster cluster({.node_count = 1});
  Client client = cluster.open_client({.use_io_thread = false, .max_pending_request_count = 1});
  Session session = client.open_session();
  const Request request = Request().increment_field("key", "count", 1);
  std::optional<Reply> reply;
  session.submit_request(request, [&](const Reply& /*reply*/) {
    session.submit_request(request, [&](const Reply& result) { reply = result; });
  });
  while (!reply) {
    client.poll_events(1s);
  }
  EXPECT_THAT(*reply, HasCode(ErrorCode::Ok));
}

// The node commits a causal write only on request.
class SiblingCloseTest : public testing::Test {
 protected:
  SiblingCloseTest() {
    EXPECT_THAT(session.execute_request(Request(Causal).set_integer("player", "step", 1)),
                HasCode(ErrorCode::Ok));
  }

  void restart_node() {
    cluster.kill_all_nodes();
    cluster.start_all_nodes();
  }

  void expect_committed_write() {
    restart_node();
    EXPECT_EQ(cluster.run_command({"get", "player", "step"}).output, "1\n");
    EXPECT_THAT(warnings, ElementsAre());
  }

  TestCluster cluster{{.node_count = 1, .adjust_config = [](ClusterConfig& config) {
                         config.settings.batch_window = 1h;
                       }}};
  std::vector<std::string> warnings;
  std::vector<RequestNumber> lost_writes;
  std::optional<Client> client = cluster.open_client({.use_io_thread = false});
  std::optional<Client> sibling = std::move(*client->open_sibling(
      {.use_io_thread = false,
       .default_timeout = 20s,
       .on_lost_writes = [this](SessionId /*id*/, const auto& numbers) { lost_writes = numbers; },
       .on_warning = [this](std::string_view line) { warnings.emplace_back(line); }}));
  Session session = sibling->open_session();
};

TEST_F(SiblingCloseTest, CommitsCausalWritesWithoutCallbacksOfOtherClients) {
  bool has_reply = false;
  client->open_session().submit_flush([&](const Reply& /*reply*/) { has_reply = true; });
  sibling.reset();
  EXPECT_FALSE(has_reply);
  client.reset();
  expect_committed_write();
}

TEST_F(SiblingCloseTest, CommitsCausalWritesAfterCloseOfOtherClient) {
  const Session other_session = client->open_session();
  client.reset();
  sibling.reset();
  expect_committed_write();
}

TEST_F(SiblingCloseTest, CommitsCausalWritesInCallbackOfOtherClient) {
  client->open_session().submit_request(Request(Causal).get_record("player"),
                                        [&](const Reply& /*reply*/) { sibling.reset(); });
  while (sibling) {
    sibling->poll_events(1s);
  }
  expect_committed_write();
}

TEST_F(SiblingCloseTest, ReportsLostWrite) {
  restart_node();
  sibling.reset();
  EXPECT_THAT(lost_writes, ElementsAre(1));
}

// The parameter is use_io_thread. The node commits a causal write only on request.
class ClientCloseTest : public testing::TestWithParam<bool> {
 protected:
  ClientCloseTest() {
    EXPECT_THAT(
        client->open_session().execute_request(Request(Causal).set_integer("player", "step", 1)),
        HasCode(ErrorCode::Ok));
  }

  void restart_node() {
    cluster.kill_all_nodes();
    cluster.start_all_nodes();
  }

  TestCluster cluster{{.node_count = 1, .adjust_config = [](ClusterConfig& config) {
                         config.settings.batch_window = 1h;
                       }}};
  std::vector<std::string> warnings;
  std::optional<Client> client = cluster.open_client(
      {.use_io_thread = GetParam(),
       .on_warning = [this](std::string_view line) { warnings.emplace_back(line); }});
};

INSTANTIATE_TEST_SUITE_P(, ClientCloseTest, testing::Bool());

TEST_P(ClientCloseTest, CommitsCausalWrites) {
  client.reset();
  restart_node();
  EXPECT_EQ(cluster.run_command({"get", "player", "step"}).output, "1\n");
  EXPECT_THAT(warnings, ElementsAre());
}

TEST_P(ClientCloseTest, WarnsOfLostWrite) {
  restart_node();
  client.reset();
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("has lost 1 causal writes")));
}

TEST_P(ClientCloseTest, WarnsOfUnconfirmedWrite) {
  cluster.kill_all_nodes();
  client.reset();
  EXPECT_THAT(warnings, ElementsAre(HasSubstr("1 causal writes that may not be committed")));
}

TEST(ClientOpenTest, ReportsWrongClusterNameBeforeTimeout) {
  const TestCluster cluster;
  ClusterConfig config = cluster.get_config();
  config.name = "another";
  const std::filesystem::path path = cluster.get_directory() / "another.toml";
  EXPECT_THAT(Client::open_cluster(path).get_status().message, HasSubstr("another.toml"));
  ASSERT_TRUE(write_config(path, config).is_ok());
  Result<Client> client = Client::open_cluster(path, {.default_timeout = 1h});
  const Reply reply = client->open_session().execute_request(Request().get_record("key"));
  EXPECT_THAT(reply, HasCode(ErrorCode::InvalidArgument));
  EXPECT_THAT(reply.status.message, HasSubstr("another"));
}

TEST(ClientOpenTest, OnePollDrivesAllSiblings) {
  const TestCluster cluster;
  Client client = cluster.open_client({.use_io_thread = false});
  EXPECT_FALSE(client.open_sibling({}).is_ok());
  std::vector<Client> siblings;
  int reply_count = 0;
  for (int index = 0; index < 20; ++index) {
    Client& sibling = siblings.emplace_back(
        std::move(*client.open_sibling({.use_io_thread = false, .default_timeout = 20s})));
    sibling.open_session().submit_request(Request().increment_field("key", "count", 1),
                                          [&](const Reply& /*reply*/) { ++reply_count; });
  }
  while (reply_count < 20) {
    client.poll_events(1s);
  }
  siblings.clear();
  Session session = client.open_session();
  EXPECT_EQ(read_integer(session, "key", "count"), 20);
}

// Each thread moves a coin between two shards, then counts the transfer with a strong write.
TEST(ClientFailoverTest, RequestsTakeEffectOnceWhileEveryNodeIsKilledInTurn) {
  TestCluster cluster({.node_count = 5});
  Client client = cluster.open_client();
  const std::string source = find_key(client, 0);
  const std::string target = find_key(client, 1);
  const std::string counter = find_key(client, 2);
  std::atomic<std::int64_t> transfer_count = 0;
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([&](const std::stop_token& stop) {
      for (Session session = client.open_session(); !stop.stop_requested(); ++transfer_count) {
        ASSERT_THAT(
            session.execute_request(
                Request().increment_field(source, "coins", -1).increment_field(target, "coins", 1)),
            HasCode(ErrorCode::Ok));
        ASSERT_THAT(session.execute_request(Request().increment_field(counter, "count", 1)),
                    HasCode(ErrorCode::Ok));
      }
    });
  }
  for (const NodeConfig& node : cluster.get_config().nodes) {
    cluster.kill_node(node.id);
    ASSERT_TRUE(
        wait_until([&, start = transfer_count.load()] { return transfer_count > start + 40; }));
    cluster.start_all_nodes();
  }
  threads.clear();
  Session session = client.open_session();
  EXPECT_EQ(read_integer(session, source, "coins"), -transfer_count);
  EXPECT_EQ(read_integer(session, target, "coins"), transfer_count);
  EXPECT_EQ(read_integer(session, counter, "count"), transfer_count);
}

TEST(ClientFailoverTest, ResolutionOfIndeterminateWriteMatchesStoredValue) {
  TestCluster cluster({.node_count = 1, .shard_count = 1});
  std::promise<Reply> resolution;
  Client client = cluster.open_client(
      {.on_resolved = [&](SessionId /*id*/, const Reply& reply) { resolution.set_value(reply); }});
  Session session = client.open_session();
  ASSERT_EQ(read_integer(session, "key", "count"), 0);
  cluster.signal_node(NodeId{1}, SIGSTOP);
  std::this_thread::sleep_for(100ms);  // Delivery of the signal is asynchronous.
  EXPECT_THAT(
      session.execute_request(Request().increment_field("key", "count", 1).set_timeout(300ms)),
      HasCode(ErrorCode::Indeterminate));
  cluster.signal_node(NodeId{1}, SIGCONT);
  const std::int64_t count = read_integer(session, "key", "count");
  EXPECT_THAT(resolution.get_future().get(),
              HasCode(count == 1 ? ErrorCode::Ok : ErrorCode::Unavailable));
}

}  // namespace
}  // namespace tandemkv
