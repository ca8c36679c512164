// B8: checkpoints follow the rate of the writes, and a writer that outruns them is slowed alone.

#include <algorithm>
#include <array>
#include <numeric>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class BackpressureScenario : public ScenarioTest {
 protected:
  static constexpr std::size_t value_bytes = 16 * kibibyte;

  BackpressureScenario() {
    options_.replica_count = 3;
    options_.settings.cache_bytes = 8 * mebibyte;
    options_.settings.checkpoint_batch_bytes = 256 * kibibyte;
  }

  void start_clients() {
    start_cluster();
    importer_ = open_session(false);
    player_ = open_session(false);
  }

  static void slow_down_store(SimulatedNode& node) {
    node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 300ms);
  }

  // The importer offers value_bytes per step of 5 ms, with up to 16 requests in flight. The player
  // has one strong write in flight.
  void run_writers(Duration duration) {
    constexpr Duration step = 5ms;
    for (; duration > Duration(0); duration -= step) {
      if (PendingReply& reply = imports_[import_count_ % imports_.size()];
          !reply || reply->has_value()) {
        ASSERT_TRUE(!reply || (*reply)->is_ok()) << (*reply)->status.message;
        reply = submit_request(
            importer_, Request(Strong)
                           .set_field(std::to_string(import_count_), "save",
                                      std::to_string(import_count_) + std::string(value_bytes, 'x'))
                           .set_timeout(30s));
        ++import_count_;
        import_interval_ = {};
      }
      if (!player_write_ || player_write_->has_value()) {
        ASSERT_TRUE(!player_write_ || (*player_write_)->is_ok());
        player_write_ =
            submit_request(player_, make_set(Strong, "position", std::to_string(duration.count())));
        player_delay_ = {};
      }
      run_for(step);
      max_player_delay_ = std::max(max_player_delay_, player_delay_ += step);
      max_import_interval_ = std::max(max_import_interval_, import_interval_ += step);
    }
  }

  // Expects that the importer never stalls, and advances at the store's rate of about 26 writes per
  // second, of the 200 that it offers. The rate dips once, at the end of a checkpoint, where the
  // store spends three batches on its metadata and frees no memory.
  void expect_only_importer_to_slow_down() {
    run_writers(4s);
    max_import_interval_ = {};
    std::array<std::size_t, 6> counts{};
    for (std::size_t& count : counts) {
      const std::size_t old_count = import_count_;
      run_writers(1s);
      count = import_count_ - old_count;
    }
    SCOPED_TRACE(fmt::format("counts={}", fmt::join(counts, ",")));
    std::ranges::sort(counts);
    EXPECT_GT(counts[0], 5);
    EXPECT_GT(counts[1], 15);
    EXPECT_LT(counts.back(), 50);
    EXPECT_GT(std::reduce(counts.begin(), counts.end()), 120);
    EXPECT_LE(max_import_interval_, 300ms);
    EXPECT_LE(max_player_delay_, 30ms);
  }

  TestSession importer_;
  TestSession player_;
  std::array<PendingReply, 16> imports_;
  std::size_t import_count_ = 0;
  Duration import_interval_{};  // Since the importer's last submission.
  Duration max_import_interval_{};
  PendingReply player_write_;
  Duration player_delay_{};
  Duration max_player_delay_{};
};

TEST_F(BackpressureScenario, SlowsOnlyTheWriterThatOutrunsTheLeadersStore) {
  options_.replica_count = 1;
  start_clients();
  slow_down_store(wait_for_leader());
  expect_only_importer_to_slow_down();
}

TEST_F(BackpressureScenario, SlowsOnlyTheWriterThatOutrunsAMajorityOfStores) {
  start_clients();
  for (SimulatedNode* follower : get_followers()) {
    slow_down_store(*follower);
  }
  expect_only_importer_to_slow_down();
}

TEST_F(BackpressureScenario, SlowsOnlyTheDeletionThatOutrunsTheStore) {
  options_.replica_count = 1;
  options_.settings.cache_bytes = 2 * mebibyte;
  options_.settings.expiry_step_cells = 64;
  start_clients();
  const std::string key = "large";
  for (int index = 0; index < 40'000;) {
    Request write;
    do {
      write.set_field(key, std::to_string(index), "value");
    } while (++index % 500 != 0);
    ASSERT_TRUE(execute_request(importer_, write).is_ok());
  }
  SimulatedNode& node = wait_for_leader();
  node.request_checkpoint();
  run_for(1s);
  slow_down_store(node);

  ASSERT_TRUE(execute_request(importer_, Request().delete_record(key)).is_ok());
  const PendingReply count =
      submit_request(importer_, Request().count_prefix(key, "").set_timeout(60s));
  while (!count->has_value()) {
    const Reply reply =
        execute_request(player_, make_set(Strong, "position", "1").set_timeout(50ms));
    ASSERT_TRUE(reply.is_ok()) << reply.status.message;
    run_for(10ms);
  }
  EXPECT_EQ(wait_for_reply(count).results.at(0).value, "0");
}

// A record that kept its clean cells would fill the cache with dirty bytes, and evict all others.
TEST_F(BackpressureScenario, GrowingRecordShrinksBetweenConsecutiveCheckpoints) {
  options_.replica_count = 1;
  options_.settings.cache_bytes = 2 * mebibyte;
  options_.settings.slice_cell_count = 16;
  start_clients();
  SimulatedNode& node = wait_for_leader();
  const CacheAccount& cache = node.get_node().get_worker().get_cache_account();
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 50ms);
  ASSERT_TRUE(execute_request(player_, make_set(Strong, "position", "1")).is_ok());
  const std::string key = "large";
  std::size_t max_total_bytes = 0;
  for (int index = 0; index < 50'000;) {
    Request write;
    do {
      write.set_field(key, std::to_string(100'000 + index), "value");
    } while (++index % 200 != 0);
    ASSERT_TRUE(execute_request(importer_, write).is_ok());
    node.request_checkpoint();
    run_for(10ms);
    max_total_bytes = std::max(max_total_bytes, cache.total_bytes);
  }

  EXPECT_LT(max_total_bytes, options_.settings.cache_bytes / 2);
  EXPECT_EQ(cache.eviction_count, 0);
  EXPECT_EQ(execute_request(importer_, Request().count_prefix(key, "").set_timeout(60s))
                .results.at(0)
                .value,
            "50000");
}

// A follower that counted it twice in replay_bytes would limit the writes to its own shards.
TEST_F(BackpressureScenario, EachFollowerCountsLargeWriteOnce) {
  constexpr std::int64_t write_bytes = 800 * kibibyte;
  start_clients();
  run_for(1s);
  ASSERT_TRUE(
      execute_request(importer_, make_set(Strong, "save", std::string(write_bytes, 'x'))).is_ok());
  run_for(500ms);

  for (SimulatedNode* follower : get_followers()) {
    const std::int64_t replay_bytes =
        follower->get_node().get_worker().get_cache_account().replay_bytes;
    EXPECT_GE(replay_bytes, write_bytes);
    EXPECT_LT(replay_bytes, write_bytes * 5 / 4);
  }
}

TEST_F(BackpressureScenario, SlowsNoWriterForAMinorityOfStores) {
  start_clients();
  slow_down_store(*get_followers().front());
  run_writers(3s);

  EXPECT_EQ(import_count_, 600);
  EXPECT_LE(max_player_delay_, 30ms);
}

TEST_F(BackpressureScenario, NodeThatFallsBehindAsFollowerServesItsOwnShard) {
  options_.shard_count = 2;
  start_clients();
  SimulatedNode& node = wait_for_leader();
  ASSERT_NE(&node, &wait_for_leader(second_shard));
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 1s);
  for (int count = 0; count < 100; ++count) {
    const Request write =
        make_set(Strong, std::to_string(count), std::string(100 * kibibyte, 'x'), second_shard);
    ASSERT_TRUE(execute_request(importer_, write).is_ok());
  }
  run_for(50ms);
  ASSERT_TRUE(
      node.get_node().get_worker().get_checkpoint_signals().is_at_limit(ReplicaRole::Follower));

  EXPECT_TRUE(
      execute_request(player_, make_set(Strong, "position", "1").set_timeout(100ms)).is_ok());
  EXPECT_TRUE(node.is_leader(first_shard));
}

// Overwrites of one record take no memory, so only the WAL's own limit applies.
TEST_F(BackpressureScenario, BoundsWalWhileStoreStalls) {
  constexpr std::size_t cycle_bytes = 2 * mebibyte;
  options_.replica_count = 1;
  options_.settings.checkpoint_wal_bytes = cycle_bytes;
  options_.settings.max_pending_bytes = cycle_bytes / 4;
  start_clients();
  SimulatedNode& node = wait_for_leader();
  node.get_storage().set_extra_latency(DiskOperation::StoreWrite, 4s);
  for (int count = 0; count < 800; ++count) {
    submit_request({importer_.client, importer_.client->open_session()},
                   make_set(Causal, "save", std::to_string(count) + std::string(value_bytes, 'x')));
    run_for(5ms);
  }

  EXPECT_LT(node.get_live_wal_bytes(), 3 * cycle_bytes);
}

TEST_F(BackpressureScenario, SpreadsCheckpointOfOneShardOverItsCycle) {
  options_.replica_count = 1;
  start_clients();
  const CacheAccount& cache = wait_for_leader().get_node().get_worker().get_cache_account();
  run_writers(2s);
  for (int interval = 0; interval < 20; ++interval) {
    const std::uint64_t old_count = cache.written_cell_count;
    run_writers(100ms);
    // A slice has 16 cells, and the whole shard about 128.
    EXPECT_NEAR(static_cast<double>(cache.written_cell_count - old_count), 20, 19)
        << "interval=" << interval;
  }
}

// A slice was once proportional to the previous iteration, whatever the schedule needed.
TEST_F(BackpressureScenario, WritesShortSlicesWhileCheckpointIsOnSchedule) {
  constexpr std::uint64_t record_count = 2000;
  options_.replica_count = 1;
  options_.settings.checkpoint_interval = 10s;
  options_.settings.slice_cell_count = Settings().slice_cell_count;
  start_clients();
  for (std::uint64_t index = 0; index < record_count; ++index) {
    ASSERT_TRUE(execute_request(player_, Request(Causal).set_field(std::to_string(index), "f", "v"))
                    .is_ok());
  }
  const CacheAccount& cache = wait_for_leader().get_node().get_worker().get_cache_account();
  ASSERT_LT(cache.written_cell_count, record_count / 2);
  std::uint64_t old_count = cache.written_cell_count;
  std::uint64_t max_slice_count = 0;
  wait_until(
      "all records are written",
      [&] {
        const std::uint64_t count = cache.written_cell_count;
        max_slice_count = std::max(max_slice_count, count - std::exchange(old_count, count));
        return count >= record_count && cache.dirty_bytes == 0;
      },
      30s);
  EXPECT_LT(max_slice_count, 256);  // The longest slice has 512 records.
}

// The memory of a replay was once released only with the last shard, and stopped all writes.
TEST_F(BackpressureScenario, ReleasesReplayMemoryWithEachStoredShard) {
  options_.replica_count = 1;
  options_.shard_count = 16;
  start_clients();
  SimulatedNode& node = wait_for_leader();
  const CacheAccount& cache = node.get_node().get_worker().get_cache_account();
  run_writers(1s);
  const std::int64_t replay_bytes = cache.replay_bytes;
  const std::uint64_t checkpoint_count = node.get_counters().checkpoints;
  slow_down_store(node);
  node.request_checkpoint();

  wait_until("half is released", [&] { return cache.replay_bytes < replay_bytes / 2; });
  EXPECT_EQ(node.get_counters().checkpoints, checkpoint_count);
}

class SlowWalScenario : public BackpressureScenario {
 protected:
  SimulatedNode& start_node(Duration checkpoint_interval) {
    options_.replica_count = 1;
    options_.settings.cache_bytes = 64 * mebibyte;
    options_.settings.checkpoint_interval = checkpoint_interval;
    start_clients();
    SimulatedNode& node = wait_for_leader();
    run_writers(2s);
    node.get_storage().set_extra_latency(DiskOperation::WalWrite, 200ms);
    return node;
  }

  void run_player(Duration duration) {
    for (; duration > Duration(0); duration -= 100ms) {
      player_write_ =
          submit_request(player_, make_set(Causal, "position", std::to_string(duration.count())));
      run_for(100ms);
    }
  }
};

TEST_F(SlowWalScenario, CheckpointsContinue) {
  SimulatedNode& node = start_node(4s);
  const std::uint64_t checkpoint_count = node.get_counters().checkpoints;
  run_player(7s);

  EXPECT_GT(node.get_counters().checkpoints, checkpoint_count);
}

TEST_F(SlowWalScenario, RequestedCheckpointEndsWithinASecond) {
  SimulatedNode& node = start_node(1h);
  run_player(5s);
  const std::uint64_t checkpoint_count = node.get_counters().checkpoints;
  node.request_checkpoint();
  run_player(1s);

  EXPECT_GT(node.get_counters().checkpoints, checkpoint_count);
}

// On a full disk, such a write ends only after the store has freed space.
TEST_F(SlowWalScenario, StoreContinuesBesideWalWriteThatDoesNotEnd) {
  SimulatedNode& node = start_node(4s);
  slow_down_store(node);
  const CacheAccount& cache = node.get_node().get_worker().get_cache_account();
  const auto count_unwritten_batches = [&] {
    return cache.open_store_batch - 1 - cache.durable_store_batch;
  };
  for (int step = 0; step < 100 && count_unwritten_batches() < 2; ++step) {
    run_player(100ms);
  }
  ASSERT_EQ(count_unwritten_batches(), 2);
  const StoreBatchNumber last_batch = cache.open_store_batch - 1;
  node.get_storage().set_extra_latency(DiskOperation::WalWrite, 1h);
  run_player(2s);

  EXPECT_GE(cache.durable_store_batch, last_batch);
  node.get_storage().set_extra_latency(DiskOperation::WalWrite, {});
}

}  // namespace
}  // namespace tandemkv::simulator
