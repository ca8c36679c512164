// B5: replication over links with little bandwidth or a long round trip.

#include "node/heartbeat.h"
#include "shard/messages.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

constexpr std::size_t limited_bytes_per_second = 500'000;  // 4 Mbit/s.

class LinkWindowScenario : public ScenarioTest {
 protected:
  // Returns the node that leads every data shard.
  SimulatedNode& start_with_one_leader(std::uint32_t shard_count) {
    options_.shard_count = shard_count;
    options_.settings.leader_return_delay = 100ms;
    options_.settings.wal_segment_bytes = mebibyte;
    start_cluster();
    SimulatedNode& leader = wait_for_leader();
    for (std::uint32_t shard = 1; shard < shard_count; ++shard) {
      cluster_->set_placement(ShardId{shard}, cluster_->get_map().placement[0]);
    }
    for (SimulatedNode& node : cluster_->get_nodes()) {
      node.set_cluster_map(cluster_->get_map());
    }
    run_for(1s);
    client_ = open_session().client;
    return leader;
  }

  void submit_writes(ShardId shard, int count, std::size_t value_bytes) {
    const TestSession session{client_, client_->open_unrecorded_session()};
    for (; count > 0; --count) {
      client_->submit_request(
          session.id, make_set(Causal, "save", std::string(value_bytes, 'v'), shard),
          [this](const Reply& reply) { failure_count_ += reply.is_ok() ? 0 : 1; });
    }
  }

  static LogIndex get_pending_count(const SimulatedNode& leader, ShardId shard = first_shard) {
    const RaftState& state = leader.get_raft_state(shard);
    return state.get_log().get_last_index() - state.get_commit_index();
  }

  std::uint64_t count_elections() {
    std::uint64_t count = 0;
    for (const SimulatedNode& node : cluster_->get_nodes()) {
      count += node.get_counters().elections;
    }
    return count;
  }

  // From now on, max_heartbeat_delay_ covers the heartbeats of sender.
  void observe_heartbeats(const SimulatedNode& sender) {
    count_messages<Heartbeat>([this, &sender](const Envelope& envelope, const Heartbeat& message) {
      if (envelope.source == &sender.get_host()) {
        max_heartbeat_delay_ =
            std::max(max_heartbeat_delay_,
                     sender.get_node().get_time() - Instant(Duration(message.send_time_us)));
      }
      return false;
    });
  }

  SimulatedClient* client_ = nullptr;
  int failure_count_ = 0;
  Duration max_heartbeat_delay_{};
};

TEST_F(LinkWindowScenario, KeepsBacklogInLogAndServesCausalRequests) {
  const SimulatedNode& leader = start_with_one_leader(1);
  const TestSession reader = open_session();
  const std::uint64_t election_count = count_elections();
  for (int step = -20; step < 180; ++step) {
    if (step == 0) {
      get_network().limit_replication_bandwidth(leader.get_host(), limited_bytes_per_second);
    } else if (step == 30) {  // What was in flight at the start has arrived.
      observe_heartbeats(leader);
    }
    submit_writes(first_shard, 25, 1000);
    ASSERT_TRUE(execute_request(reader, make_get(Causal, "other").set_timeout(5ms)).is_ok());
    ASSERT_TRUE(step < 30 || leader.get_node().get_cluster_clock().get_bounds().is_precise);
    run_for(50ms);
  }

  EXPECT_GT(get_pending_count(leader), 3000);
  EXPECT_LT(max_heartbeat_delay_, 150ms);
  EXPECT_EQ(leader.get_node().get_links().count_limited_links(), 4);
  get_network().restore_routes();
  run_for(300ms);
  EXPECT_EQ(get_pending_count(leader), 0);
  EXPECT_EQ(failure_count_, 0);
  EXPECT_EQ(count_elections(), election_count);
}

TEST_F(LinkWindowScenario, SendsHeartbeatsBetweenFragmentsOfLargeEntry) {
  const SimulatedNode& leader = start_with_one_leader(1);
  const std::uint64_t election_count = count_elections();
  const auto mismatch_count = count_messages<AppendReply>(
      [](const Envelope&, const AppendReply& reply) { return reply.mismatch_index != 0; });
  get_network().limit_replication_bandwidth(leader.get_host(), 2 * limited_bytes_per_second);
  submit_writes(first_shard, 1, 1'000'000);
  run_for(1s);
  observe_heartbeats(leader);
  ASSERT_EQ(get_pending_count(leader), 1);

  // The four copies take 4 s at the full rate.
  wait_until(
      "the entry commits", [&] { return get_pending_count(leader) == 0; }, 3500ms);
  EXPECT_LT(max_heartbeat_delay_, 150ms);
  EXPECT_EQ(*mismatch_count, 0);
  EXPECT_EQ(count_elections(), election_count);
}

TEST_F(LinkWindowScenario, SharesLinkEquallyWhateverBacklogsAndEntrySizes) {
  constexpr ShardId quiet_shard{2};
  options_.replica_count = 3;
  const SimulatedNode& leader = start_with_one_leader(3);
  const TestSession session = open_session(/*use_witnesses=*/false);
  get_network().limit_replication_bandwidth(leader.get_host(), limited_bytes_per_second);
  submit_writes(first_shard, 100, 40'000);
  submit_writes(second_shard, 2000, 1000);
  run_for(1s);
  for (int count = 0; count < 10; ++count) {
    const Request write = make_set(Strong, "owner", std::to_string(count), quiet_shard);
    EXPECT_TRUE(execute_request(session, Request(write).set_timeout(500ms)).is_ok());
    run_for(500ms);
  }

  const auto first_bytes = static_cast<double>(40'000 * (100 - get_pending_count(leader)));
  const auto second_bytes =
      static_cast<double>(1000 * (2000 - get_pending_count(leader, second_shard)));
  EXPECT_GT(second_bytes, 600'000);
  EXPECT_NEAR(first_bytes / second_bytes, 1, 0.25);
}

TEST_F(LinkWindowScenario, RegainsThroughputAfterIncreaseOfLatency) {
  options_.replica_count = 3;
  const SimulatedNode& leader = start_with_one_leader(1);
  for (const SimulatedNode* follower : get_followers()) {
    get_network().delay_route(leader.get_host(), follower->get_host(), 200ms);
  }
  for (int step = 0; step < 80; ++step) {
    submit_writes(first_shard, 10, 5000);
    run_for(100ms);
  }

  EXPECT_LE(get_pending_count(leader), 40);
}

TEST_F(LinkWindowScenario, KeepsThroughputIfEventLoopsDelayReplies) {
  options_.replica_count = 3;
  const SimulatedNode& leader = start_with_one_leader(1);
  const auto followers = get_followers();
  for (int step = 0; step < 100; ++step) {
    for (const bool is_paused : {true, false}) {
      for (SimulatedNode* follower : followers) {
        follower->get_process().set_paused(is_paused);
      }
      run_for(is_paused ? 79ms : 3ms);
    }
    submit_writes(first_shard, 10, 5000);
    ASSERT_LE(get_pending_count(leader), 20) << "step=" << step;
    ASSERT_TRUE(step < 15 || leader.get_node().get_links().count_limited_links() == 0)
        << "step=" << step;
  }
}

TEST_F(LinkWindowScenario, SendsEachChunkOfSnapshotOnce) {
  options_.replica_count = 3;
  options_.spare_node_count = 1;
  const SimulatedNode& leader = start_with_one_leader(1);
  submit_writes(first_shard, 1, 900'000);
  run_for(1s);
  const Term term = leader.get_raft_state(first_shard).get_term();
  get_network().limit_replication_bandwidth(leader.get_host(), limited_bytes_per_second);
  observe_heartbeats(leader);
  replace_node(*get_followers()[0], cluster_->get_nodes().back());

  EXPECT_GT(leader.get_counters().sent_snapshot_bytes, 900'000);
  EXPECT_LT(leader.get_counters().sent_snapshot_bytes, 1'000'000);
  EXPECT_LT(max_heartbeat_delay_, 250ms);
  EXPECT_EQ(leader.get_raft_state(first_shard).get_term(), term);
}

}  // namespace
}  // namespace tandemkv::simulator
