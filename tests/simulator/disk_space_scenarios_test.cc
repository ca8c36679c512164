#include <gmock/gmock.h>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using testing::HasSubstr;

constexpr DiskBudget full_disk{.free_bytes = 100 * mebibyte, .own_bytes = 900 * mebibyte};
constexpr DiskBudget low_disk{.free_bytes = 150 * mebibyte, .own_bytes = 850 * mebibyte};
constexpr DiskBudget occupied_disk{.free_bytes = mebibyte, .other_bytes = 999 * mebibyte};

class DiskSpaceScenario : public ScenarioTest {
 protected:
  void SetUp() override {
    options_.replica_count = 3;
    options_.shard_count = 2;
    start_cluster();
    session_ = open_session();
    write_value("owner", "first");
  }

  void set_disk(SimulatedNode& node, const DiskBudget& budget) {
    node.set_disk_budget(budget);
    run_for(1s);
  }
  std::string get_error(const Request& request) {
    return execute_request(session_, request).status.message;
  }

  TestSession session_;
};

TEST_F(DiskSpaceScenario, RefusesOnlyAdditionsWhileDisksOfMajorityAreFull) {
  SimulatedNode& follower = *get_followers().front();
  const Term term = follower.get_raft_state(first_shard).get_term();
  for (SimulatedNode* node : get_followers()) {
    set_disk(*node, full_disk);
  }

  EXPECT_THAT(get_error(make_set(Causal, "owner", "second")), HasSubstr("disk_full"));
  EXPECT_THAT(get_error(make_set(Strong, "owner", "second")), HasSubstr("disk_full"));
  EXPECT_THAT(get_error(Request(Strong).delete_record(get_key()).set_field(get_key(second_shard),
                                                                           "owner", "second")),
              HasSubstr("disk_full"));
  EXPECT_EQ(get_error(make_get(Causal, "owner")), "");
  EXPECT_EQ(
      get_error(
          Request(Strong).require_equal(get_key(), "owner", "first").set_expiry(get_key(), 1h)),
      "");
  EXPECT_EQ(get_error(Request(Strong).delete_record(get_key()).set_idempotency_key("deletion")),
            "");
  EXPECT_EQ(follower.get_raft_state(first_shard).get_term(), term);

  set_disk(follower, low_disk);
  EXPECT_EQ(get_error(make_claim("third")), "");
}

TEST_F(DiskSpaceScenario, ContinuesWithoutFollowerWhoseDiskIsFull) {
  SimulatedNode& node = *get_followers().front();
  set_disk(node, full_disk);
  set_disk(*get_followers().back(), low_disk);
  const LogIndex last_index = node.get_raft_state(first_shard).get_log().get_last_index();

  EXPECT_EQ(get_error(make_set(Causal, "owner", "second")), "");
  EXPECT_EQ(get_error(make_set(Strong, "owner", "third")), "");
  run_for(5s);
  EXPECT_EQ(node.get_raft_state(first_shard).get_log().get_last_index(), last_index);
}

TEST_F(DiskSpaceScenario, SendsNoMissedAdditionsToFullDiskThatQuorumDoesNotNeed) {
  const auto followers = get_followers();
  set_disk(*followers[0], {.free_bytes = 8 * mebibyte, .own_bytes = 100 * mebibyte});
  const LogIndex last_index = followers[0]->get_raft_state(first_shard).get_log().get_last_index();
  for (char letter = 'a'; letter < 'k'; ++letter) {
    ASSERT_EQ(get_error(make_set(Strong, "owner", std::string(500 * kibibyte, letter))), "");
  }
  set_disk(*followers[1], full_disk);

  EXPECT_EQ(get_error(Request(Strong).delete_record(get_key())), "");
  EXPECT_EQ(followers[0]->get_raft_state(first_shard).get_log().get_last_index(), last_index);
}

TEST_F(DiskSpaceScenario, ContinuesWithoutLeaderWhoseDiskOtherFilesFill) {
  SimulatedNode& node = wait_for_leader();
  set_disk(node, occupied_disk);
  EXPECT_FALSE(node.is_leader(first_shard));
  const LogIndex last_index = node.get_raft_state(first_shard).get_log().get_last_index();

  EXPECT_EQ(get_error(make_set(Strong, "owner", "second")), "");
  run_for(1s);
  EXPECT_EQ(node.get_raft_state(first_shard).get_log().get_last_index(), last_index);
}

TEST_F(DiskSpaceScenario, RefusesNothingJustAfterOtherFilesAreRemoved) {
  set_disk(*get_followers().front(), {.free_bytes = 1000 * mebibyte, .is_exhausted = true});
  EXPECT_EQ(get_error(make_set(Causal, "owner", "second")), "");
}

TEST_F(DiskSpaceScenario, CommitsDeletionsWithOccupiedDiskAfterAnotherFailure) {
  const auto followers = get_followers();
  set_disk(*followers[0], occupied_disk);
  EXPECT_EQ(get_error(make_set(Strong, "owner", "second")), "");
  EXPECT_TRUE(followers[0]->get_replica(first_shard).get_witness().get_records().is_empty());
  followers[1]->stop_process(Failure::ProcessCrash);
  run_for(1s);

  EXPECT_THAT(get_error(make_set(Strong, "owner", "third")), HasSubstr("disk_full"));
  EXPECT_EQ(get_error(Request(Strong).delete_record(get_key())), "");
}

TEST_F(DiskSpaceScenario, IdempotencyKeysLeaveSpaceForDeletions) {
  write_value("save", std::string(10 * kibibyte, 'x'));
  const auto make_deletion = [&](std::string_view idempotency_key, std::string_view read_field) {
    return Request(Strong)
        .delete_field(get_key(), "lock")
        .get_field(get_key(), read_field)
        .set_idempotency_key(idempotency_key);
  };
  ASSERT_EQ(get_error(make_deletion("repeated", "save")), "");
  for (SimulatedNode& node : cluster_->get_nodes()) {
    set_disk(node, full_disk);
  }
  EXPECT_EQ(get_error(make_deletion("small", "owner")), "");
  EXPECT_EQ(get_error(make_deletion("repeated", "save")), "");
  for (const char* idempotency_key : {"a", "b", "c", "d"}) {  // On either shard.
    EXPECT_THAT(get_error(make_deletion(idempotency_key, "save")), HasSubstr("disk_full"));
  }

  for (SimulatedNode& node : cluster_->get_nodes()) {
    set_disk(node, {.free_bytes = 50 * mebibyte, .own_bytes = 950 * mebibyte});
  }
  EXPECT_THAT(get_error(make_deletion("last", "owner")), HasSubstr("disk_full"));
  EXPECT_EQ(get_error(Request(Strong).delete_record(get_key())), "");
}

TEST_F(DiskSpaceScenario, IdempotencyKeysLeaveSpaceOnDisksOfMajority) {
  const auto get_deletion_error = [&](std::string_view idempotency_key) {
    return get_error(
        Request(Strong).delete_field(get_key(), "lock").set_idempotency_key(idempotency_key));
  };
  constexpr DiskBudget critical_disk{.free_bytes = 50 * mebibyte, .own_bytes = 950 * mebibyte};
  const std::vector<SimulatedNode*> followers = get_followers();
  set_disk(*followers[0], critical_disk);
  set_disk(*followers[1], critical_disk);
  ASSERT_FALSE(followers[0]->is_leader(first_shard) || followers[1]->is_leader(first_shard));
  for (const char* idempotency_key : {"a", "b", "c", "d"}) {  // On either shard.
    EXPECT_THAT(get_deletion_error(idempotency_key), HasSubstr("disk_full"));
  }
  EXPECT_EQ(get_error(Request(Strong).delete_record(get_key())), "");

  set_disk(*followers[1], full_disk);
  EXPECT_EQ(get_deletion_error("e"), "");
}

TEST_F(DiskSpaceScenario, FitsCheckpointsAndBacklogToSmallDiskOfFollower) {
  SimulatedNode& follower = *get_followers().front();
  set_disk(follower, {.free_bytes = 28 * mebibyte});  // It allows 4/3 MiB of each.
  const std::string value(100 * kibibyte, 'x');
  const std::uint64_t checkpoint_count = follower.get_counters().checkpoints;
  for (int count = 0; count < 25; ++count) {
    write_value("owner", value + std::to_string(count));
  }
  run_for(100ms);
  EXPECT_GT(follower.get_counters().checkpoints, checkpoint_count);

  drop_appends();
  for (int count = 0; count < 30; ++count) {
    submit_request(session_, make_set(Causal, "other", std::to_string(count) + value));
  }
  run_for(200ms);
  const RaftState& leader = wait_for_leader().get_raft_state(first_shard);
  // The 14th entry of 100 KiB reaches the limit.
  EXPECT_EQ(leader.get_log().get_last_index() - leader.get_commit_index(), 14);
}

}  // namespace
}  // namespace tandemkv::simulator
