// CB1 to CB6.

#include "node/heartbeat.h"
#include "raft/entry_checksum.h"
#include "simulator/cluster/change_history.h"
#include "tests/simulator/role_support.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

using enum Consistency;

class LoggedCutScenario : public ScenarioTest {
 protected:
  LoggedCutScenario() {
    options_.shard_count = 2;
    options_.settings.cut_interval = 1h;  // Only tick_shard then advances the epoch.
  }

  void run_on_leader(ShardId shard, const std::function<void(ShardLeader&)>& action) {
    SimulatedNode& node = wait_for_leader(shard);
    bool has_run = false;
    node.get_process().post_event([&] {
      action(*node.find_replica(shard)->get_leader());
      has_run = true;
    });
    wait_until("the leader runs the action", [&] { return has_run; });
  }
  void tick_shard(ShardId shard) {
    const Epoch epoch = wait_for_leader(shard).get_node().get_links().get_highest_epoch();
    run_on_leader(shard, [&](ShardLeader& leader) { leader.advance_epoch(epoch); });
  }
  // Returns a session, and leaves both shards at one served epoch with a confirmed lead.
  TestSession start_with_equal_epochs() {
    start_cluster();
    const TestSession session = open_session();
    run_for(1s);
    tick_shard(first_shard);
    write_traced_value(session, first_shard);
    write_traced_value(session, second_shard);
    run_for(1s);
    return session;
  }
  // It follows the previous one.
  void write_traced_value(const TestSession& session, ShardId shard) {
    const std::string value = make_traced_value(write_count_ + 1, {write_count_});
    ++write_count_;
    ASSERT_TRUE(execute_request(session, make_set(Causal, "trace", value, shard)).is_ok());
  }
  std::size_t count_complete_cuts() { return cluster_->get_cuts().list_complete_cuts().size(); }
  LogIndex get_last_index(ShardId shard) {
    return wait_for_leader(shard).get_raft_state(shard).get_log().get_last_index();
  }
  // Reads the shard's whole log as an archiver does, and returns its entries.
  std::vector<std::string> read_log(ShardId shard) {
    std::vector<std::string> entries;
    Position position;
    ChangeFeed feed(
        {{shard, 1}}, /*start_time_ms=*/0,
        [&](const LoggedRun& item) {
          EXPECT_EQ(item.run.previous, position);
          for (Decoder decoder(item.run.entries); !decoder.is_at_end();) {
            std::string_view entry;
            decoder(entry);
            position = {item.run.term, position.index + 1};
            EXPECT_TRUE(is_entry_intact(shard, position, entry));
            entries.emplace_back(entry);
          }
        },
        [](ShardId, const HistoryGap&) { ADD_FAILURE() << "the log has a gap"; });
    const LogIndex last_index = get_last_index(shard);
    run_change_feed(*cluster_, feed, 20s, [&] { return position.index >= last_index; });
    return entries;
  }
  CutDetail read_last_cut(ShardId shard) {
    CutDetail detail;
    for (const std::string& bytes : read_log(shard)) {
      if (const auto entry = decode_trusted<Entry>(bytes); entry.kind == EntryKind::Cut) {
        detail = decode_trusted<CutDetail>(entry.detail);
      }
    }
    return detail;
  }

 private:
  std::uint64_t write_count_ = 0;
};

TEST_F(LoggedCutScenario, IdleClusterCompletesOneCutPerInterval) {
  options_.settings.cut_interval = 1s;
  options_.shard_count = 5;
  start_cluster();
  run_for(3s);
  const std::size_t cut_count = count_complete_cuts();
  const CutDetail first_cut = read_last_cut(second_shard);
  run_for(10s);
  const CutDetail last_cut = read_last_cut(second_shard);

  EXPECT_NEAR(count_complete_cuts() - cut_count, 10, 1);
  EXPECT_NEAR(to_integer(last_cut.last_epoch) - to_integer(first_cut.last_epoch), 10, 1);
  EXPECT_TRUE(last_cut.is_time_precise);
  EXPECT_NEAR(last_cut.time_ms, wait_for_leader().get_process().get_wall_time_ms() - 500, 600);
}

TEST_F(LoggedCutScenario, LaterCutCorrectsTimeOfSuspendedLeader) {
  const TestSession session = start_with_equal_epochs();
  EXPECT_EQ(read_last_cut(first_shard).correction.end_ms, 0);
  SimulatedNode& leader = wait_for_leader();
  const Process& peer = get_followers().front()->get_process();
  const FilterId filter =
      filter_messages<Heartbeat>(FilterAction::Drop, [&](const Envelope& envelope, const auto&) {
        return envelope.destination == &leader.get_host();
      });
  leader.get_process().suspend_machine();
  run_for(200ms);
  leader.get_process().set_paused(false);
  const std::int64_t write_time_ms = peer.get_wall_time_ms();
  write_traced_value(session, first_shard);
  tick_shard(first_shard);
  get_network().remove_filter(filter);
  run_for(1s);
  const CutDetail early_cut = read_last_cut(first_shard);
  ASSERT_LT(early_cut.time_ms, write_time_ms);

  for (int count = 0; count < 2; ++count) {
    tick_shard(first_shard);
    const CutDetail cut = read_last_cut(first_shard);
    EXPECT_TRUE(cut.correction.has_time(early_cut.time_ms));
    EXPECT_GE(cut.correction.end_ms, write_time_ms);
  }
}

TEST_F(LoggedCutScenario, RequestClosesCutBeforeItRuns) {
  const TestSession session = start_with_equal_epochs();
  const std::size_t cut_count = count_complete_cuts();
  tick_shard(first_shard);
  write_traced_value(session, first_shard);
  write_traced_value(session, second_shard);
  tick_shard(second_shard);
  run_for(100ms);

  EXPECT_EQ(count_complete_cuts(), cut_count + 1);
}

TEST_F(LoggedCutScenario, TickHoldsNoCausalRequestWithoutQuorum) {
  const TestSession session = start_with_equal_epochs();
  const FilterId filter = drop_appends(second_shard);
  const LogIndex last_index = get_last_index(second_shard);
  tick_shard(first_shard);
  write_traced_value(session, first_shard);
  const PendingReply reply = submit_request(session, make_get(Causal, "trace", second_shard));
  run_for(5ms);

  EXPECT_TRUE(reply->has_value());
  EXPECT_EQ(get_last_index(second_shard), last_index + 1);
  get_network().remove_filter(filter);
}

TEST_F(LoggedCutScenario, NewLeaderClosesCutWithoutTick) {
  const TestSession session = start_with_equal_epochs();
  SimulatedNode& leader = wait_for_leader();
  ASSERT_NE(&leader, &wait_for_leader(second_shard));
  const std::size_t cut_count = count_complete_cuts();
  leader.stop_process(Failure::ProcessCrash);
  write_traced_value(session, first_shard);
  run_for(100ms);
  write_traced_value(session, first_shard);
  write_traced_value(session, second_shard);
  run_for(100ms);

  EXPECT_GT(count_complete_cuts(), cut_count);
}

// The old leader's entry is lost with the purchase, which the new leader replays.
TEST_F(LoggedCutScenario, CompletesNoCutThatReplayedWriteMayPrecede) {
  const TestSession session = start_with_equal_epochs();
  const FilterId filter = drop_appends();
  const Request purchase = make_set(Strong, "item", make_traced_value(100, {}));
  ASSERT_TRUE(execute_request(session, purchase).used_fast_path);
  tick_shard(second_shard);
  ASSERT_TRUE(execute_request(session, make_get(Causal, "item", second_shard)).is_ok());
  const Epoch epoch = read_last_cut(second_shard).last_epoch;
  wait_for_leader().stop_process(Failure::PowerLoss);
  get_network().remove_filter(filter);
  EXPECT_EQ(read_value("item"), make_traced_value(100, {}));

  EXPECT_FALSE(cluster_->get_cuts().list_complete_cuts().contains(epoch));
}

TEST_F(LoggedCutScenario, PausedLeaderAppendsNoCut) {
  const TestSession session = start_with_equal_epochs();
  run_on_leader(second_shard, [](ShardLeader& leader) { leader.pause_writes(1s); });
  const LogIndex last_index = get_last_index(second_shard);
  tick_shard(first_shard);
  write_traced_value(session, first_shard);
  ASSERT_TRUE(execute_request(session, make_get(Causal, "trace", second_shard)).is_ok());

  EXPECT_EQ(get_last_index(second_shard), last_index);
}

TEST_F(LoggedCutScenario, NamesOldestLockAndKeptResult) {
  const TestSession session = start_with_equal_epochs();
  filter_requests(FilterAction::Drop, RequestKind::CommitTransaction);
  const std::array indexes{get_last_index(first_shard) + 1, get_last_index(second_shard) + 1};
  Request trade = make_set(Strong, "item", "sold");
  trade.set_field(get_key(second_shard), "item", "bought").set_decider(get_key(second_shard));
  ASSERT_TRUE(execute_request(session, trade).is_ok());

  for (const ShardId shard : {first_shard, second_shard}) {
    tick_shard(shard);
    EXPECT_EQ(read_last_cut(shard).oldest_open_index, indexes.at(to_integer(shard)));
    EXPECT_GT(get_last_index(shard), indexes.at(to_integer(shard)));
  }
}

TEST_F(LoggedCutScenario, CutBehindSplitLacksHashesOfChild) {
  start_with_equal_epochs();
  const Epoch epoch = wait_for_leader().get_node().get_links().get_highest_epoch();
  run_on_leader(first_shard, [&](ShardLeader& leader) {
    EXPECT_EQ(leader.append_split(1000).message, "");
    leader.advance_epoch(epoch);
  });

  EXPECT_EQ(read_last_cut(first_shard).hashes, (HashRange{0, 999}));
}

TEST_F(LoggedCutScenario, StandbyClosesNoCutAndFencedShardSaysSoToItsReader) {
  options_.settings.cut_interval = 200ms;
  start_cluster();
  run_for(1s);
  EXPECT_FALSE(read_last_cut(first_shard).is_fenced);
  submit_role_change(wait_for_leader(), first_shard, {ShardRole::Standby, "first"});
  run_for(1s);
  const std::size_t cut_count = count_complete_cuts();
  run_for(1s);
  EXPECT_EQ(count_complete_cuts(), cut_count);

  const FenceLabel fence{.fence_id = 7, .archive_id = 8, .request_number = 9};
  submit_role_change(wait_for_leader(), first_shard, {ShardRole::Fenced, "second", fence});
  run_for(1s);
  EXPECT_TRUE(read_last_cut(first_shard).is_fenced);
  EXPECT_EQ(read_last_cut(first_shard).fence, fence);
  // A feed that does not follow the log ends only at a confirmed leader (Y6).
  ChangeFeed feed(
      {}, {{first_shard, 1}}, /*follows_log=*/false, [](const LoggedWrite&) {},
      [](ShardId, const HistoryGap&) {});
  run_change_feed(*cluster_, feed, 5s);
  EXPECT_FALSE(cluster_->has_violation());
}

TEST_F(LoggedCutScenario, ReadsEachCommittedEntryOnceAcrossTerms) {
  options_.settings.wal_segment_bytes = 4096;
  const TestSession session = start_with_equal_epochs();
  for (int count = 0; count < 100; ++count) {
    write_traced_value(session, first_shard);
  }
  run_for(100ms);
  const FilterId filter = drop_appends();
  write_traced_value(session, first_shard);
  SimulatedNode& leader = wait_for_leader();
  run_for(10ms);
  leader.stop_process(Failure::ProcessCrash);
  get_network().remove_filter(filter);
  write_value("item", "sword");

  std::vector<std::uint64_t> numbers;
  for (const std::string& entry : read_log(first_shard)) {
    if (const std::uint64_t number = find_traced_number(entry); number > 2) {
      numbers.push_back(number);
    }
  }
  ASSERT_EQ(numbers.size(), 100);
  EXPECT_EQ(numbers.back(), 102);
}

}  // namespace
}  // namespace tandemkv::simulator
