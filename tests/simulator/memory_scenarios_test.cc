// B1, U3: admission and loads count what a request holds in memory, not its encoded size.

#include <gmock/gmock.h>

#include <algorithm>

#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class MemoryScenario : public ScenarioTest {
 protected:
  MemoryScenario() { options_.replica_count = 3; }

  void start_client() {
    start_cluster();
    session_ = open_session(/*use_witnesses=*/false);
    leader_ = &wait_for_leader();
  }

  void start_sole_node() {
    options_.replica_count = 1;
    options_.settings.cache_bytes = sole_cache_bytes_;
    start_client();
  }

  PendingReply submit_in_new_session(Request request) {
    return submit_request({session_.client, session_.client->open_session()}, std::move(request));
  }

  void execute_write(const Request& request) {
    ASSERT_EQ(execute_request(session_, Request(request).set_timeout(10s)).status.message, "");
  }

  void take_checkpoint() {
    leader_->request_checkpoint();
    run_for(2s);
  }

  void empty_cache() {
    take_checkpoint();
    leader_->stop_process(Failure::PowerLoss);
    leader_->start_process();
    execute_write(make_set(Strong, "ready", "1"));
  }

  const CacheAccount& get_cache_account() {
    return leader_->get_node().get_worker().get_cache_account();
  }

  // Sets max_cache_bytes_.
  Reply execute_measured_request(Request request) {
    const PendingReply reply = submit_request(session_, std::move(request.set_timeout(10s)));
    max_cache_bytes_ = 0;
    while (!reply->has_value()) {
      run_for(50us);
      max_cache_bytes_ = std::max(max_cache_bytes_, get_cache_account().total_bytes);
    }
    EXPECT_EQ((*reply)->status.message, "");
    return wait_for_reply(reply);
  }

  [[nodiscard]] std::string make_key(int index) const {
    return "{" + get_key() + "}" + std::to_string(index);
  }

  TestSession session_;
  SimulatedNode* leader_ = nullptr;
  std::size_t sole_cache_bytes_ = mebibyte;
  std::size_t max_cache_bytes_ = 0;
};

TEST_F(MemoryScenario, PendingWritesOfSmallRecordsStayWithinTheCache) {
  options_.settings.cache_bytes = mebibyte;
  options_.settings.max_pending_bytes = 512 * kibibyte;
  start_client();
  const FilterId filter = drop_appends();
  std::vector<PendingReply> replies;
  for (int key_count = 0; key_count < 10'000;) {
    Request request(Causal);
    do {
      request.set_field(make_key(++key_count), "x", "1");
    } while (key_count % 200 != 0);
    replies.push_back(submit_in_new_session(std::move(request.set_timeout(30s))));
    leader_->request_checkpoint();
    run_for(50ms);
  }

  EXPECT_LT(get_cache_account().total_bytes, mebibyte);
  get_network().remove_filter(filter);
  for (const PendingReply& reply : replies) {
    EXPECT_EQ(wait_for_reply(reply).status.message, "");
  }
}

TEST_F(MemoryScenario, WritesWithLargeResultsTakeTurnsWhileSmallOnesPass) {
  options_.settings.max_pending_bytes = 8 * max_usual_request_bytes;
  start_client();
  const std::string value(max_usual_request_bytes + kibibyte, 'x');
  write_value("save", value);
  for (SimulatedNode* follower : get_followers()) {
    follower->get_storage().set_extra_latency(DiskOperation::WalWrite, 200ms);
  }
  std::vector<PendingReply> replies(4);
  for (PendingReply& reply : replies) {
    reply = submit_in_new_session(
        Request(Causal).increment_field(get_key(), "count", 1).get_field(get_key(), "save"));
  }
  run_for(50ms);

  EXPECT_EQ(leader_->get_counters().causal_writes, 1);
  execute_write(make_set(Causal, "position", "3,4"));
  EXPECT_EQ(leader_->get_counters().causal_writes, 2);
  for (const PendingReply& reply : replies) {
    EXPECT_EQ(wait_for_reply(reply).results.at(1).value, value);
  }
  EXPECT_EQ(read_value("count"), "4");
}

TEST_F(MemoryScenario, SendsLargeResultOfStrongWriteOnlyOnce) {
  start_cluster();
  write_value("save", std::string(2 * max_usual_request_bytes, 'x'));
  const auto reply_count = count_messages<ClientReply>([](const Envelope&, const auto& reply) {
    return reply.result.size() > max_usual_request_bytes;
  });

  EXPECT_TRUE(
      execute_request(open_session(), make_set(Strong, "x", "1").get_field(get_key(), "save"))
          .is_ok());
  run_for(100ms);
  EXPECT_EQ(*reply_count, 1);
}

TEST_F(MemoryScenario, HeldReplyTakesVeryLargeResultFromItsEntry) {
  start_client();
  const std::string first_value(mebibyte, 'a');
  const std::string second_value(mebibyte, 'b');
  write_value("first", first_value);
  write_value("second", second_value);

  const Reply reply = execute_request(
      session_,
      make_set(Strong, "x", "1").get_field(get_key(), "first").get_field(get_key(), "second"));
  EXPECT_TRUE(reply.results.at(1).value == first_value);
  EXPECT_TRUE(reply.results.at(2).value == second_value);
}

// Its writes reach only the witnesses, so no limit of the old leader applies to them.
class LargeReplayScenario : public MemoryScenario {
 protected:
  static constexpr int write_count = 40;
  static constexpr std::size_t value_bytes = 200 * kibibyte;

  LargeReplayScenario() {
    options_.settings.max_pending_bytes = mebibyte;
    options_.settings.cache_bytes = 2 * mebibyte;
  }

  void crash_leader_before_writes() {
    start_client();
    for (int index = 0; index < write_count; ++index) {
      execute_write(Request().set_field(make_key(index), "save", std::string(value_bytes, 'x')));
    }
    followers_ = get_followers();
    for (SimulatedNode* follower : followers_) {
      follower->request_checkpoint();
    }
    run_for(2s);
    SimulatedClient& client = *open_session().client;
    filter_requests(FilterAction::Drop, RequestKind::StrongWrite, leader_);
    for (int index = 0; index < write_count; ++index) {
      submit_request({&client, client.open_session()},
                     Request()
                         .increment_field(make_key(index), "count", 1)
                         .get_field(make_key(index), "save"));
    }
    wait_for_witness_records(followers_, write_count);
    client.crash_process(Failure::ProcessCrash);
    leader_->stop_process(Failure::ProcessCrash);
  }

  void expect_each_write_once() {
    for (int index = 0; index < write_count; ++index) {
      const Request read = Request().get_field(make_key(index), "count").set_timeout(10s);
      EXPECT_EQ(execute_request(session_, read).results.at(0).get_integer(), 1) << index;
    }
  }

  std::vector<SimulatedNode*> followers_;
};

TEST_F(LargeReplayScenario, StaysWithinTheBacklogAndTheCache) {
  crash_leader_before_writes();
  std::size_t max_pending_bytes = 0;
  for (int step = 0; step < 200'000 && cluster_->find_leader(first_shard) == nullptr; ++step) {
    run_for(50us);
    for (SimulatedNode* node : followers_) {
      max_pending_bytes = std::max(
          max_pending_bytes, node->get_memory_budget().get_used_bytes(MemoryPool::PendingEntries));
      max_cache_bytes_ =
          std::max(max_cache_bytes_, node->get_node().get_worker().get_cache_account().total_bytes);
    }
  }

  EXPECT_LT(max_pending_bytes, 2 * mebibyte);  // The results take 7.8 MiB, as do the values.
  EXPECT_LT(max_cache_bytes_, 6 * mebibyte);
  expect_each_write_once();
}

TEST_F(LargeReplayScenario, NextLeaderCompletesAReplayWhoseBeginningHasCommitted) {
  crash_leader_before_writes();
  const LogIndex first_index = followers_[0]->get_raft_state(first_shard).get_commit_index();
  wait_until("some replayed writes have committed", [&] {
    return followers_[0]->get_raft_state(first_shard).get_commit_index() > first_index + 4;
  });
  ASSERT_EQ(cluster_->find_leader(first_shard), nullptr);
  for (SimulatedNode* node : followers_) {
    node->stop_process(Failure::PowerLoss);
    node->start_process();
  }
  leader_->start_process();

  expect_each_write_once();
}

// V2: without the third voter's log, the two unverified ones are a quorum only after the view.
TEST_F(LargeReplayScenario, ExceedsTheBacklogIfOnlyTheViewCanCommit) {
  crash_leader_before_writes();
  restrict_elections(followers_[0]);
  filter_messages<Append>(FilterAction::Drop, [&](const Envelope& envelope, const Append& append) {
    return envelope.destination == &leader_->get_host() && append.shard == first_shard &&
           !append.run.entries.empty();
  });
  for (SimulatedNode* node : followers_) {
    node->stop_process(Failure::PowerLoss);
    node->start_process();
  }
  leader_->start_process();

  wait_until(
      "a leader serves", [&] { return cluster_->find_leader(first_shard) != nullptr; },
      2 * options_.settings.get_stall_timeout());
  get_network().end_faults();
  expect_each_write_once();
}

class MultiShardResultScenario : public MemoryScenario,
                                 public testing::WithParamInterface<Consistency> {};

TEST_P(MultiShardResultScenario, IdleNodeAnswersReadWhoseResultsExceedItsOutputMemory) {
  options_.shard_count = 4;
  options_.replica_count = 1;
  start_client();
  const std::string value(100 * kibibyte, 'x');
  Request read(GetParam());
  for (ShardId shard{}; to_integer(shard) < options_.shard_count; shard = get_successor(shard)) {
    write_value("save", value, shard);
    read.get_field(get_key(shard), "save");
  }
  leader_->get_memory_budget().set_limit(MemoryPool::Output, value.size());
  const FilterId filter = filter_messages<ClientReply>(
      FilterAction::Stall, [](const Envelope&, const auto&) { return true; });
  const PendingReply pending_reply = submit_request(session_, read);
  run_for(30ms);
  EXPECT_LT(leader_->get_memory_budget().get_used_bytes(MemoryPool::Output), 2 * value.size());
  get_network().remove_filter(filter);

  const Reply reply = wait_for_reply(pending_reply);
  ASSERT_EQ(reply.status.message, "");
  for (const OperationResult& result : reply.results) {
    EXPECT_TRUE(result.value == value);
  }
}

// Each client repeats its read at once after a refusal.
TEST_P(MultiShardResultScenario, ConcurrentReadsDoNotRefuseEachOtherForEver) {
  options_.shard_count = 8;
  options_.replica_count = 1;
  start_client();
  const std::string value(2 * max_usual_request_bytes, 'x');
  Request read(GetParam());
  for (ShardId shard{}; to_integer(shard) < options_.shard_count; shard = get_successor(shard)) {
    write_value("save", value, shard);
    read.get_field(get_key(shard), "save");
  }
  leader_->get_memory_budget().set_limit(MemoryPool::Output, value.size());
  struct Reader {
    TestSession session;
    PendingReply reply;
    bool has_succeeded = false;
  };
  std::vector<Reader> readers(4);
  for (Reader& reader : readers) {
    reader.session = open_session();
    reader.session.id = reader.session.client->open_unrecorded_session();
  }
  read.set_timeout(30s);

  // The clients read their replies only once in 10 ms, so each result occupies the memory.
  for (int step = 0; step < 2000 && !std::ranges::all_of(readers, &Reader::has_succeeded); ++step) {
    const FilterId filter = filter_messages<ClientReply>(
        FilterAction::Stall, [](const Envelope&, const auto&) { return true; });
    for (Reader& reader : readers) {
      const bool has_reply = reader.reply && reader.reply->has_value();
      reader.has_succeeded = has_reply && (*reader.reply)->is_ok();
      if (!reader.reply || (has_reply && !reader.has_succeeded)) {
        reader.reply = submit_request(reader.session, read);
      }
    }
    run_for(10ms);
    get_network().remove_filter(filter);
    run_for(300us);
  }
  EXPECT_TRUE(std::ranges::all_of(readers, &Reader::has_succeeded));
}

INSTANTIATE_TEST_SUITE_P(EachConsistency, MultiShardResultScenario,
                         testing::Values(Causal, Strong));

TEST_F(MemoryScenario, SmallResultsOfATransactionDoNotRefuseItsLargeOne) {
  options_.shard_count = 2;
  options_.replica_count = 1;
  start_client();
  const std::size_t small_bytes = options_.settings.large_value_bytes / 2;
  write_value("small", std::string(small_bytes, 'x'));
  write_value("large", std::string(8 * small_bytes, 'x'), second_shard);
  leader_->get_memory_budget().set_limit(MemoryPool::Output, 4 * small_bytes);
  const FilterId filter = filter_messages<ClientReply>(
      FilterAction::Stall, [](const Envelope&, const auto&) { return true; });
  const PendingReply reply =
      submit_request(session_, make_get(Strong, "small").get_field(get_key(second_shard), "large"));
  run_for(30ms);
  get_network().remove_filter(filter);

  EXPECT_EQ(wait_for_reply(reply).status.message, "");
}

TEST_F(MemoryScenario, CausalReadWithLargeResultsRepeatsARefusedPartUntilItSucceeds) {
  options_.shard_count = 2;
  options_.replica_count = 1;
  start_client();
  const std::string value(2 * max_usual_request_bytes, 'x');
  write_value("save", value);
  write_value("save", value, second_shard);
  Reservation other_output = leader_->get_memory_budget().reserve_bytes(MemoryPool::Output, 0);
  const FilterId filter = filter_messages<ClientRequest>(
      FilterAction::Stall,
      [](const Envelope&, const auto& request) { return request.shard == second_shard; });
  const PendingReply reply =
      submit_request(session_, make_get(Causal, "save").get_field(get_key(second_shard), "save"));
  run_for(20ms);
  other_output.set_byte_count(1024 * mebibyte);
  get_network().remove_filter(filter);
  run_for(200ms);
  ASSERT_FALSE(reply->has_value());
  other_output.set_byte_count(0);

  EXPECT_TRUE(wait_for_reply(reply).results.at(1).value == value);
}

TEST_F(MemoryScenario, CausalReadReportsNoFailureBehindARefusedPart) {
  options_.shard_count = 2;
  options_.replica_count = 1;
  start_client();
  write_value("save", std::string(100 * kibibyte, 'x'));
  const Reservation other_output =
      leader_->get_memory_budget().reserve_bytes(MemoryPool::Output, 1024 * mebibyte);

  const Request read = make_get(Causal, "save").require_exists(get_key(second_shard), "absent");
  EXPECT_EQ(execute_request(session_, read).status.code, ErrorCode::Overloaded);
}

class LargeValueScenario : public MemoryScenario {
 protected:
  static constexpr int value_count = 200;
  static constexpr std::int64_t value_bytes = 64 * kibibyte;

  void store_values(const std::function<std::string(int)>& get_record_key) {
    start_sole_node();
    for (int index = 0; index < value_count; ++index) {
      execute_write(Request().set_field(get_record_key(index), std::to_string(1000 + index),
                                        std::string(value_bytes, 'x')));
    }
    empty_cache();
  }
  void store_large_record() {
    store_values([&](int) { return make_key(0); });
  }
};

TEST_F(LargeValueScenario, CountAndDeletionKeepNoValue) {
  store_large_record();
  const Request count = Request().count_prefix(make_key(0), "");

  EXPECT_EQ(execute_measured_request(count).results.at(0).get_integer(), value_count);
  EXPECT_LT(max_cache_bytes_, mebibyte / 2);
  EXPECT_EQ(execute_request(session_, Request().get_field(make_key(0), "1100")).results.at(0).value,
            std::string(value_bytes, 'x'));
  empty_cache();
  execute_measured_request(Request().delete_record(make_key(0)));
  EXPECT_LT(max_cache_bytes_, mebibyte / 2);
  EXPECT_EQ(execute_measured_request(count).results.at(0).get_integer(), 0);
}

TEST_F(LargeValueScenario, LookupsInAnyOrderReleaseEarlierValues) {
  store_large_record();
  Request request;
  for (int index = value_count - 1; index >= 0; --index) {
    request.get_size(make_key(0), std::to_string(1000 + index));
  }

  for (const OperationResult& result : execute_measured_request(request).results) {
    EXPECT_EQ(result.get_integer(), value_bytes);
  }
  EXPECT_LT(max_cache_bytes_, 5 * mebibyte);  // All values take 12.5 MiB.
}

TEST_F(LargeValueScenario, DescendingRangeReleasesSkippedFields) {
  store_large_record();
  Range range = Range::select_names("");
  range.direction = Direction::Descending;
  range.offset = value_count - 2;
  range.limit = 1;
  session_.id = session_.client->open_unrecorded_session();  // The checker has no field ranges.

  const Reply reply = execute_measured_request(Request().get_field_range(make_key(0), "", range));
  EXPECT_EQ(reply.results.at(0).fields.at(0).name, "1001");
  EXPECT_LT(max_cache_bytes_, 5 * mebibyte);
}

TEST_F(LargeValueScenario, SearchFromTheBackReleasesPassedElements) {
  start_sole_node();
  for (int index = 0; index < value_count; ++index) {
    execute_write(
        Request().push_back(make_key(0), "list", std::string(value_bytes, index == 0 ? 'a' : 'x')));
  }
  empty_cache();

  const Reply reply = execute_measured_request(
      Request().remove_elements(make_key(0), "list", std::string(value_bytes, 'a'), -1));
  EXPECT_EQ(reply.results.at(0).get_integer(), 1);
  EXPECT_LT(max_cache_bytes_, 5 * mebibyte);
}

TEST_F(LargeValueScenario, PacedCheckpointDoesNotKeepARecordThatReadsFill) {
  options_.settings.checkpoint_batch_bytes = 128 * kibibyte;
  store_large_record();
  execute_write(Request().increment_field(make_key(0), "version", 1));

  for (int index = 0; index < value_count; ++index) {
    execute_measured_request(Request().get_field(make_key(0), std::to_string(1000 + index)));
    ASSERT_LT(max_cache_bytes_, 3 * mebibyte) << "index=" << index;
    run_for(10ms);  // The store needs some milliseconds for a batch, even an urgent one.
  }
}

class ReplayedScanScenario : public LargeValueScenario {
 protected:
  void store_list() {
    options_.settings.cache_bytes = mebibyte;
    start_client();
    session_.id = session_.client->open_unrecorded_session();  // A history has no removals.
    followers_ = get_followers();
    for (int index = 0; index < value_count; ++index) {
      execute_write(Request().push_back(
          make_key(0), "list", index == value_count / 2 ? "a" : std::string(value_bytes, 'x')));
    }
    request_follower_checkpoints();
    run_for(2s);
  }

  void request_follower_checkpoints() {
    for (SimulatedNode* follower : followers_) {
      follower->request_checkpoint();
    }
  }

  void stall_stores(Duration duration) {
    for (SimulatedNode* follower : followers_) {
      follower->get_storage().set_extra_latency(DiskOperation::StoreWrite, duration);
    }
    execute_write(Request().increment_field(make_key(0), "version", 1));
    run_for(200ms);
    request_follower_checkpoints();
    run_for(100ms);
  }

  // Only the witnesses get the request, which compares every element. Sets max_cache_bytes_
  // and failover_duration_.
  void replay_removal(std::int64_t max_count) {
    SimulatedClient& client = *open_session().client;
    filter_requests(FilterAction::Drop, RequestKind::StrongWrite, leader_);
    submit_request({&client, client.open_unrecorded_session()},
                   Request().remove_elements(make_key(0), "list", "a", max_count));
    wait_for_witness_records(followers_, 1);
    client.crash_process(Failure::ProcessCrash);
    leader_->stop_process(Failure::ProcessCrash);
    while (failover_duration_ < 2min && cluster_->find_leader(first_shard) == nullptr) {
      run_for(50us);
      failover_duration_ += 50us;
      for (SimulatedNode* node : followers_) {
        max_cache_bytes_ = std::max(max_cache_bytes_,
                                    node->get_node().get_worker().get_cache_account().total_bytes);
      }
    }
    const Request read = Request().get_size(make_key(0), "list").set_timeout(10s);
    EXPECT_EQ(execute_request(session_, read).results.at(0).get_integer(), value_count - 1);
  }

  std::vector<SimulatedNode*> followers_;
  Duration failover_duration_{};
};

TEST_F(ReplayedScanScenario, ReleasesPassedElements) {
  store_list();
  replay_removal(2);
  EXPECT_LT(max_cache_bytes_, 5 * mebibyte);  // The list takes 12.5 MiB.
}

TEST_F(ReplayedScanScenario, ReleasesPassedElementsFromTheBack) {
  store_list();
  replay_removal(-2);
  EXPECT_LT(max_cache_bytes_, 5 * mebibyte);
}

TEST_F(ReplayedScanScenario, WaitsForTheStoreOfAChangedRecord) {
  store_list();
  stall_stores(1500ms);
  replay_removal(2);
  EXPECT_LT(max_cache_bytes_, 5 * mebibyte);
}

TEST_F(ReplayedScanScenario, CompletesWhileTheStoreHangs) {
  store_list();
  stall_stores(2 * options_.settings.get_stall_timeout());
  replay_removal(2);
  EXPECT_LT(failover_duration_, options_.settings.get_stall_timeout() + 10s);
}

class StalledStoreScenario : public LargeValueScenario {
 protected:
  static constexpr Duration stall_duration = 1500ms;

  void change_records_and_stall_store(int record_count) {
    for (int index = 0; index < record_count; ++index) {
      execute_write(Request().increment_field(make_key(index), "version", 1));
    }
    leader_->get_storage().set_extra_latency(DiskOperation::StoreWrite, stall_duration);
    leader_->request_checkpoint();
    run_for(100ms);
  }
};

TEST_F(StalledStoreScenario, SingleReadsOfAChangedRecordWaitForTheStore) {
  store_large_record();
  change_records_and_stall_store(1);

  for (int index = 0; index < value_count; ++index) {
    const Reply reply =
        execute_measured_request(Request().get_field(make_key(0), std::to_string(1000 + index)));
    EXPECT_EQ(reply.results.at(0).value, std::string(value_bytes, 'x'));
    ASSERT_LT(max_cache_bytes_, 3 * mebibyte) << "index=" << index;
    run_for(2ms);  // Loaded values are truncated at each tick.
  }
}

TEST_F(StalledStoreScenario, LookupsInManyChangedRecordsWaitForTheStore) {
  constexpr int record_count = 16;
  sole_cache_bytes_ = 4 * mebibyte;  // Each record is below a quarter of that.
  store_values([&](int index) { return make_key(index * record_count / value_count); });
  change_records_and_stall_store(record_count);
  Request request;
  for (int index = 0; index < value_count; ++index) {
    request.get_size(make_key(index * record_count / value_count), std::to_string(1000 + index));
  }

  for (const OperationResult& result : execute_measured_request(request).results) {
    EXPECT_EQ(result.get_integer(), value_bytes);
  }
  EXPECT_LT(max_cache_bytes_, 7 * mebibyte);
}

TEST_F(LargeValueScenario, DeletionOfManyRecordsReleasesTheirValues) {
  store_values([&](int index) { return make_key(index); });
  Request deletion;
  Request count;
  for (int index = 0; index < value_count; ++index) {
    deletion.delete_record(make_key(index));
    count.count_prefix(make_key(index), "");
  }

  execute_measured_request(deletion);
  EXPECT_LT(max_cache_bytes_, mebibyte);
  for (const OperationResult& result : execute_measured_request(count).results) {
    EXPECT_EQ(result.get_integer(), 0);
  }
}

}  // namespace
}  // namespace tandemkv::simulator
