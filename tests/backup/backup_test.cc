#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <atomic>
#include <random>
#include <thread>

#include "backup/backup_writer.h"
#include "backup/cluster_snapshot.h"
#include "backup/record_loader.h"
#include "common/config_file.h"
#include "common/keys.h"
#include "tests/backup/delaying_proxy.h"
#include "tests/support/command_matchers.h"
#include "tests/support/test_cluster.h"
#include "wire/frame.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr int player_count = 200;
constexpr int initial_coins = 1000;
constexpr int chain_length = 8;

std::vector<OperationResult> execute_request(Session& session, const Request& request) {
  const Reply reply = session.execute_request(request);
  EXPECT_TRUE(reply.is_ok()) << reply.status.message;
  return reply.results;
}

std::string get_player_key(int player) { return fmt::format("player:{}", player); }
std::string get_chain_key(int index) { return fmt::format("chain:{}", index % chain_length); }

// Cross-shard trades, and one session that causally writes ascending numbers to a ring of keys.
class TradingLoad {
 public:
  explicit TradingLoad(const TestCluster& cluster) : client_(cluster.open_client()) {
    Session session = client_.open_session();
    for (int player = 0; player < player_count; ++player) {
      execute_request(session,
                      Request().set_integer(get_player_key(player), "coins", initial_coins));
    }
    for (unsigned seed = 0; seed < 8; ++seed) {
      threads_.emplace_back([this, seed](const std::stop_token& stop) { run_trades(stop, seed); });
    }
    threads_.emplace_back([this](const std::stop_token& stop) {
      Session writer = client_.open_session();
      for (; !stop.stop_requested(); ++write_count) {
        execute_request(writer,
                        Request(Consistency::Causal)
                            .set_integer(get_chain_key(write_count), "number", write_count));
      }
    });
  }

  std::atomic<int> trade_count = 0;
  std::atomic<int> write_count = 0;

 private:
  void run_trades(const std::stop_token& stop, unsigned seed) {
    Session session = client_.open_session();
    std::mt19937 random(seed);
    for (; !stop.stop_requested(); ++trade_count) {
      const auto draw_key = [&] {
        return get_player_key(static_cast<int>(random() % player_count));
      };
      execute_request(session, Request()
                                   .increment_field(draw_key(), "coins", -3)
                                   .increment_field(draw_key(), "coins", 2)
                                   .increment_field(draw_key(), "coins", 1)
                                   .increment_field(draw_key(), "trades", 1));
    }
  }

  Client client_;
  std::vector<std::jthread> threads_;
};

void audit_cluster(const TestCluster& cluster, int min_trade_count, int min_write_count) {
  Client client = cluster.open_client();
  Session session = client.open_session();
  const auto read_integer = [&](const std::string& key, std::string_view field) {
    return execute_request(session, Request().get_field(key, field))
        .at(0)
        .get_integer()
        .value_or(0);
  };
  std::int64_t coin_count = 0;
  std::int64_t trade_count = 0;
  for (int player = 0; player < player_count; ++player) {
    coin_count += read_integer(get_player_key(player), "coins");
    trade_count += read_integer(get_player_key(player), "trades");
  }
  EXPECT_EQ(coin_count, player_count * initial_coins);
  EXPECT_GE(trade_count, min_trade_count);
  std::vector<std::int64_t> numbers;
  for (int index = 0; index < chain_length; ++index) {
    numbers.push_back(read_integer(get_chain_key(index), "number"));
  }
  // A prefix of the writes leaves consecutive numbers.
  const auto [oldest, newest] = std::minmax_element(numbers.begin(), numbers.end());
  EXPECT_EQ(*newest - *oldest, chain_length - 1);
  EXPECT_GE(*newest + 1, min_write_count);
}

TEST(BackupTest, RestoresWholeTradesInCausalOrder) {
  struct Backup {
    std::string path;
    int trade_count = 0;
    int write_count = 0;
  };
  const TestCluster source({.shard_count = 8});
  // Commands reach one node later than the others, so its markers come later.
  ClusterConfig config = source.get_config();
  const DelayingProxy proxy(config.nodes.front().address, 10ms);
  config.nodes.front().address = proxy.get_address();
  const std::string config_path = source.get_directory() / "delayed.toml";
  ASSERT_TRUE(write_config(config_path, config).is_ok());
  std::vector<Backup> backups;
  {
    const TradingLoad load(source);
    ASSERT_TRUE(
        wait_until([&] { return load.trade_count > 50 && load.write_count > chain_length; }));
    for (int index = 0; index < 6; ++index) {
      backups.push_back({source.get_directory() / fmt::format("backup{}", index), load.trade_count,
                         load.write_count});
      ASSERT_THAT(run_tandemkv({"backup", backups.back().path, "--config", config_path}),
                  succeeds_with("Saved 208 records"));
    }
  }
  const TestCluster target({.node_count = 1, .shard_count = 3});
  for (const Backup& backup : backups) {
    ASSERT_THAT(target.run_command({"restore", backup.path, "--overwrite", "--source-cluster",
                                    source.get_config().name}),
                succeeds_with("Restored"));
    audit_cluster(target, backup.trade_count, backup.write_count);
  }
}

TEST(BackupTest, RefusesToPlanACutWithAnEpochBeyondTheLimit) {
  const TestCluster cluster({.node_count = 1});
  AdminClient admin(cluster.get_config(), {});
  ASSERT_TRUE(admin.execute_call({NodeId{1}, "prepare_snapshots", {{"label", "test"}}}).is_ok());

  EXPECT_THAT(
      admin.execute_call({NodeId{1}, "plan_cut", {{"label", "test"}, {"epoch", UINT64_MAX}}})
          .get_status()
          .message,
      testing::HasSubstr("exceeds the present limit"));
}

void remove_decisions(std::string& bytes) {
  std::string kept_bytes;
  std::string_view frames = bytes;
  while (const std::optional<std::string_view> payload = take_frame(frames)) {
    if (ClientRequest request; get_frame_type<MessageType>(*payload) != request.type ||
                               !decode_frame(*payload, request) ||
                               (request.kind != RequestKind::CommitTransaction &&
                                request.kind != RequestKind::AbortTransaction)) {
      kept_bytes.append(payload->data() - frame_header_bytes, frame_header_bytes + payload->size());
    }
  }
  bytes = kept_bytes.append(frames);
}

TEST(BackupTest, AddsAmountsOfPreparedAdditionsWhoseTransactionsHaveCommitted) {
  const TestCluster source(
      {.node_count = 1, .shard_count = 2, .adjust_config = [](ClusterConfig& config) {
         config.settings.lock_timeout = 60s;
       }});
  ClusterConfig config = source.get_config();
  const DelayingProxy proxy(config.nodes.front().address, 0ms, remove_decisions);
  config.nodes.front().address = proxy.get_address();
  const std::string config_path = source.get_directory() / "proxy.toml";
  ASSERT_TRUE(write_config(config_path, config).is_ok());
  const ShardId bank_shard = get_key_shard("bank", 2);
  std::string payer = "payer";
  while (get_key_shard(payer, 2) == bank_shard) {
    payer += '0';
  }
  Client client = std::move(*Client::open_cluster(config_path, {.default_timeout = 20s}));
  Session session = client.open_session();
  const auto make_payment = [&](std::string_view field, std::int64_t amount) {
    return Request().add_to_field(payer, "coins", -amount).add_to_field("bank", field, amount);
  };
  execute_request(session, Request().set_integer("bank", "coins", 100));
  execute_request(session, make_payment("coins", 1));
  execute_request(session, make_payment("coins", 20).set_decider(payer));
  execute_request(session, make_payment("bonds", 300).set_idempotency_key("{bank}:order"));
  ASSERT_EQ(session
                .execute_request(Request()
                                     .require_exists(payer, "absent")
                                     .add_operations(make_payment("coins", 4000))
                                     .set_decider(payer))
                .status.code,
            ErrorCode::ConditionFailed);
  execute_request(session, Request().add_to_field("bank", "coins", 50000));

  const std::string path = source.get_directory() / "backup";
  ASSERT_THAT(source.run_command({"backup", path}), succeeds_with("Saved 3 records"));

  AdminClient admin(source.get_config(), {});
  ClusterSnapshot snapshot(admin);
  ASSERT_EQ(snapshot.mark_shards({bank_shard}).message, "");
  ASSERT_EQ(snapshot.read_transactions(bank_shard)->prepared_parts.size(), 4);
  const TestCluster target({.node_count = 1, .shard_count = 3});
  ASSERT_THAT(target.run_command({"restore", path, "--source-cluster", config.name}),
              succeeds_with("Restored"));
  Client target_client = target.open_client();
  Session target_session = target_client.open_session();
  EXPECT_TRUE(
      target_session.execute_request(make_payment("bonds", 300).set_idempotency_key("{bank}:order"))
          .is_repeat);
  const std::vector<OperationResult> results = execute_request(
      target_session,
      Request().get_field("bank", "coins").get_field("bank", "bonds").get_field(payer, "coins"));
  EXPECT_EQ(results.at(0).value, "50121");
  EXPECT_EQ(results.at(1).value, "300");
  EXPECT_EQ(results.at(2).value, "-321");
}

TEST(BackupTest, RestoresEveryKindOfFieldWithOneNodeDown) {
  TestCluster source;
  const std::string binary_key("k\0\xFF\n", 4);
  Client source_client = source.open_client();
  Session writer = source_client.open_session();
  execute_request(writer, Request().set_field(binary_key, "empty", "").set_expiry(binary_key, 1h));
  execute_request(writer, Request().set_field("large", "value", std::string(max_value_bytes, 'v')));
  execute_request(writer, Request().set_field("deleted", "value", "1").delete_record("deleted"));
  for (int batch = 0; batch < 3; ++batch) {
    Request request;
    for (int index = 0; index < 2000; ++index) {
      request.append_element("list", "ring", fmt::format("{:200}{}", batch, index), 5000);
    }
    execute_request(writer, request);
  }
  source.stop_node(NodeId{2});
  const std::string path = source.get_directory() / "backup";
  ASSERT_THAT(source.run_command({"backup", path}), succeeds_with("Saved 3 records"));
  EXPECT_THAT(run_tandemkv({"verify-backup", path}), succeeds_with("Verified 3 records"));

  const TestCluster target({.node_count = 1});
  ASSERT_THAT(target.run_command({"restore", path}), succeeds_with("Restored 3 records"));
  EXPECT_THAT(target.run_command({"restore", path}), fails_with("the cluster is not empty"));
  Client target_client = target.open_client();
  Session reader = target_client.open_session();
  for (const Request& request :
       {Request().get_record(binary_key).get_expiry(binary_key), Request().get_record("large"),
        Request().get_record("deleted"),
        Request().append_element("list", "ring", "last", 5000).get_record("list")}) {
    EXPECT_TRUE(execute_request(reader, request) == execute_request(writer, request));
  }

  EXPECT_EQ(target.run_command({"scan", "k"}).output, "k\\x00\\xff\\n\n");
  EXPECT_EQ(target.run_command({"scan", "li"}).output, "list\n");
  EXPECT_THAT(target.run_command({"scan", "l", "--limit", "1"}).output,
              testing::AnyOf("list\n", "large\n"));
}

TEST(BackupTest, OverwritesARecordWithMoreCellsThanOneRequestMayDeleteAndReuse) {
  const TestCluster cluster({.node_count = 1});
  Client client = cluster.open_client();
  Session session = client.open_session();
  // It precedes the large record in the same request.
  const std::string small_key = "a{large}";
  execute_request(session,
                  Request().set_field("large", "saved", "1").set_field(small_key, "f", "1"));
  const Request read = Request(Consistency::Strong).get_record("large");
  const auto expected = execute_request(session, read);
  const std::string path = cluster.get_directory() / "backup";
  ASSERT_THAT(cluster.run_command({"backup", path}), succeeds_with("Saved 2 records"));
  for (int batch = 0; batch < 70; ++batch) {
    Request request(Consistency::Strong);
    for (int index = 0; index < 2000; ++index) {
      request.set_field("large", fmt::format("{}:{}", batch, index), "1");
    }
    execute_request(session, request);
  }
  Client subscriber = cluster.open_client({.use_io_thread = false});
  std::vector<Notification> notifications;
  const Subscription subscription = subscriber.subscribe_key(
      small_key, [&](const Notification& notification) { notifications.push_back(notification); });
  const auto wait_for_notifications = [&](std::size_t count) {
    while (notifications.size() < count) {
      subscriber.poll_events(100ms);
    }
  };
  wait_for_notifications(1);
  ASSERT_THAT(cluster.run_command({"restore", path, "--overwrite"}), succeeds_with("Restored"));
  wait_for_notifications(2);
  EXPECT_TRUE(execute_request(session, read) == expected);
  ASSERT_EQ(notifications[1].kind, NotificationKind::Changed);
  EXPECT_EQ(notifications[1].changes.back().kind, ChangeKind::Set)
      << "the small record was absent between two writes";
}

TEST(BackupTest, LoaderKeepsARecordWhoseReplacementIsRefused) {
  const TestCluster cluster({.node_count = 1});
  Client client = cluster.open_client({.use_io_thread = false});
  Session session = client.open_session();
  execute_request(session, Request().set_field("key", "coins", "5"));
  const Request replacement =
      Request().delete_record("key").set_field("key", "a", "1").push_back("key", "a", "1");
  RecordLoader loader(client);
  for (const Operation& operation : replacement.get_operations()) {
    ASSERT_EQ(loader.add_operation(operation).message, "");
  }
  EXPECT_THAT(loader.finish_records().message, testing::HasSubstr("is not a list"));
  EXPECT_EQ(execute_request(session, Request().get_field("key", "coins")).at(0).value, "5");
}

TEST(BackupTest, WaitsForAFollowerIfTheOnlyHolderOfASnapshotFails) {
  // With long ticks, followers apply the marker well after the leader.
  TestCluster cluster({.shard_count = 1, .adjust_config = [](ClusterConfig& config) {
                         config.settings.tick_interval = 200ms;
                         config.settings.heartbeat_interval = 200ms;
                         config.settings.failure_timeout = 1s;
                       }});
  AdminClient admin(cluster.get_config(), {});
  ClusterSnapshot snapshot(admin);
  ASSERT_EQ(snapshot.mark_shards({ShardId{0}}).message, "");
  cluster.kill_node(snapshot.get_shards().at(ShardId{0}).leader);
  EXPECT_EQ(snapshot.read_transactions(ShardId{0}).get_status().message, "");
}

TEST(BackupTest, FailsIfAByteChangesOnItsWayFromTheNode) {
  const TestCluster cluster({.node_count = 1});
  ASSERT_THAT(cluster.run_command({"set", "player", "save", std::string(4000, 'v')}),
              succeeds_with(""));
  ClusterConfig config = cluster.get_config();
  const DelayingProxy proxy(config.nodes.front().address, 0ms, [](std::string& bytes) {
    if (const std::size_t offset = bytes.find(std::string(100, 'v')); offset != std::string::npos) {
      bytes[offset + 50] = 'w';
    }
  });
  config.nodes.front().address = proxy.get_address();
  const std::string config_path = cluster.get_directory() / "proxy.toml";
  ASSERT_TRUE(write_config(config_path, config).is_ok());

  const std::string path = cluster.get_directory() / "backup";
  EXPECT_THAT(run_tandemkv({"backup", path, "--config", config_path}),
              fails_with("differs from what its replicas have hashed"));
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST(BackupTest, RepeatsAnUnauthorizedReadOnce) {
  const TestCluster cluster({.node_count = 1});
  const std::string value(100, 'v');
  ASSERT_THAT(cluster.run_command({"set", "player", "save", value}), succeeds_with(""));
  ClusterConfig config = cluster.get_config();
  std::atomic<int> remaining_refusal_count = 0;
  const DelayingProxy proxy(config.nodes.front().address, 0ms, [&](std::string& bytes) {
    if (bytes.find(value) != std::string::npos && remaining_refusal_count > 0) {
      --remaining_refusal_count;
      ByteBuffer frame;
      append_frame(frame, Refusal{ErrorCode::Unauthorized, "the certificate is replaced"});
      bytes = frame.get_view();
    }
  });
  config.nodes.front().address = proxy.get_address();
  const std::string config_path = cluster.get_directory() / "proxy.toml";
  ASSERT_TRUE(write_config(config_path, config).is_ok());
  const std::string path = cluster.get_directory() / "backup";

  remaining_refusal_count = 3;
  EXPECT_THAT(run_tandemkv({"backup", path, "--config", config_path}),
              fails_with("the certificate is replaced"));
  EXPECT_EQ(remaining_refusal_count, 1);
  remaining_refusal_count = 1;
  EXPECT_THAT(run_tandemkv({"backup", path, "--config", config_path}), succeeds_with(""));
  EXPECT_EQ(remaining_refusal_count, 0);
  EXPECT_THAT(run_tandemkv({"export", "--backup", path}), succeeds_with(value));
}

TEST(BackupTest, LoaderKeepsAnIdempotencyKeyThatIsInUse) {
  const TestCluster cluster({.node_count = 1, .shard_count = 1});
  Client client = cluster.open_client({.use_io_thread = false});
  Session session = client.open_session();
  Request reward;
  reward.increment_field("player", "coins", 100).set_idempotency_key("reward");
  execute_request(session, reward);
  const std::string key = "idempotency:v2:reward";
  for (const Request& record :
       {Request().delete_record(key), Request().delete_record(key).set_field(key, "other", ""),
        Request()
            .delete_record(key)
            .set_field(key, "other", "")
            .add_operation(
                {.kind = OperationKind::ExpireAt, .key = key, .integer = INT64_MAX / 2})}) {
    RecordLoader loader(client);
    for (const Operation& operation : record.get_operations()) {
      EXPECT_EQ(loader.add_operation(operation).message, "");
    }
    EXPECT_EQ(loader.finish_records().message, "");
    EXPECT_EQ(execute_request(session, reward).at(0).get_integer(), 100);
  }
}

TEST(BackupTest, LoaderReplacesNoRecordByOneThatHadExpiredAtTheCut) {
  constexpr std::int64_t cut_time_ms = 1'000'000'000'000;
  const TestCluster cluster({.node_count = 1, .shard_count = 1});
  Client client = cluster.open_client({.use_io_thread = false});
  Session session = client.open_session();
  execute_request(session, Request().set_field("old", "a", "new").set_field("later", "a", "new"));
  RecordLoader loader(client, /*is_version_1_backup=*/false, cut_time_ms);
  for (const auto& [key, deadline_ms] :
       {std::pair("old", cut_time_ms), {"later", cut_time_ms + 1}, {"absent", cut_time_ms}}) {
    std::ignore = loader.add_operation({OperationKind::DeleteRecord, key});
    std::ignore = loader.add_operation({OperationKind::Set, key, "a", "saved"});
    std::ignore = loader.add_operation({OperationKind::ExpireAt, key, {}, {}, deadline_ms});
  }
  EXPECT_EQ(loader.finish_records().message, "");
  const std::vector<OperationResult> results = execute_request(
      session, Request().get_field("old", "a").get_field("later", "a").get_field("absent", "a"));
  EXPECT_EQ(results.at(0).value, "new");
  EXPECT_EQ(results.at(1).value, std::nullopt);
  EXPECT_EQ(results.at(2).value, std::nullopt);
}

TEST(BackupTest, OverwriteKeepsARecordWhoseLargePredecessorHadExpiredAtTheCut) {
  constexpr std::int64_t cut_time_ms = 1'000'000'000'000;
  const TestCluster cluster({.node_count = 1, .shard_count = 1});
  const std::string path = cluster.get_directory() / "backup";
  BackupWriter writer(path);
  ASSERT_TRUE(writer.create_file().is_ok());
  ASSERT_TRUE(writer.write_header({}).is_ok());
  const std::unique_ptr<RecordSink> sink = writer.make_sink(ShardId{0});
  Request later_writes;
  for (const std::string key : {"expired", "incomplete", "unexpired"}) {
    ASSERT_TRUE(sink->add_operation({OperationKind::DeleteRecord, key}).is_ok());
    for (std::size_t index = 0; index < max_operation_count; ++index) {
      ASSERT_TRUE(sink->add_operation({OperationKind::Set, key, std::to_string(index)}).is_ok());
    }
    const std::int64_t deadline_ms = key == "unexpired" ? cut_time_ms + 1 : cut_time_ms;
    ASSERT_TRUE(sink->add_operation({OperationKind::ExpireAt, key, {}, {}, deadline_ms}).is_ok());
    later_writes.set_field(key, key == "incomplete" ? "tandemkv:loading:1" : "a", "new");
  }
  ASSERT_TRUE(sink->finish_records().is_ok());
  ASSERT_TRUE(writer.finish_file({.shard_count = 1, .summary = {"source", cut_time_ms}}).is_ok());
  Client client = cluster.open_client();
  Session session = client.open_session();
  execute_request(session, later_writes);

  EXPECT_THAT(cluster.run_command({"restore", path, "--overwrite", "--source-cluster=source"}),
              succeeds_with("Restored"));
  EXPECT_EQ(cluster.run_command({"export"}).output, R"({"key":"expired","fields":{"a":"new"}})"
                                                    "\n");
}

TEST(BackupTest, RefusesToRestoreFromAPipe) {
  const TestCluster cluster({.node_count = 1});
  const std::string path = cluster.get_directory() / "pipe";
  ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
  EXPECT_THAT(cluster.run_command({"restore", path}), fails_with("is not a regular file"));
}

// No request follows the replacement, so the old cells still await their removal.
TEST(BackupTest, HoldsNewFieldsOfReplacedLargeRecordAndElementsOfResizedList) {
  const TestCluster cluster({.node_count = 1, .shard_count = 1});
  Client client = cluster.open_client();
  Session session = client.open_session();
  for (const char* prefix : {"a", "b"}) {
    Request request;
    for (std::size_t index = 0; index < max_operation_count; ++index) {
      request.set_field("key", prefix + std::to_string(index), "old");
    }
    execute_request(session, request);
  }
  Request replacement = Request().delete_record("key");
  for (int index = 0; index < 5; ++index) {
    replacement.append_element("key", "list", std::to_string(index), index < 4 ? 3 : 10);
  }
  execute_request(session, replacement);

  EXPECT_EQ(cluster.run_command({"scan"}).output, "key\n");
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "backup";
  ASSERT_THAT(cluster.run_command({"backup", path}), succeeds_with(""));
  const TestCluster target({.node_count = 1, .shard_count = 1});
  ASSERT_THAT(target.run_command({"restore", path}), succeeds_with(""));
  Client target_client = target.open_client();
  Session target_session = target_client.open_session();
  EXPECT_EQ(execute_request(target_session, Request().get_record("key")).at(0).fields,
            (std::vector<Field>{{"list", true, "", {"1", "2", "3", "4"}}}));
}

TEST(BackupTest, KeepsTheSequenceNumbersOfAListWithElementsInSlots) {
  const TestCluster cluster({.node_count = 1, .shard_count = 1});
  Client client = cluster.open_client();
  Session session = client.open_session();
  Request request;
  for (const char* element : {"0", "1", "2", "3"}) {
    request.append_element("key", "list", element, 3);
  }
  execute_request(session, request);
  execute_request(session, Request()
                               .push_front("key", "list", "front")
                               .push_back("key", "list", "back")
                               .remove_elements("key", "list", "2"));
  const Request read = Request().get_range("key", "list", Range());
  const auto expected = execute_request(session, read);
  ASSERT_EQ(expected.at(0).items.size(), 4);
  const std::string path = cluster.get_directory() / "backup";
  ASSERT_THAT(cluster.run_command({"backup", path}), succeeds_with(""));
  execute_request(session, Request().delete_record("key"));
  ASSERT_THAT(cluster.run_command({"restore", path}), succeeds_with(""));
  EXPECT_TRUE(execute_request(session, read) == expected);
}

TEST(ScanTest, OmitsExpiredRecords) {
  const TestCluster cluster({.node_count = 1, .shard_count = 1});
  Client client = cluster.open_client();
  Session session = client.open_session();
  execute_request(session, Request()
                               .set_field("expired", "field", "1")
                               .add_operation({OperationKind::ExpireAfter, "expired"})
                               .set_field("expiring", "field", "1")
                               .set_expiry("expiring", 1h));
  EXPECT_EQ(cluster.run_command({"scan"}).output, "expiring\n");
}

TEST(ScanTest, FailsIfTheKeysCannotBeWritten) {
  const TestCluster cluster({.node_count = 1});
  ASSERT_THAT(cluster.run_command({"set", "key", "field", "1"}), succeeds_with(""));
  const std::string command =
      quote_command({TANDEMKV_PROGRAM_PATH, "scan", "--config", cluster.get_config_path()});
  EXPECT_THAT(run_program({"sh", "-c", command + " >/dev/full"}), fails_with("standard output"));
}

}  // namespace
}  // namespace tandemkv
