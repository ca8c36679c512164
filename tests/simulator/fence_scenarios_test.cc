// R10 and R11.

#include <set>

#include "common/keys.h"
#include "common/shard_table.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;
using PendingFence = std::shared_ptr<std::optional<FenceResult>>;

class FenceScenario : public ScenarioTest {
 protected:
  FenceScenario() {
    // Otherwise S4 and T4 would cancel the writes that a fence must stop.
    options_.settings.witness_report_delay = 5s;
    options_.settings.lock_timeout = 2s;
  }

  void start_writer(bool use_witnesses = true) {
    start_cluster();
    fencing_client_ = open_session().client;
    writer_ = open_fenceable_session(use_witnesses);
    refusal_count_ = count_messages<ClientReply>(
        [](const Envelope&, const ClientReply& reply) { return reply.kind == ReplyKind::Fenced; });
  }

  TestSession open_fenceable_session(bool use_witnesses = true) {
    SimulatedClient& client = cluster_->create_client(
        {.default_timeout = 10s, .use_witnesses = use_witnesses, .is_fenceable = true});
    const TestSession session{&client, client.open_session()};
    for (const ShardId shard : list_shards()) {
      execute_request(session, make_get(Strong, "unused", shard));
    }
    run_for(2ms);
    return session;
  }

  [[nodiscard]] std::vector<ShardId> list_shards() const {
    std::vector<ShardId> shards;
    for (std::uint32_t shard = 0; shard < options_.shard_count; ++shard) {
      shards.push_back(ShardId{shard});
    }
    return shards;
  }

  PendingFence submit_fence() {
    auto fence = std::make_shared<std::optional<FenceResult>>();
    fencing_client_->fence_shards(list_shards(), 10s,
                                  [fence](const FenceResult& result) { *fence = result; });
    return fence;
  }
  FenceResult wait_for_fence(const PendingFence& fence) {
    wait_until("the fence ends", [&] { return fence->has_value(); });
    EXPECT_TRUE(fence->value().status.is_ok()) << fence->value().status.message;
    return fence->value();
  }
  void execute_fence() { EXPECT_TRUE(wait_for_fence(submit_fence()).status.is_ok()); }
  LogIndex get_fence_index() {
    return wait_for_leader().get_state(first_shard).get_committed().get_fence_index();
  }

  // Drops the writer's requests to shard. deliver_delayed_write delivers its first write.
  void delay_writer(ShardId shard = first_shard) {
    writer_filter_ = filter_messages<ClientRequest>(
        FilterAction::Drop, [shard, this](const Envelope& envelope, const ClientRequest& request) {
          if (envelope.source != &writer_.get_host() || request.shard != shard ||
              request.kind == RequestKind::Witness) {
            return false;
          }
          if (!delayed_write_) {
            delayed_write_ = {envelope.connection, std::string(envelope.payload)};
          }
          return true;
        });
  }
  void deliver_delayed_write() {
    get_network().inject_frame(delayed_write_.value().first, delayed_write_.value().second);
    run_for(20ms);
  }
  void submit_indeterminate_write(Request request) {
    ASSERT_EQ(execute_request(writer_, request.set_timeout(20ms)).status.code,
              ErrorCode::Indeterminate);
  }
  // Leaves a write in every follower's witness, and in no log.
  void leave_fenced_witness_records() {
    delay_writer();
    submit_indeterminate_write(make_claim("late"));
    wait_for_witness_records(get_followers(), 1);
    writer_.client->crash_process(Failure::PowerLoss);
    execute_fence();
  }

  [[nodiscard]] Request make_keyed_increment(ShardId key_shard) const {
    return Request()
        .increment_field(get_key(), "coins", 5)
        .set_idempotency_key(
            ShardTable(options_.shard_count).make_key_per_shard()[to_integer(key_shard)], 1h);
  }
  static TestSession open_unrecorded_session(const TestSession& session) {
    return {session.client, session.client->open_unrecorded_session()};
  }

  SimulatedClient* fencing_client_ = nullptr;
  TestSession writer_;
  std::shared_ptr<const int> refusal_count_;
  FilterId writer_filter_{};
  std::optional<std::pair<ConnectionId, std::string>> delayed_write_;
};

TEST_F(FenceScenario, RefusesIndeterminateWriteThatArrivesLater) {
  start_writer(/*use_witnesses=*/false);
  delay_writer();
  submit_indeterminate_write(make_claim("late"));
  execute_fence();
  deliver_delayed_write();

  EXPECT_EQ(*refusal_count_, 1);
  EXPECT_EQ(read_value("owner"), "absent");
}

// R12. Contention makes the key's part a leading prepare (T12), which precedes the other part.
TEST_F(FenceScenario, IndeterminateTransactionSendsNoFurtherPrepare) {
  options_.shard_count = 2;
  start_writer();
  const Request trade = Request()
                            .increment_field(get_key(), "count", 1)
                            .increment_field(get_key(second_shard), "count", 1);
  const TestSession rival = open_session();
  std::vector<PendingReply> replies;
  for (int count = 0; count < 12; ++count) {
    replies.push_back(submit_request(open_unrecorded_session(writer_), trade));
    replies.push_back(
        submit_request(open_unrecorded_session(rival), Request(trade).set_timeout(10s)));
  }
  for (const PendingReply& reply : replies) {
    ASSERT_TRUE(wait_for_reply(reply).is_ok());
  }
  run_for(5ms);
  const FilterId filter = filter_messages<ClientReply>(
      FilterAction::Drop, [this](const Envelope& envelope, const ClientReply& reply) {
        return envelope.destination == &writer_.get_host() && reply.shard == first_shard;
      });
  const auto prepare_count =
      count_messages<ClientRequest>([](const Envelope&, const ClientRequest& request) {
        return request.kind == RequestKind::Prepare && request.shard == second_shard;
      });
  writer_ = open_unrecorded_session(writer_);
  submit_indeterminate_write(
      Request(trade).set_idempotency_key(fmt::format("{{{}}}:order", get_key())));
  ASSERT_EQ(*prepare_count, 0);
  run_for(5ms);
  get_network().remove_filter(filter);
  // The cancellation is repeated on a new connection, and returns the yes vote.
  wait_for_leader().stop_process(Failure::ProcessCrash);
  wait_until("the write is resolved",
             [&] { return !writer_.client->get_core().has_unresolved_write(writer_.id); });

  EXPECT_EQ(*prepare_count, 0);
  EXPECT_EQ(execute_request(open_unrecorded_session(rival),
                            make_get(Strong, "count", second_shard).set_timeout(10s))
                .results.at(0)
                .value,
            "24");
}

TEST_F(FenceScenario, AppendsNewFenceForWriteThatFollowsTheLastOne) {
  start_writer(/*use_witnesses=*/false);
  execute_fence();
  ASSERT_TRUE(execute_request(writer_, make_get(Strong, "owner")).is_ok());
  delay_writer();
  submit_indeterminate_write(make_claim("late"));
  execute_fence();
  deliver_delayed_write();

  EXPECT_EQ(read_value("owner"), "absent");
}

TEST_F(FenceScenario, SucceedsOnlyAfterItsCommit) {
  start_writer();
  const FilterId filter = drop_appends();
  const PendingFence fence = submit_fence();
  run_for(50ms);
  EXPECT_FALSE(fence->has_value());
  get_network().remove_filter(filter);

  wait_for_fence(fence);
  EXPECT_GT(get_fence_index(), 0);
}

TEST_F(FenceScenario, ReplaySkipsFencedRecord) {
  start_writer();
  leave_fenced_witness_records();
  wait_for_leader().stop_process(Failure::ProcessCrash);

  EXPECT_EQ(read_value("owner"), "absent");
}

TEST_F(FenceScenario, ReplaySkipsRecordWhoseFenceIsOnlyInCheckpoints) {
  start_writer();
  leave_fenced_witness_records();
  write_value("other", "later");
  const std::vector<SimulatedNode*> followers = get_followers();
  for (SimulatedNode& node : cluster_->get_nodes()) {
    const std::uint64_t count = node.get_counters().checkpoints;
    node.request_checkpoint();
    wait_until("a checkpoint ends", [&] { return node.get_counters().checkpoints > count; });
  }
  wait_for_witness_records(followers, 1);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.stop_process(Failure::ProcessCrash);
  }
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.start_process();
  }

  EXPECT_EQ(read_value("owner"), "absent");
}

TEST_F(FenceScenario, ReplaysCompleteWriteBetweenTwoFences) {
  start_writer();
  execute_fence();
  run_for(min_fence_interval);
  ASSERT_TRUE(execute_request(writer_, make_get(Strong, "owner")).is_ok());
  const FilterId filter = drop_appends();
  ASSERT_TRUE(execute_request(writer_, make_claim("complete")).used_fast_path);
  const PendingFence fence = submit_fence();
  run_for(5ms);
  wait_for_leader().stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().remove_filter(filter);
  wait_for_fence(fence);

  EXPECT_EQ(read_value("owner"), "complete");
  EXPECT_EQ(wait_for_leader().get_counters().replayed_writes, 1);
}

// The witnesses still hold the first attempt, which a replay skips.
TEST_F(FenceScenario, RepeatOfFencedAttemptDoesNotCompleteOnItsWitnessRecords) {
  start_writer();
  execute_fence();
  run_for(100ms);
  const FilterId filter = drop_appends();
  const PendingReply reply = submit_request(writer_, make_claim("repeated"));
  run_for(20ms);
  ASSERT_EQ(*refusal_count_, 1);
  wait_for_leader().stop_process(Failure::PowerLoss);
  run_for(1ms);
  get_network().remove_filter(filter);

  ASSERT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(read_value("owner"), "repeated");
}

TEST_F(FenceScenario, RefusesWriteThatHasWaitedForLockAcrossTheFence) {
  options_.shard_count = 2;
  start_writer(/*use_witnesses=*/false);
  const FilterId filter = filter_requests(FilterAction::Stall, RequestKind::CommitTransaction);
  ASSERT_TRUE(execute_request(
                  open_session(),
                  make_set(Strong, "owner", "trader").set_field(get_key(second_shard), "item", "1"))
                  .is_ok());
  submit_request(writer_, make_set(Strong, "owner", "late"));
  run_for(20ms);
  ASSERT_EQ(wait_for_leader().get_replica(first_shard).get_leader()->get_waiting_count(), 1);
  writer_.client->crash_process(Failure::PowerLoss);
  execute_fence();
  get_network().remove_filter(filter);
  run_for(20ms);

  EXPECT_EQ(read_value("owner"), "trader");
}

TEST_F(FenceScenario, AbortsTransactionWithOneDelayedPart) {
  options_.shard_count = 2;
  start_writer(/*use_witnesses=*/false);
  delay_writer(second_shard);
  submit_indeterminate_write(
      make_set(Strong, "item", "traded").set_field(get_key(second_shard), "item", "traded"));
  ASSERT_FALSE(wait_for_leader().get_state(first_shard).get_committed().get_locks().is_empty());
  execute_fence();
  deliver_delayed_write();

  EXPECT_EQ(*refusal_count_, 1);
  EXPECT_EQ(read_value("item"), "absent");
  EXPECT_EQ(read_value("item", second_shard), "absent");
}

TEST_F(FenceScenario, RunsFencedWriteWithNewKeyAndAnswersItsRepeatAfterLaterFence) {
  options_.shard_count = 2;
  start_writer();
  int expected_coins = 0;
  for (const ShardId key_shard : list_shards()) {
    expected_coins += 5;
    for (const bool is_repeat : {false, true}) {
      execute_fence();
      const int refusal_count = *refusal_count_;
      const Reply reply =
          execute_request(open_unrecorded_session(writer_), make_keyed_increment(key_shard));

      ASSERT_TRUE(reply.is_ok()) << reply.status.message;
      EXPECT_GT(*refusal_count_, refusal_count);
      EXPECT_EQ(reply.is_repeat, is_repeat);
      EXPECT_EQ(reply.results.at(0).get_integer(), expected_coins);
    }
  }
}

TEST_F(FenceScenario, RunsFirstWriteOfClientThatKnowsNoIndex) {
  start_writer();
  execute_fence();
  SimulatedClient& client = cluster_->create_client({.is_fenceable = true});

  EXPECT_TRUE(execute_request({&client, client.open_session()}, make_claim("first")).is_ok());
  EXPECT_EQ(*refusal_count_, 1);
}

TEST_F(FenceScenario, RefusesDelayedFirstWriteOfClientThatKnowsNoIndex) {
  start_writer();
  SimulatedClient& client = cluster_->create_client({.use_witnesses = false, .is_fenceable = true});
  writer_ = {&client, client.open_session()};
  delay_writer();
  submit_indeterminate_write(make_claim("late"));
  execute_fence();
  deliver_delayed_write();

  EXPECT_EQ(read_value("owner"), "absent");
}

// The index of the first term is that of a longer log, as before a copy of the disks is put back.
TEST_F(FenceScenario, RefusesDelayedWriteOfClientThatKnewHigherIndexInEarlierTerm) {
  options_.settings.leader_return_delay = 1h;
  start_writer(/*use_witnesses=*/false);
  constexpr LogIndex high_index = 1'000'000;
  rewrite_messages<ClientReply>([](ClientReply& reply) {
    reply.commit_index = high_index;
    return true;
  });
  const auto high_bound_count = count_messages<ClientRequest>(
      [](const Envelope&, const auto& request) { return request.fence_bound > high_index; });
  for (const char* value : {"first", "second"}) {
    ASSERT_TRUE(execute_request(writer_, make_set(Strong, "other", value)).is_ok());
  }
  ASSERT_GT(*high_bound_count, 0);
  get_network().end_faults();
  wait_for_leader().stop_process(Failure::ProcessCrash);
  ASSERT_TRUE(execute_request(writer_, make_get(Strong, "owner")).is_ok());
  delay_writer();
  submit_indeterminate_write(make_claim("late"));
  execute_fence();
  deliver_delayed_write();

  EXPECT_EQ(read_value("owner"), "absent");
}

TEST_F(FenceScenario, DoesNotAffectNativeClient) {
  start_writer();
  const TestSession session = open_session();
  const auto bound_count = count_messages<ClientRequest>(
      [](const Envelope&, const ClientRequest& request) { return request.fence_bound != 0; });
  execute_fence();

  EXPECT_TRUE(execute_request(session, make_claim("native")).used_fast_path);
  EXPECT_EQ(*bound_count, 0);
}

TEST_F(FenceScenario, ContinuousFencesShareEntriesAndLetSlowWriteComplete) {
  start_writer(/*use_witnesses=*/false);
  get_network().delay_route(writer_.get_host(), wait_for_leader().get_host(), 100ms);
  const PendingReply reply = submit_request(writer_, make_claim("slow"));
  std::vector<PendingFence> fences;
  std::set<LogIndex> fence_indexes;
  while (fences.size() < 90) {
    fences.push_back(submit_fence());
    run_for(10ms);
    fence_indexes.insert(get_fence_index());
  }

  ASSERT_TRUE(reply->has_value());
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(fence_indexes.size(), 4);
  run_for(min_fence_interval);
  EXPECT_TRUE(std::ranges::all_of(fences, [](const PendingFence& fence) {
    return fence->has_value() && fence->value().status.is_ok();
  }));
}

TEST_F(FenceScenario, ContinuousFencesLetWriteCompleteIfCommitTakesLongerThanTheirInterval) {
  start_writer(/*use_witnesses=*/false);
  for (SimulatedNode& node : cluster_->get_nodes()) {
    node.get_storage().set_extra_latency(DiskOperation::WalWrite, 300ms);
  }
  std::vector<PendingFence> fences;
  PendingReply reply;
  while (fences.size() < 100) {
    fences.push_back(submit_fence());
    run_for(50ms);
    reply = reply ? reply : submit_request(writer_, make_set(Causal, "owner", "a"));
  }

  ASSERT_TRUE(reply->has_value()) << "refusal_count=" << *refusal_count_;
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(*refusal_count_, 1);
  std::ranges::for_each(fences, [this](const PendingFence& fence) { wait_for_fence(fence); });
}

TEST_F(FenceScenario, AnswersWaitersWhenLaterRequestAppendsTheFence) {
  start_writer();
  std::vector<PendingFence> fences;
  while (fences.size() < 1000) {
    fences.push_back(submit_fence());
    run_for(1ms);
    // min_fence_interval, a tick and a commit are less than 300 ms.
    ASSERT_TRUE(fences.size() <= 300 || fences[fences.size() - 300]->has_value())
        << "fence_count=" << fences.size();
  }
}

TEST_F(FenceScenario, ScanOmitsCounterRecordOfEarlierRelease) {
  start_writer();
  const TestSession session = open_unrecorded_session(writer_);
  Request write;
  write.increment_field("\xFF\xFFtandemkv:fence:{0}", "command_count", 1)
      .set_field("user", "f", "1");
  ASSERT_TRUE(execute_request(session, write.permit_reserved_keys()).is_ok());

  EXPECT_EQ(execute_request(session, Request().scan_keys("", "", 100)).results.at(0).elements,
            std::vector<std::string>{"user"});
}

TEST_F(FenceScenario, LearnsEpochOfLeaderThatFollowsDeposedOne) {
  start_writer();
  const Epoch old_epoch = fencing_client_->get_core().make_token().epoch;
  depose_leader();
  wait_for_fence(submit_fence());

  EXPECT_GT(fencing_client_->get_core().make_token().epoch, old_epoch);
}

}  // namespace
}  // namespace tandemkv::simulator
