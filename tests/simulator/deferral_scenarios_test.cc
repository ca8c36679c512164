// A1 to A3: followers that are unlikely to lead keep effects in a buffer instead of the cache.

#include <algorithm>

#include "common/keys.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class DeferralScenario : public ScenarioTest {
 protected:
  DeferralScenario() { options_.settings.leader_return_delay = 1s; }

  static const CacheAccount& get_account(const SimulatedNode& node) {
    return node.get_node().get_worker().get_cache_account();
  }

  [[nodiscard]] bool has_cached_record(const SimulatedNode& node) const {
    const RecordTable& table = node.get_state(first_shard).get_cache().get_table();
    return table.find_record(get_key(), hash_bytes(get_key())) != nullptr;
  }

  SimulatedNode& find_deferring_node() {
    const std::vector<SimulatedNode*> followers = get_followers();
    return **std::ranges::find_if(followers, [](const SimulatedNode* node) {
      return node->get_raft_state(first_shard).count_preceding_leaders() > 1;
    });
  }

  // Stops the leader, and returns it once successor serves.
  SimulatedNode& fail_over_to(SimulatedNode& successor, Duration timeout = 20s) {
    SimulatedNode& leader = wait_for_leader();
    const FilterId filter = restrict_elections(&successor);
    leader.stop_process(Failure::ProcessCrash);
    wait_until(
        "the successor serves", [&] { return successor.is_serving(first_shard); }, timeout);
    get_network().remove_filter(filter);
    return leader;
  }

  struct MemoryGrowth {
    std::size_t max_dirty_bytes = 0;
    std::size_t max_step_bytes = 0;  // In one event of the node.
  };

  MemoryGrowth measure_failover(SimulatedNode& successor) {
    restrict_elections(&successor);
    wait_for_leader().stop_process(Failure::ProcessCrash);
    MemoryGrowth growth;
    std::size_t dirty_bytes = get_account(successor).dirty_bytes;
    wait_until("the successor serves", [&] {
      const std::size_t old_bytes = std::exchange(dirty_bytes, get_account(successor).dirty_bytes);
      growth.max_dirty_bytes = std::max(growth.max_dirty_bytes, dirty_bytes);
      growth.max_step_bytes =
          std::max(growth.max_step_bytes, dirty_bytes - std::min(old_bytes, dirty_bytes));
      return successor.is_serving(first_shard);
    });
    return growth;
  }

  void complete_checkpoint(SimulatedNode& node) {
    const std::uint64_t checkpoint_count = node.get_counters().checkpoints;
    node.request_checkpoint();
    wait_until("the checkpoint has ended",
               [&] { return node.get_counters().checkpoints > checkpoint_count; });
  }

  // Writes the field "f" of the records "0", "1" and so on.
  void write_small_records(int record_count) {
    const TestSession session = open_session();
    for (int index = 0; index < record_count;) {
      Request request;
      do {
        request.set_field(std::to_string(index++), "f", "v");
      } while (index % 100 != 0);
      ASSERT_TRUE(execute_request(session, std::move(request)).is_ok());
    }
    run_for(100ms);
  }
};

TEST_F(DeferralScenario, OnlyLeaderAndItsSuccessorCacheCells) {
  start_cluster();
  write_value("owner", "player");
  std::vector<SimulatedNode*> caching_followers = get_followers();
  std::erase_if(caching_followers, [&](SimulatedNode* node) { return !has_cached_record(*node); });
  ASSERT_EQ(caching_followers.size(), 1);
  for (SimulatedNode* follower : get_followers()) {
    complete_checkpoint(*follower);
  }
  EXPECT_EQ(get_account(find_deferring_node()).total_bytes, 0);

  wait_for_leader().stop_process(Failure::PowerLoss);
  EXPECT_EQ(read_value("owner"), "player");
  EXPECT_EQ(&wait_for_leader(), caching_followers.front());
  EXPECT_EQ(get_account(wait_for_leader()).load_count, 0);
}

TEST_F(DeferralScenario, FollowersDeferOnlyBeyondSmallWorkingSet) {
  options_.settings.min_deferral_bytes = 64 * kibibyte;
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  for (int round = 0; round < 100; ++round) {
    write_small_records(100);
  }
  EXPECT_EQ(get_account(node).buffer_bytes, 0);

  write_small_records(5000);
  EXPECT_GT(get_account(node).buffer_bytes, 0);
  EXPECT_LT(get_account(node).total_bytes, 256 * kibibyte);
  EXPECT_GT(get_account(wait_for_leader()).total_bytes, mebibyte);
}

TEST_F(DeferralScenario, RestartedSuccessorDefersUntilItFollows) {
  start_cluster();
  write_value("owner", "player");
  write_value("later", "value");  // Its WAL record has the commit index of the first.
  const std::vector<SimulatedNode*> followers = get_followers();
  SimulatedNode& successor = **std::ranges::find_if(
      followers, [&](const SimulatedNode* node) { return has_cached_record(*node); });
  successor.stop_process(Failure::ProcessCrash);
  successor.start_process();
  EXPECT_GT(get_account(successor).dirty_bytes, 0);
  EXPECT_FALSE(has_cached_record(successor));

  wait_until("the successor has applied its buffer", [&] { return has_cached_record(successor); });
}

TEST_F(DeferralScenario, FollowerCopiesFewLargeEntriesAtOnce) {
  start_cluster();
  const SimulatedNode& node = find_deferring_node();
  const TestSession session = open_session();
  PendingReply reply;
  for (int count = 0; count < 200; ++count) {
    reply = submit_request(session, make_set(Strong, "save", std::string(20 * kibibyte, 'x')));
  }
  LogIndex max_unapplied_count = 0;
  wait_until("the last write has completed", [&] {
    max_unapplied_count =
        std::max(max_unapplied_count, node.get_raft_state(first_shard).get_commit_index() -
                                          node.get_state(first_shard).get_applied_index());
    return reply->has_value();
  });
  EXPECT_LE(max_unapplied_count, 8);
}

TEST_F(DeferralScenario, WaitingCandidateDoesNotBackOff) {
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  write_value("owner", "player");
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 10s);
  node.request_checkpoint();
  wait_until("the buffer is empty", [&] { return get_account(node).dirty_bytes == 0; });
  restrict_elections(&node);
  wait_for_leader().stop_process(Failure::ProcessCrash);
  run_for(3s);
  const auto pre_vote_count =
      count_messages<VoteReply>([&](const Envelope& envelope, const VoteReply& reply) {
        return reply.shard == first_shard && envelope.destination == &node.get_host();
      });

  run_for(1s);
  EXPECT_FALSE(node.is_leader(first_shard));
  EXPECT_GE(*pre_vote_count, 3 * 9) << "three voters, and an idle node's tick of 100 ms";
  node.get_storage().clear_extra_latencies();
}

TEST_F(DeferralScenario, CandidateCampaignsAsSoonAsItsBufferIsEmpty) {
  options_.settings.slice_cell_count = 32;
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  write_small_records(1000);
  restrict_elections(&node);
  wait_for_leader().stop_process(Failure::ProcessCrash);

  wait_until("the buffer is empty",
             [&] { return node.get_state(first_shard).get_cells().is_ready_to_lead(); });
  wait_until(
      "the node leads", [&] { return node.is_leader(first_shard); }, 5ms);
}

TEST_F(DeferralScenario, CandidateAppliesBufferInSlices) {
  options_.settings.slice_cell_count = 32;
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  write_value("stored", "old");
  write_value("buffered", "old");
  complete_checkpoint(node);
  write_small_records(5000);
  write_value("buffered", "new");
  ASSERT_FALSE(has_cached_record(node));

  const MemoryGrowth growth = measure_failover(node);
  EXPECT_GT(growth.max_dirty_bytes, mebibyte);
  EXPECT_LT(growth.max_step_bytes, 32 * kibibyte);
  EXPECT_EQ(read_value("stored"), "old");
  EXPECT_EQ(read_value("buffered"), "new");
}

TEST_F(DeferralScenario, NewPreferredLeaderKeepsOrderOfBufferedAndLaterWrites) {
  options_.settings.slice_cell_count = 1;
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  write_small_records(5000);
  write_value("owner", "first");
  std::vector<NodeId> placement = node.get_raft_state(first_shard).get_placement();
  std::iter_swap(placement.begin(), std::ranges::find(placement, node.get_id()));
  const TestSession session = open_session();
  cluster_->set_placement(first_shard, placement);
  node.set_cluster_map(cluster_->get_map());
  ASSERT_TRUE(execute_request(session, make_set(Strong, "owner", "second")).is_ok());
  run_for(1s);

  fail_over_to(node);
  EXPECT_EQ(read_value("owner"), "second");
}

TEST_F(DeferralScenario, CandidateWaitsUntilStoreHasItsBuffer) {
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  write_value("owner", "player");
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 1s);
  node.request_checkpoint();
  wait_until("the buffer is empty", [&] { return get_account(node).dirty_bytes == 0; });

  fail_over_to(node);
  EXPECT_EQ(read_value("owner"), "player");
}

TEST_F(DeferralScenario, CandidateDoesNotWaitForPacedCheckpoint) {
  options_.settings.checkpoint_interval = 12s;
  options_.shard_count = 2;
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  write_value("owner", "player");
  wait_until("the buffer is empty", [&] { return get_account(node).dirty_bytes == 0; });

  const std::uint64_t checkpoint_count = node.get_counters().checkpoints;
  fail_over_to(node, 1s);
  EXPECT_EQ(node.get_counters().checkpoints, checkpoint_count);
  EXPECT_EQ(read_value("owner"), "player");
}

TEST_F(DeferralScenario, MarkerKeepsOrderOfDeferredAndCachedWritesInOpenBatch) {
  options_.settings.checkpoint_interval = 12s;
  options_.settings.min_deferral_bytes = 4 * kibibyte;
  options_.shard_count = 2;
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  write_value("save", std::string(8 * kibibyte, 'x'));
  write_value("owner", "deferred");
  ASSERT_GT(get_account(node).buffer_bytes, 0);
  wait_until("the buffer is empty", [&] { return get_account(node).buffer_bytes == 0; });
  write_value("owner", "cached");
  ASSERT_TRUE(has_cached_record(node));

  cluster_->check_convergence(20s);
}

TEST_F(DeferralScenario, ConvergesAfterPowerLossBetweenPartsOfBatch) {
  options_.settings.checkpoint_batch_bytes = 1;
  start_cluster();
  const TestSession session = open_session();
  for (int step = 0; step < 16; ++step) {
    SimulatedNode& node = find_deferring_node();
    const std::string value = std::to_string(step) + std::string(8 * kibibyte, 'x');
    for (const std::string field : {"a", "b", "c", "d"}) {
      Request write = make_set(Strong, field, value);
      ASSERT_TRUE(execute_request(session, write.set_field(get_key(), field + "2", value)).is_ok());
    }
    run_for(300ms);
    node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 10ms);
    node.request_checkpoint();
    run_for(step * 10ms + 5ms);
    node.stop_process(Failure::PowerLoss);
    node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 0ms);
    node.start_process();
    cluster_->check_convergence(20s);
  }
}

TEST_F(DeferralScenario, FormerLeaderDiscardsCacheThatLacksWrittenEffects) {
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  SimulatedNode& preferred_leader = fail_over_to(node);
  write_value("owner", "first");
  preferred_leader.start_process();
  wait_until("the leadership returns", [&] { return preferred_leader.is_serving(first_shard); });
  run_for(1s);
  write_value("owner", "second");
  ASSERT_TRUE(has_cached_record(node));
  complete_checkpoint(node);
  EXPECT_FALSE(has_cached_record(node));

  fail_over_to(node);
  EXPECT_EQ(read_value("owner"), "second");
}

TEST_F(DeferralScenario, WritesBackDeletedSlotsInLogOrder) {
  options_.settings.slice_cell_count = 1;
  start_cluster();
  const TestSession session = open_session();
  Request appends;
  for (int count = 0; count < 30; ++count) {
    appends.append_element(get_key(), "list", "old", 30);
  }
  ASSERT_TRUE(execute_request(session, appends).is_ok());
  ASSERT_TRUE(execute_request(session, Request().delete_field(get_key(), "list")).is_ok());
  ASSERT_TRUE(
      execute_request(session, Request().append_element(get_key(), "list", "new", 30)).is_ok());
  run_for(100ms);

  SimulatedNode& node = find_deferring_node();
  complete_checkpoint(node);
  const std::string& prefix = node.get_state(first_shard).get_cache().get_generation_prefix();
  EXPECT_EQ(node.get_storage().list_keys(prefix).size(), 2) << "the header and one element";
}

TEST_F(DeferralScenario, CandidateStaysWithinCacheSize) {
  constexpr std::size_t cache_bytes = 256 * kibibyte;
  options_.settings.cache_bytes = cache_bytes;
  options_.settings.checkpoint_batch_bytes = 16 * kibibyte;
  options_.settings.slice_cell_count = 64;
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 1s);
  node.request_checkpoint();
  write_small_records(5000);
  ASSERT_GT(get_account(node).dirty_bytes, 5000 * 8) << "a checkpoint has emptied the buffer";

  const MemoryGrowth growth = measure_failover(node);
  EXPECT_GT(growth.max_dirty_bytes, cache_bytes / 2);
  EXPECT_LT(growth.max_dirty_bytes, cache_bytes / 2 * 3);
}

TEST_F(DeferralScenario, RecoveryOfTemporaryLeaderStaysWithinCacheSize) {
  constexpr std::size_t cache_bytes = 64 * kibibyte;
  options_.settings.cache_bytes = cache_bytes;
  start_cluster();
  SimulatedNode& node = find_deferring_node();
  fail_over_to(node);
  const TestSession session = open_session();
  for (int count = 0; count < 200; ++count) {
    const std::string value = std::to_string(count) + std::string(kibibyte, 'x');
    ASSERT_TRUE(execute_request(session, make_set(Strong, "save", value)).is_ok());
  }

  node.stop_process(Failure::ProcessCrash);
  node.start_process();
  EXPECT_LE(get_account(node).total_bytes, cache_bytes);
}

}  // namespace
}  // namespace tandemkv::simulator
