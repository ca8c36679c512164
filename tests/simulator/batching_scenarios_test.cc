#include <random>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class BatchingScenario : public ScenarioTest {
 protected:
  // Submits a write of a new session at random times with a mean of interval, without waiting for
  // replies. Returns the mean time between the WAL writes of node meanwhile.
  Duration measure_write_interval(const TestSession& session, SimulatedNode& node,
                                  Consistency consistency, Duration interval) {
    const GroupCommit& group_commit = node.get_node().get_group_commit();
    const BatchNumber first_batch = group_commit.get_open_batch();
    const Instant start_time = node.get_node().get_time();
    for (std::uint32_t count = 0; count < 2000; ++count) {
      submit_request({session.client, session.client->open_session()},
                     make_set(consistency, std::to_string(random_()), "value",
                              ShardId{count % options_.shard_count}));
      run_for(interval * (1 + random_() % 199) / 100);
    }
    return (node.get_node().get_time() - start_time) /
           static_cast<Duration::rep>(group_commit.get_open_batch() - first_batch);
  }

  std::mt19937 random_{1};
};

// Writes in succession would start half of normal_disk_latency apart on average.
TEST_F(BatchingScenario, SpacesWalWritesUnderConcurrentRequests) {
  start_cluster();
  EXPECT_GT(measure_write_interval(open_session(), wait_for_leader(), Strong, 50us),
            SimulatedNode::normal_disk_latency * 8 / 10);
}

TEST_F(BatchingScenario, SpacesNoWalWritesWithoutPacingInterval) {
  options_.settings.pacing_interval = {};
  start_cluster();
  EXPECT_LT(measure_write_interval(open_session(), wait_for_leader(), Strong, 50us),
            SimulatedNode::normal_disk_latency * 7 / 10);
}

TEST_F(BatchingScenario, PacingIntervalLimitsTheSpacingOfWalWrites) {
  options_.settings.pacing_interval = SimulatedNode::normal_disk_latency * 7 / 10;
  start_cluster();
  const Duration interval = measure_write_interval(open_session(), wait_for_leader(), Strong, 50us);
  EXPECT_GE(interval, options_.settings.pacing_interval);
  EXPECT_LT(interval, options_.settings.pacing_interval * 13 / 10);
}

class CrowdedCoreScenario : public BatchingScenario {
 protected:
  TestSession start_crowded_cluster() {
    options_.settings.batch_window = 5ms;
    start_cluster();
    for (SimulatedNode* node : get_followers()) {
      node->set_core_crowded(true);
    }
    wait_for_leader().set_core_crowded(true);
    run_for(2 * options_.settings.failure_timeout);
    return open_session();
  }

  // In each step of 50 us, a strong write follows causal_count reads. Returns the mean time between
  // the WAL writes of node.
  Duration run_mix(
      const TestSession& session, SimulatedNode& node, int causal_count,
      const std::function<void()>& finish_step = [] {}) {
    constexpr int step_count = 1500;
    const GroupCommit& group_commit = node.get_node().get_group_commit();
    const BatchNumber first_batch = group_commit.get_open_batch();
    for (int step = 0; step < step_count; ++step) {
      for (int count = 0; count < causal_count; ++count) {
        submit_request({session.client, session.client->open_session()},
                       make_get(Causal, "unused"));
      }
      submit_request({session.client, session.client->open_session()},
                     Request(Strong).set_field(std::to_string(random_()), "field", "value"));
      run_for(50us);
      finish_step();
    }
    return Duration(step_count * 50) /
           static_cast<Duration::rep>(group_commit.get_open_batch() - first_batch);
  }
};

TEST_F(CrowdedCoreScenario, SpacesWalWritesOnlyWhileMostRequestsAreCausal) {
  const TestSession session = start_crowded_cluster();
  SimulatedNode& leader = wait_for_leader();
  EXPECT_LT(run_mix(session, leader, 1), 1050us);
  run_mix(session, leader, 8);
  EXPECT_GT(run_mix(session, leader, 8), 1200us);
  leader.set_core_crowded(false);
  run_for(2 * options_.settings.failure_timeout);
  EXPECT_LT(run_mix(session, leader, 8), 1050us);
}

// batch_window leaves only get_max_write_delay() to the WAL.
TEST_F(CrowdedCoreScenario, DelaysNoLogEntryForSpacedWrites) {
  options_.replica_count = 1;
  const TestSession session = start_crowded_cluster();
  SimulatedNode& leader = wait_for_leader();
  run_mix(session, leader, 8);
  GroupCommit& group_commit = leader.get_node().get_group_commit();
  BatchNumber batch = 0;
  int step_count = 0;
  int max_step_count = 0;
  run_mix(session, leader, 8, [&] {
    if (batch != group_commit.get_open_batch()) {
      batch = group_commit.get_open_batch();
      group_commit.append_record(WalCheckpoint{});
      step_count = 0;
    }
    max_step_count = std::max(max_step_count, ++step_count);
  });
  EXPECT_LE(max_step_count * 50us, group_commit.get_max_write_delay() + 200us);
}

TEST_F(BatchingScenario, StartsTheWalWriteOfALoneRequestAtOnce) {
  options_.replica_count = 1;
  start_cluster();
  const TestSession session = open_session();
  const Node& node = wait_for_leader().get_node();
  int delay_count = 0;
  for (int count = 0; count < 200; ++count) {
    ASSERT_TRUE(execute_request(session, make_set(Strong, std::to_string(count), "value")).is_ok());
    const GroupCommit& group_commit = node.get_group_commit();
    delay_count +=
        count >= 20 && !group_commit.is_writing() && group_commit.get_ready_time() > node.get_time()
            ? 1
            : 0;
  }
  EXPECT_EQ(delay_count, 0);
}

TEST_F(BatchingScenario, OneWalWritePerWindowServesTheEntriesOfAllLeaders) {
  options_.shard_count = 10;
  options_.settings.batch_window = 5ms;
  start_cluster();
  EXPECT_GT(measure_write_interval(open_session(), wait_for_leader(), Causal, 200us), 3500us);
}

TEST_F(BatchingScenario, EveryReplicaStartsToWriteACausalWriteWithinTheWindow) {
  options_.settings.batch_window = 20ms;
  start_cluster();
  const TestSession session = open_session();
  const Node& follower = get_followers().front()->get_node();
  for (int count = 0; count < 50; ++count) {
    run_for(Duration(40'000 + random_() % 20'000));
    ASSERT_TRUE(execute_request(session, make_set(Causal, "field", "value")).is_ok());
    const LogIndex index = wait_for_leader()
                               .get_node()
                               .find_replica(first_shard)
                               ->get_raft_state()
                               .get_log()
                               .get_last_index();
    run_for(options_.settings.batch_window + NetworkConditions().max_latency);
    ASSERT_EQ(follower.find_replica(first_shard)->get_raft_state().get_log().get_last_index(),
              index);
    ASSERT_EQ(follower.get_group_commit().get_open_bytes(), 0) << "count=" << count;
  }
}

TEST_F(BatchingScenario, UrgentFlushReachesFollowersWhileWalWriteOfLeaderHangs) {
  start_cluster();
  const TestSession session = open_session();
  SimulatedNode& leader = wait_for_leader();
  const GroupCommit& group_commit = leader.get_node().get_group_commit();
  leader.get_storage().set_extra_latency(DiskOperation::WalWrite, 400ms);
  // Without these replies, the write commits only after another flush, which no entry schedules.
  filter_messages<StreamReply>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  ASSERT_TRUE(execute_request(session, make_set(Causal, "field", "value")).is_ok());
  run_for(3 * options_.settings.batch_window);
  ASSERT_TRUE(group_commit.is_writing());
  const BatchNumber hung_batch = group_commit.get_open_batch() - 1;

  const PendingReply read = submit_request(session, make_get(Strong, "field"));
  run_for(options_.settings.batch_window + 4 * NetworkConditions().max_latency +
          2 * SimulatedNode::normal_disk_latency);
  ASSERT_TRUE(read->has_value());
  EXPECT_EQ(wait_for_reply(read).results.at(0).value, "value");
  EXPECT_FALSE(group_commit.is_durable(hung_batch));
}

// The window is far longer than a commit, so only S8 completes a write before its end.
class StalledWalScenario : public BatchingScenario {
 protected:
  StalledWalScenario() { options_.settings.batch_window = 20ms; }

  void start_session() {
    start_cluster();
    session_ = open_session();
    write_value("field", "value");
  }
  // Returns at the start of a batch window, which the flush of a causal write reveals.
  void wait_for_window_start() {
    const auto append_count = count_messages<Append>([](const Envelope&, const Append& append) {
      return append.shard == first_shard && !append.run.entries.empty();
    });
    ASSERT_TRUE(execute_request(open_session(), make_set(Causal, "window", "value")).is_ok());
    wait_until("the window ends", [&] { return *append_count > 0; });
  }
  std::shared_ptr<const int> count_awaited_appends() {
    return count_messages<Append>([](const Envelope&, const Append& append) {
      return append.shard == first_shard && append.is_awaited;
    });
  }
  void expect_early_commit(std::string_view field) {
    // A follower answers any other Append at once only if its link is idle.
    const auto awaited_count = count_awaited_appends();
    const PendingReply write = submit_request(session_, make_set(Strong, field, "value"));
    run_for(1ms + 6 * NetworkConditions().max_latency + 4 * SimulatedNode::normal_disk_latency);
    ASSERT_TRUE(write->has_value());
    EXPECT_TRUE(wait_for_reply(write).is_ok());
    EXPECT_FALSE(wait_for_reply(write).used_fast_path);
    EXPECT_GT(*awaited_count, 0);
  }

  TestSession session_;
};

TEST_F(StalledWalScenario, FollowersCommitFastWritesOfLeaderWhoseWalStalls) {
  start_session();
  wait_for_window_start();
  run_for(3ms);  // The WAL writes of that flush end.
  wait_for_leader().get_storage().set_extra_latency(DiskOperation::WalWrite, 50ms);

  expect_early_commit("starts_the_stall");
  expect_early_commit("arrives_in_the_stall");
}

TEST_F(StalledWalScenario, CommitsEarlyIfWitnessStallsWhileAnotherIsDown) {
  start_session();
  const auto followers = get_followers();
  followers[0]->stop_process(Failure::ProcessCrash);
  run_for(1s);
  followers[1]->get_storage().set_extra_latency(DiskOperation::WalWrite, 50ms);
  wait_for_window_start();
  run_for(3ms);
  ASSERT_TRUE(followers[1]->get_node().get_group_commit().is_stalled());

  expect_early_commit("owner");
}

TEST_F(StalledWalScenario, StaysOnFastPathIfOneWitnessStalls) {
  start_session();
  SimulatedNode& witness = *get_followers()[0];
  witness.get_storage().set_extra_latency(DiskOperation::WalWrite, 50ms);
  wait_for_window_start();
  run_for(3ms);
  ASSERT_TRUE(witness.get_node().get_group_commit().is_stalled());
  const auto flush_count =
      count_messages<ClientRequest>([&](const Envelope& envelope, const ClientRequest& request) {
        return envelope.source == &session_.get_host() && request.kind == RequestKind::Flush;
      });

  EXPECT_TRUE(execute_request(session_, make_set(Strong, "owner", "value")).used_fast_path);
  run_for(1ms);
  EXPECT_EQ(*flush_count, 0);
}

TEST_F(StalledWalScenario, StaysOnFastPathIfAllDisksAreAlwaysSlow) {
  start_session();
  std::vector<SimulatedNode*> nodes = get_followers();
  nodes.push_back(&wait_for_leader());
  for (SimulatedNode* node : nodes) {
    node->get_storage().set_extra_latency(DiskOperation::WalWrite, 3ms);
  }
  for (int count = 0; count < 200; ++count) {  // The median follows.
    write_value("field", "value");
  }
  wait_for_window_start();
  run_for(8ms);
  const auto awaited_count = count_awaited_appends();

  EXPECT_TRUE(execute_request(session_, make_set(Strong, "owner", "value")).used_fast_path);
  EXPECT_EQ(*awaited_count, 0);
}

TEST_F(BatchingScenario, RequestDoesNotWaitForTheLateRepliesToAnEarlierFlush) {
  options_.settings.batch_window = 20ms;
  start_cluster();
  const TestSession session = open_session();
  const auto unawaited_count = count_messages<Append>([](const Envelope&, const Append& append) {
    return !append.is_awaited && append.needs_reply;
  });
  ASSERT_TRUE(execute_request(session, make_set(Causal, "field", "value")).is_ok());
  // The simulated network sends at once, so this stands for replies that wait for a packet.
  filter_messages<StreamReply>(FilterAction::Drop,
                               [](const Envelope&, const auto&) { return true; });
  wait_until("the window has ended", [&] { return *unawaited_count == 4; });
  const PendingReply read = submit_request(session, make_get(Strong, "field"));
  run_for(5ms);
  EXPECT_TRUE(read->has_value());
}

TEST_F(BatchingScenario, ConfirmsTheAppendsOfSeveralShardsInOneReply) {
  options_.shard_count = 20;
  start_cluster();
  const TestSession session = open_session();
  const auto joint_reply_count = count_messages<StreamReply>(
      [](const Envelope&, const StreamReply& reply) { return reply.count > 1; });
  for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
    submit_request({session.client, session.client->open_session()},
                   make_set(Consistency::Causal, "field", "value", ShardId{shard}));
  }
  run_for(100ms);
  EXPECT_GT(*joint_reply_count, 0);
}

}  // namespace
}  // namespace tandemkv::simulator
