// L4: a replica whose memory changes an entry neither applies it nor passes it on.

#include <gmock/gmock.h>

#include "raft/legacy_entries.h"
#include "simulator/cluster/change_history.h"
#include "simulator/entry_faults.h"
#include "tests/simulator/scenario_fixture.h"

namespace tandemkv::simulator {
namespace {

class EntryChecksumScenario : public ScenarioTest {
 protected:
  EntryChecksumScenario() {
    options_.replica_count = 3;
    options_.settings.leader_return_delay = 1h;
  }

  void start_replicas() {
    start_cluster();
    write_value("owner", "player:1");
    leader_ = &wait_for_leader();
    follower_ = get_followers().front();
  }

  static const RaftState& get_raft(const SimulatedNode* node) {
    return node->get_raft_state(first_shard);
  }
  static LogIndex get_last_index(const SimulatedNode* node) {
    return get_raft(node).get_log().get_last_index();
  }
  // The entry of a write ends with its value.
  static void change_value(SimulatedNode* node, LogIndex index) {
    change_log_entry(*node, first_shard, index, -1);
  }

  // Returns the index of its entry, which the leader has not flushed yet.
  LogIndex write_causal_value() {
    EXPECT_TRUE(execute_request(open_session(), make_set(Consistency::Causal, "owner", "player:2"))
                    .is_ok());
    return get_last_index(leader_);
  }

  void change_unapplied_entry_of_follower() {
    const LogIndex index = write_causal_value();
    wait_until("the follower has the entry", [&] { return get_last_index(follower_) == index; });
    ASSERT_LT(follower_->get_state(first_shard).get_applied_index(), index);
    change_value(follower_, index);
  }

  // Only the leader's WAL gets the wrong value.
  void change_entry_during_wal_write() {
    const FilterId filter = drop_appends();
    const LogIndex index = write_causal_value();
    change_value(leader_, index);
    run_for(20ms);
    change_value(leader_, index);
    get_network().remove_filter(filter);
    wait_until("the entry commits", [&] { return get_raft(leader_).get_commit_index() >= index; });
  }

  void wait_for_trust(const SimulatedNode* node, Trust trust) {
    wait_until("the replica's trust changes", [&] { return get_raft(node).get_trust() == trust; });
  }

  SimulatedNode* leader_ = nullptr;
  SimulatedNode* follower_ = nullptr;
};

TEST_F(EntryChecksumScenario, FollowerRefusesChangedAppendAndGetsItAgain) {
  start_replicas();
  std::string changed_entries;
  rewrite_messages<Append>([&](Append& append) {
    if (!changed_entries.empty() || !append.run.entries.ends_with("player:2")) {
      return false;
    }
    changed_entries = append.run.entries;
    changed_entries.back() = '9';
    append.run.entries = changed_entries;
    return true;
  });
  const auto refusal_count = count_messages<AppendReply>(
      [](const Envelope&, const AppendReply& reply) { return reply.bad_index != 0; });

  write_value("owner", "player:2");
  get_network().end_faults();

  EXPECT_EQ(*refusal_count, 1);
  EXPECT_EQ(&wait_for_leader(), leader_);
  for (const SimulatedNode& node : cluster_->get_nodes()) {
    EXPECT_EQ(get_raft(&node).get_trust(), Trust::Verified);
  }
}

TEST_F(EntryChecksumScenario, FollowerDiscardsChangedEntryAndCountsOnlyOnceItHasItAgain) {
  start_replicas();
  change_unapplied_entry_of_follower();
  filter_messages<Append>(FilterAction::Drop, [&](const Envelope& envelope, const Append& append) {
    return envelope.destination == &follower_->get_host() && !append.run.entries.empty();
  });

  wait_for_trust(follower_, Trust::Excluded);
  run_for(3s);
  EXPECT_EQ(get_raft(follower_).get_trust(), Trust::Excluded);

  get_network().end_faults();
  wait_for_trust(follower_, Trust::Verified);
  EXPECT_EQ(follower_->get_counters().installed_snapshots, 0);
}

TEST_F(EntryChecksumScenario, LeaderDiscardsChangedEntryThatItHasNotSent) {
  start_replicas();

  change_value(leader_, write_causal_value());

  wait_for_trust(leader_, Trust::Excluded);
  EXPECT_NE(&wait_for_leader(), leader_);
  EXPECT_EQ(read_value("owner"), "player:1");
  wait_for_trust(leader_, Trust::Verified);
  // Its WAL has the bad entry, and the later log that has replaced it.
  run_for(100ms);
  leader_->stop_process(Failure::ProcessCrash);
  leader_->start_process();
  EXPECT_EQ(get_raft(leader_).get_trust(), Trust::Verified);
}

TEST_F(EntryChecksumScenario, LeaderDiscardsEntryThatChangesBeforeItsCommit) {
  start_replicas();
  const LogIndex index = write_causal_value();
  wait_until("the follower has the entry", [&] { return get_last_index(follower_) == index; });
  ASSERT_LT(get_raft(leader_).get_commit_index(), index);

  change_value(leader_, index);

  wait_for_trust(leader_, Trust::Excluded);
  EXPECT_EQ(read_value("owner"), "player:2");
}

TEST_F(EntryChecksumScenario, SoleReplicaServesWithoutChangedEntryAfterVouch) {
  options_.replica_count = 1;
  start_cluster();
  write_value("owner", "player:1");
  leader_ = &wait_for_leader();
  change_value(leader_, write_causal_value());
  wait_for_trust(leader_, Trust::Excluded);
  run_for(3s);
  ASSERT_FALSE(leader_->is_leader(first_shard));
  ASSERT_TRUE(get_raft(leader_).get_hard_state().is_exclusion_revocable);

  leader_->get_process().post_event(
      [&] { leader_->find_replica(first_shard)->get_raft().vouch_for_disk(); });

  EXPECT_EQ(read_value("owner"), "player:1");
  leader_->stop_process(Failure::ProcessCrash);
  leader_->start_process();
  EXPECT_EQ(get_raft(leader_).get_trust(), Trust::Verified);
}

TEST_F(EntryChecksumScenario, WinnerOfElectionDoesNotLeadWithChangedEntry) {
  start_replicas();
  change_unapplied_entry_of_follower();
  restrict_elections(follower_);
  leader_->stop_process(Failure::ProcessCrash);

  wait_until("the follower wins", [&] { return follower_->get_counters().won_elections > 0; });

  EXPECT_FALSE(follower_->is_leader(first_shard));
  EXPECT_EQ(get_raft(follower_).get_trust(), Trust::Excluded);
}

TEST_F(EntryChecksumScenario, ReplicaThatCatchesUpRefusesAppliedEntryOfLeader) {
  start_replicas();
  follower_->stop_process(Failure::ProcessCrash);
  const LogIndex index = write_causal_value();
  wait_until("the entry commits", [&] { return get_raft(leader_).get_commit_index() >= index; });
  change_value(leader_, index);

  follower_->start_process();

  wait_until("the leader is rebuilt",
             [&] { return leader_->get_counters().installed_snapshots > 0; });
  EXPECT_EQ(read_value("owner"), "player:2");
}

TEST_F(EntryChecksumScenario, RecoveryExcludesReplicaWithChangedEntryInWal) {
  start_replicas();
  change_entry_during_wal_write();

  leader_->stop_process(Failure::ProcessCrash);
  leader_->start_process();

  EXPECT_EQ(get_raft(leader_).get_trust(), Trust::Excluded);
  EXPECT_EQ(read_value("owner"), "player:2");
}

TEST_F(EntryChecksumScenario, SnapshotReplacesCatchUpFromChangedWal) {
  options_.settings.retained_log_bytes = 1;
  start_replicas();
  follower_->stop_process(Failure::ProcessCrash);
  change_entry_during_wal_write();
  wait_until("the leader trims its log", [&] {
    return get_raft(leader_).get_log().get_base_index() == get_last_index(leader_);
  });

  follower_->start_process();

  wait_until("the follower is rebuilt",
             [&] { return follower_->get_counters().installed_snapshots > 0; });
  EXPECT_GT(leader_->get_counters().bad_entries, 0);
}

TEST_F(EntryChecksumScenario, HistoryComesFromOtherReplicaThanChangedWal) {
  start_replicas();
  change_entry_during_wal_write();
  write_value("owner", "player:4");
  std::vector<std::string> values;
  ChangeFeed feed(
      {}, {{first_shard, 1}}, /*follows_log=*/false,
      [&](const LoggedWrite& write) { values.emplace_back(write.changes.at(0).value); },
      [&](ShardId /*shard*/, const HistoryGap& /*gap*/) { values.emplace_back("gap"); });

  run_change_feed(*cluster_, feed, 60s);

  EXPECT_THAT(values, testing::ElementsAre("player:1", "player:2", "player:4"));
}

TEST_F(EntryChecksumScenario, SubscriptionResumesWithGapAfterChangedEntry) {
  start_replicas();
  const TestSession session = open_session();
  std::vector<NotificationKind> kinds;
  session.client->subscribe_key(
      get_key(), [&](const Notification& notification) { kinds.push_back(notification.kind); },
      /*is_recorded=*/false);
  wait_until("the client is subscribed", [&] { return !kinds.empty(); });
  // A connection loses a suffix. The reply to a renewal would confirm the notice before it.
  const FilterId filter = get_network().add_filter([&](const Envelope& envelope) {
    return envelope.source == &leader_->get_host() && envelope.destination == &session.get_host()
               ? FilterAction::Drop
               : FilterAction::Deliver;
  });
  write_value("owner", "player:2");
  change_value(leader_, get_last_index(leader_));
  get_network().remove_filter(filter);

  get_network().reset_connections(session.get_host(), leader_->get_host());

  wait_until("the subscription resumes", [&] { return kinds.size() > 1; });
  EXPECT_EQ(kinds[1], NotificationKind::Gap);
  session.client->crash_process(Failure::ProcessCrash);
}

// The parameter says whether the change also removes the checksum.
class ViewChecksumScenario : public EntryChecksumScenario,
                             public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, ViewChecksumScenario, testing::Bool());

TEST_P(ViewChecksumScenario, FollowerDoesNotStoreChangedAnnouncementOfView) {
  start_replicas();
  std::string changed_view;
  rewrite_messages<Append>([&](Append& append) {
    if (append.shard != first_shard || append.pending_view.empty()) {
      return false;
    }
    changed_view = append.pending_view;
    changed_view[1] ^= 1;
    if (GetParam()) {  // The form without a checksum.
      changed_view = static_cast<char>(get_entry_kind(changed_view)) +
                     std::string(get_entry_body(changed_view));
    }
    append.pending_view = changed_view;
    append.run.entries = {};
    append.sequence = 0;
    return true;
  });
  const Position announced_view = get_raft(follower_).get_hard_state().announced_view.position;
  SimulatedNode& other_follower = *get_followers().back();

  other_follower.stop_process(Failure::PowerLoss);
  other_follower.start_process();
  wait_until("the leader appends a view", [&] { return get_raft(leader_).has_pending_view(); });
  run_for(20ms);
  get_network().end_faults();

  EXPECT_GT(follower_->get_counters().bad_entries, 0);
  EXPECT_EQ(get_raft(follower_).get_hard_state().announced_view.position, announced_view);
}

// The replica has no earlier entry of the term, from which it could infer that one needs a
// checksum.
TEST_F(EntryChecksumScenario, FollowerRefusesFirstRunOfTermThatParsesWithoutChecksums) {
  start_replicas();
  const Term first_term = get_raft(leader_).get_term();
  std::string changed_entries;
  rewrite_messages<Append>([&](Append& append) {
    if (!changed_entries.empty() || append.shard != first_shard || append.run.term <= first_term) {
      return false;
    }
    append.run.entries = changed_entries =
        encode_to_string(encode_to_string(Entry{.kind = EntryKind::Marker, .detail = "phantom"}));
    return true;
  });
  const auto refusal_count = count_messages<AppendReply>(
      [](const Envelope&, const AppendReply& reply) { return reply.bad_index != 0; });

  leader_->stop_process(Failure::ProcessCrash);

  EXPECT_EQ(read_value("owner"), "player:1");
  EXPECT_EQ(*refusal_count, 1);
  get_network().end_faults();
}

// The plain reply would confirm the entry that the follower has not received.
TEST_F(EntryChecksumScenario, FollowerRefusesKnownEntryWhoseSizeCoversNextEntry) {
  start_replicas();
  const LogIndex known_index = get_last_index(leader_);
  wait_until("the follower has the entry",
             [&] { return get_last_index(follower_) == known_index; });
  std::string changed_entries;
  rewrite_messages<Append>([&](Append& append) {
    if (!changed_entries.empty() || !append.run.entries.ends_with("player:2")) {
      return false;
    }
    --append.run.previous.index;
    append.run.entries = changed_entries =
        encode_to_string("known entry" + std::string(append.run.entries));
    return true;
  });
  const auto refusal_count = count_messages<AppendReply>(
      [](const Envelope&, const AppendReply& reply) { return reply.bad_index != 0; });

  write_value("owner", "player:2");

  EXPECT_EQ(*refusal_count, 1);
  get_network().end_faults();
}

}  // namespace
}  // namespace tandemkv::simulator
