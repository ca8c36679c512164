// The capacities of queues, witnesses and the cache, and the pacing of background work.

#include <algorithm>
#include <set>

#include "tests/simulator/scenario_fixture.h"
#include "worker/scrub_messages.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class CapacityScenario : public ScenarioTest {
 protected:
  CapacityScenario() { options_.replica_count = 3; }

  void start_client(bool use_witnesses = false) {
    start_cluster();
    session_ = open_session(use_witnesses);
    write_value("first", "value");
  }

  // Each request gets a session of its own.
  void submit_requests(int count, const std::function<Request()>& make_request) {
    for (; count > 0; --count) {
      submit_request({session_.client, session_.client->open_session()}, make_request());
    }
    run_for(50ms);
  }

  // Each write has a record of its own.
  void submit_writes(Consistency consistency, int count, std::size_t value_bytes = 1) {
    submit_requests(count, [&] {
      return Request(consistency)
          .set_timeout(write_timeout_)
          .set_field(std::to_string(++write_count_), "field", std::string(value_bytes, 'x'));
    });
  }

  LogIndex count_pending_entries() {
    const RaftState& leader = wait_for_leader().get_raft_state(first_shard);
    return leader.get_log().get_last_index() - leader.get_commit_index();
  }

  std::uint64_t count_refusals(RefusalReason reason) {
    return wait_for_leader().get_counters().refusals[to_integer(reason)];
  }

  std::shared_ptr<const int> count_acceptances() {
    return count_messages<ClientReply>([follower = &get_followers().front()->get_host()](
                                           const Envelope& envelope, const auto& reply) {
      return envelope.source == follower && reply.kind == ReplyKind::Accepted;
    });
  }

  // Writes 4 MiB, and returns the most dirty bytes that node has had.
  std::size_t measure_dirty_bytes_with_slow_store(SimulatedNode& node) {
    node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 400ms);
    std::size_t max_bytes = 0;
    for (int count = 0; count < 32; ++count) {
      submit_writes(Causal, 4, 32 * kibibyte);
      const CacheAccount& cache = node.get_node().get_worker().get_cache_account();
      max_bytes = std::max(max_bytes, cache.dirty_bytes);
    }
    return max_bytes;
  }

  void use_small_cache() {
    options_.settings.cache_bytes = 256 * kibibyte;
    options_.settings.checkpoint_batch_bytes = 32 * kibibyte;
  }

  TestSession session_;
  int write_count_ = 0;
  std::chrono::milliseconds write_timeout_ = 10s;
};

TEST_F(CapacityScenario, CapsPendingEntriesOfShardAndLeavesAQuarterMoreToStrongWrites) {
  options_.settings.max_pending_bytes = 8 * kibibyte;
  start_client();
  drop_appends();

  submit_writes(Causal, 20);
  EXPECT_EQ(count_pending_entries(), 8);
  submit_writes(Strong, 20);
  EXPECT_EQ(count_pending_entries(), 10);
}

TEST_F(CapacityScenario, CapsPendingBytesOfShardAtTwoThirdsOfThoseOfNode) {
  options_.settings.max_pending_bytes = 60 * kibibyte;
  start_client();
  drop_appends();

  submit_writes(Causal, 20, 4 * kibibyte);
  EXPECT_EQ(count_pending_entries(), 10);
}

TEST_F(CapacityScenario, CapsPendingBytesOfNodeOverAllShards) {
  options_.replica_count = 1;
  options_.shard_count = 8;
  options_.settings.max_pending_bytes = 60 * kibibyte;
  start_client();
  SimulatedNode& node = wait_for_leader();
  node.get_storage().set_extra_latency(DiskOperation::WalWrite, 200ms);

  submit_writes(Causal, 60, 4 * kibibyte);
  EXPECT_EQ(node.get_counters().causal_writes, 60 / 4);
}

TEST_F(CapacityScenario, AbsorbsBurstBehindFullBacklogAndThenRefusesAtOnce) {
  write_timeout_ = 2s;
  options_.settings.max_pending_bytes = kibibyte;
  start_client();
  drop_appends();

  submit_writes(Causal, 1 + 200);
  EXPECT_EQ(count_refusals(RefusalReason::Backlog), 0);
  run_for(80ms);
  EXPECT_EQ(count_refusals(RefusalReason::Backlog), 200 - FairQueue::min_length_limit);
  const PendingReply reply = submit_request(session_, make_set(Causal, "field", "long value"));
  run_for(5ms);
  ASSERT_TRUE(reply->has_value());
  EXPECT_EQ(wait_for_reply(reply).status.code, ErrorCode::Overloaded);
}

TEST_F(CapacityScenario, FullBacklogDelaysAndRefusesOnlyTheClientThatFillsIt) {
  write_timeout_ = 2s;
  options_.settings.max_pending_bytes = 4 * kibibyte;
  start_client();
  const TestSession player = open_session();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.get_storage().set_extra_latency(DiskOperation::WalWrite, 10ms);
  }

  for (int round = 0; round < 20; ++round) {
    submit_writes(Causal, 100);
    const PendingReply reply = submit_request(player, make_set(Causal, "position", "3,4"));
    run_for(50ms);
    ASSERT_TRUE(reply->has_value());
    EXPECT_TRUE(wait_for_reply(reply).is_ok());
  }
  EXPECT_GT(count_refusals(RefusalReason::Backlog), 500);
}

TEST_F(CapacityScenario, RefusesRequestsBeyondTheWaitQueueOfAShard) {
  options_.settings.max_pending_bytes = kibibyte;
  options_.settings.max_waiting_bytes = 8 * kibibyte;
  start_client();
  drop_appends();

  submit_writes(Causal, 1 + 4);
  EXPECT_EQ(count_refusals(RefusalReason::WaitQueue), 0);
  submit_writes(Causal, 1);
  EXPECT_GT(count_refusals(RefusalReason::WaitQueue), 0);
}

TEST_F(CapacityScenario, RefusesReadsBeyondTheReplyQueueOfAShard) {
  options_.settings.max_waiting_bytes = 8 * kibibyte;
  start_client();
  drop_appends();
  ASSERT_TRUE(execute_request(session_, make_set(Causal, "owner", "pending")).is_ok());
  const auto make_read = [&] { return make_get(Strong, "owner"); };

  submit_requests(4, make_read);
  EXPECT_EQ(count_refusals(RefusalReason::ReplyQueue), 0);
  submit_requests(1, make_read);
  EXPECT_GT(count_refusals(RefusalReason::ReplyQueue), 0);
}

// A repeat with several idempotency keys reads one of them while its prepare and its abort are
// pending.
TEST_F(CapacityScenario, RepliesForOwnEntriesDisplaceNoRead) {
  options_.settings.max_waiting_bytes = 8 * kibibyte;
  start_client();
  drop_appends();
  submit_requests(4, [&] { return make_set(Strong, "owner", "pending"); });

  submit_requests(4, [&] { return make_get(Strong, "owner"); });

  EXPECT_EQ(count_refusals(RefusalReason::ReplyQueue), 0);
}

TEST_F(CapacityScenario, LargeWriteWaitsForTheUnwrittenWalBatchOfItsLeader) {
  options_.settings.max_pending_bytes = 4 * max_usual_request_bytes;
  start_client();
  SimulatedNode& leader = wait_for_leader();
  const Log& log = leader.get_raft_state(first_shard).get_log();
  const LogIndex start_index = log.get_last_index();
  leader.get_storage().set_extra_latency(DiskOperation::WalWrite, 500ms);
  for (int count = 0; count < 5; ++count) {
    submit_writes(Causal, 1, max_usual_request_bytes);
  }

  // The followers have committed both. One is being written, and one is in the open batch.
  EXPECT_EQ(log.get_last_index(), start_index + 2);
}

TEST_F(CapacityScenario, LeaderTakesNoWritesWhileDirtyRecordsFillItsCache) {
  options_.replica_count = 1;
  use_small_cache();
  start_client();

  EXPECT_LT(measure_dirty_bytes_with_slow_store(wait_for_leader()), 2 * mebibyte);
}

TEST_F(CapacityScenario, FollowerTakesNoEntriesWhileDirtyRecordsFillItsCache) {
  options_.settings.min_link_window_bytes = 8 * mebibyte;  // So the leader sends all entries.
  use_small_cache();
  start_client();

  EXPECT_LT(measure_dirty_bytes_with_slow_store(*get_followers().front()), 2 * mebibyte);
}

TEST_F(CapacityScenario, CheckpointHasTwoUnwrittenBatchesAtMost) {
  options_.settings.checkpoint_batch_bytes = 32 * kibibyte;
  start_client();
  submit_writes(Causal, 64, 64 * kibibyte);
  SimulatedNode& leader = wait_for_leader();
  leader.get_storage().set_extra_latency(DiskOperation::StoreWrite, 400ms);
  leader.request_checkpoint();
  run_for(200ms);

  const CacheAccount& cache = leader.get_node().get_worker().get_cache_account();
  EXPECT_EQ(cache.open_store_batch - 1 - cache.durable_store_batch, 2);
}

TEST_F(CapacityScenario, RefusesClientWhoseCompletionsPileUpInFullClientTables) {
  start_client();
  const FilterId filter = filter_messages<ClientReply>(
      FilterAction::Drop, [is_first = std::make_shared<bool>(true)](const Envelope&, const auto&) {
        return std::exchange(*is_first, false);
      });
  submit_writes(Causal, 1);  // It holds back the watermark.
  get_network().remove_filter(filter);
  wait_for_leader().get_memory_budget().set_limit(MemoryPool::ClientTables, 1);

  submit_writes(Causal, 1000);
  EXPECT_EQ(count_refusals(RefusalReason::ClientTable), 0);
  submit_writes(Causal, 100);
  EXPECT_GT(count_refusals(RefusalReason::ClientTable), 0);
}

TEST_F(CapacityScenario, ServesOnlySmallResultsWhileOutputFillsItsPool) {
  start_client();
  write_value("small", std::string(kibibyte, 'x'));
  write_value("large", std::string(8 * kibibyte, 'x'));
  MemoryBudget& budget = wait_for_leader().get_memory_budget();
  const Reservation output =
      budget.reserve_bytes(MemoryPool::Output, budget.get_limit(MemoryPool::Output));

  EXPECT_TRUE(execute_request(session_, make_get(Causal, "small")).is_ok());
  EXPECT_EQ(execute_request(session_, make_get(Causal, "large")).status.code,
            ErrorCode::Overloaded);
}

TEST_F(CapacityScenario, CommitsPaceTheRemovalOfTheExpiredRecordsThatARequestReads) {
  start_client();
  Request reads(Causal);
  for (int record = 0; record < 200; ++record) {
    const std::string key = std::to_string(record);
    Request writes(Causal);
    for (int field = 0; field < 100; ++field) {
      writes.set_field(key, std::to_string(field), "value");
    }
    submit_request({session_.client, session_.client->open_session()},
                   writes.set_expiry(key, 500ms));
    reads.get_field(key, "0");
  }
  run_for(450ms);
  drop_appends();
  run_for(60ms);

  submit_request(session_, reads);
  run_for(10ms);
  EXPECT_GT(count_pending_entries(), 0);
  EXPECT_LT(count_pending_entries(), 100);
}

TEST_F(CapacityScenario, ScrubReadsAtItsConfiguredRate) {
  options_.settings.scrub_interval = 60s;
  options_.settings.scrub_bytes_per_second = mebibyte;
  start_client();
  submit_writes(Causal, 64, 64 * kibibyte);
  const auto request_count = count_messages<ScrubRequest>(
      [](const Envelope&, const auto& request) { return request.shard == first_shard; });
  const auto hash_count = count_messages<ScrubReply>([](const Envelope&, const auto& reply) {
    return reply.shard == first_shard && reply.stage == ScrubStage::Hashed;
  });
  wait_until(
      "a scrub starts", [&] { return *request_count > 0; }, 200s);

  run_for(2s);
  EXPECT_EQ(*hash_count, 0);
  wait_until(
      "a replica has hashed its 4 MiB", [&] { return *hash_count > 0; }, 4s);
}

TEST_F(CapacityScenario, RestartsSnapshotWhoseUnsentUpdatesOutgrowTheirLimit) {
  options_.settings.retained_log_bytes = 1;
  options_.settings.retained_wal_bytes = 0;
  options_.settings.snapshot_chunk_bytes = kibibyte;
  start_client();
  SimulatedNode& follower = *get_followers().front();
  follower.stop_process(Failure::ProcessCrash);
  submit_writes(Causal, 50, kibibyte);
  wait_for_leader().request_checkpoint();
  run_for(2s);
  const auto transfer_ids = std::make_shared<std::set<std::uint64_t>>();
  filter_messages<SnapshotChunk>(FilterAction::Drop, [=](const Envelope&, const auto& chunk) {
    return chunk.shard == first_shard && (transfer_ids->insert(chunk.transfer_id), true);
  });
  follower.start_process();
  wait_until("a transfer starts", [&] { return !transfer_ids->empty(); });

  for (int count = 0; count < 5; ++count) {
    write_count_ = 0;
    submit_writes(Causal, 50, kibibyte + count);
    wait_for_leader().request_checkpoint();
    run_for(50ms);
  }
  EXPECT_GT(transfer_ids->size(), 1);
}

TEST_F(CapacityScenario, LastingDelayOfLinksStopsExtendingTheFailureTimeout) {
  start_client();
  SimulatedNode& leader = wait_for_leader();
  for (const SimulatedNode* follower : get_followers()) {
    get_network().delay_route(leader.get_host(), follower->get_host(), 200ms);
  }
  run_for(35s);

  leader.get_process().set_paused(true);
  wait_until(
      "another leader serves", [&] { return cluster_->find_leader(first_shard) != &leader; },
      options_.settings.failure_timeout + 400ms);
}

TEST_F(CapacityScenario, CapsRecordsOfWitness) {
  options_.settings.max_shard_witness_records = 5;
  start_client(/*use_witnesses=*/true);
  drop_appends();
  const auto accepted_count = count_acceptances();

  submit_writes(Strong, 10);
  EXPECT_EQ(*accepted_count, 5);
}

TEST_F(CapacityScenario, CapsBytesOfWitness) {
  start_client(/*use_witnesses=*/true);
  drop_appends();
  const auto accepted_count = count_acceptances();

  for (int count = 0; count < 4; ++count) {  // A client skips the witnesses behind a long queue.
    submit_writes(Strong, 100, 15 * kibibyte);
  }
  EXPECT_GT(*accepted_count, 250);
  EXPECT_LE(*accepted_count, 4 * mebibyte / (15 * kibibyte));
}

TEST_F(CapacityScenario, CapsRecordsOfWitnessForOneKey) {
  start_client(/*use_witnesses=*/true);
  drop_appends();
  const auto accepted_count = count_acceptances();

  submit_requests(40, [&] { return make_set(Strong, std::to_string(++write_count_), "value"); });
  EXPECT_EQ(*accepted_count, 32);
}

TEST_F(CapacityScenario, WitnessOnFullDiskAcceptsNothing) {
  start_client(/*use_witnesses=*/true);
  get_followers().front()->set_disk_budget({.free_bytes = mebibyte, .other_bytes = 999 * mebibyte});
  run_for(1s);
  const auto accepted_count = count_acceptances();

  EXPECT_TRUE(execute_request(session_, make_set(Strong, "owner", "player")).is_ok());
  EXPECT_EQ(*accepted_count, 0);
}

TEST_F(CapacityScenario, SendsOnlyAWindowOfEntriesToAFollowerWhoseDiskIsBehind) {
  options_.settings.max_pending_bytes = 64 * kibibyte;
  options_.settings.min_link_window_bytes = 256;
  start_client();
  SimulatedNode& follower = *get_followers().front();
  const Log& log = follower.get_raft_state(first_shard).get_log();
  const LogIndex start_index = log.get_last_index();
  follower.get_storage().set_extra_latency(DiskOperation::WalWrite, 500ms);

  submit_writes(Causal, 100, kibibyte);
  run_for(200ms);
  EXPECT_EQ(count_pending_entries(), 0);
  EXPECT_LE(log.get_last_index(), start_index + 32);
  follower.get_storage().set_extra_latency(DiskOperation::WalWrite, {});
  run_for(1s);
  EXPECT_EQ(log.get_last_index(), start_index + 100);
}

}  // namespace
}  // namespace tandemkv::simulator
