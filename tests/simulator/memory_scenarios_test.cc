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
    options_.settings.cache_bytes = mebibyte;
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

INSTANTIATE_TEST_SUITE_P(EachConsistency, MultiShardResultScenario,
                         testing::Values(Causal, Strong));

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
