// B3: a backlog is replicated in slices, so that no loop handles all of it at once.

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class BacklogSliceScenario : public ScenarioTest {
 protected:
  static constexpr LogIndex backlog_count = 12'000;

  void start_with_client() {
    start_cluster();
    client_ = open_session().client;
  }

  // The checker would take long for this many writes.
  void submit_writes(LogIndex count) {
    for (LogIndex index = 0; index < count; ++index) {
      client_->submit_request(client_->open_unrecorded_session(),
                              Request(Consistency::Causal).set_field("bulk", "position", "1"),
                              [](const Reply&) {});
    }
  }

  void create_backlog() {
    for (LogIndex count = 0; count < backlog_count; count += 200) {
      submit_writes(200);
      run_for(2ms);
    }
    run_for(100ms);
  }

  // Returns the largest step of node's commit index until it has reached index.
  LogIndex measure_commit_step(SimulatedNode& node, LogIndex index) {
    LogIndex commit_index = node.get_raft_state(first_shard).get_commit_index();
    EXPECT_LE(commit_index + backlog_count, index);
    LogIndex max_step = 0;
    wait_until("the backlog is committed", [&] {
      const LogIndex previous_index =
          std::exchange(commit_index, node.get_raft_state(first_shard).get_commit_index());
      max_step = std::max(max_step, commit_index - previous_index);
      return commit_index >= index;
    });
    return max_step;
  }

  // After duration, a follower with a backlog lags by at most two round trips.
  void expect_catch_up(std::chrono::milliseconds round_trip, LogIndex writes_per_millisecond,
                       std::chrono::milliseconds duration) {
    start_with_client();
    SimulatedNode& leader = wait_for_leader();
    SimulatedNode& follower = *get_followers()[0];
    const FilterId filter = drop_appends(first_shard, {&follower});
    create_backlog();
    get_network().delay_route(leader.get_host(), follower.get_host(), round_trip);
    get_network().remove_filter(filter);
    const LogIndex first_index = get_last_index(follower);
    wait_until("the catch-up has started", [&] { return get_last_index(follower) > first_index; });

    for (auto elapsed_time = 0ms; elapsed_time < duration; ++elapsed_time) {
      submit_writes(writes_per_millisecond);
      run_for(1ms);
    }

    EXPECT_LE(get_last_index(leader) - get_last_index(follower),
              writes_per_millisecond * 2 * round_trip.count());
  }

  static LogIndex get_last_index(SimulatedNode& node) {
    return node.get_raft_state(first_shard).get_log().get_last_index();
  }

  SimulatedClient* client_ = nullptr;
};

TEST_F(BacklogSliceScenario, LeaderCommitsBacklogInSmallSteps) {
  start_with_client();
  SimulatedNode& leader = wait_for_leader();
  leader.get_node().find_replica(first_shard)->get_raft_leader()->throttle_replication(1, 400ms);
  create_backlog();

  EXPECT_LE(measure_commit_step(leader, get_last_index(leader)), 1024);
}

TEST_F(BacklogSliceScenario, FollowerCatchesUpUnderLoadAboveTheRateOfSlices) {
  expect_catch_up(10ms, 300, 500ms);
}

TEST_F(BacklogSliceScenario, DistantFollowerCatchesUpUnderLoad) {
  expect_catch_up(40ms, 150, 900ms);
}

}  // namespace
}  // namespace tandemkv::simulator
