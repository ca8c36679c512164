// Raft alone, with opaque entries and no other part of a node.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "raft/entry_checksum.h"
#include "raft/raft.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;

const std::vector<NodeId> voters = {NodeId{1}, NodeId{2}, NodeId{3}};

std::string make_opaque_entry(std::string_view body) { return '\1' + std::string(body); }

struct ManualClock final : Clock {
  [[nodiscard]] Instant get_time() const override { return time; }
  [[nodiscard]] Duration get_wall_time() const override { return {}; }
  Instant time = Instant(std::chrono::hours(1));
};

// Discards its records, since no member restarts.
struct ManualWal final : Wal {
  Result<WalRecovery> recover_frames(std::string_view, WalPosition, BootId,
                                     const std::function<void(std::string_view)>&) override {
    return WalRecovery{};
  }
  std::string start_writing() override { return {}; }
  ByteBuffer& get_open_buffer() override { return buffer; }
  [[nodiscard]] BatchNumber get_open_batch() const override { return open_batch; }
  [[nodiscard]] BatchNumber get_durable_batch() const override { return durable_batch; }
  [[nodiscard]] bool is_writing() const override { return durable_batch + 1 != open_batch; }
  void start_write() override {
    buffer.clear_contents();
    ++open_batch;
  }
  std::string start_checkpoint() override { return {}; }
  void release_segments(std::string_view) override {}
  [[nodiscard]] std::uint64_t get_live_bytes() const override { return 0; }
  [[nodiscard]] const WalBoundary& get_durable_end() const override { return end; }
  [[nodiscard]] std::uint64_t count_bytes_from(WalPosition) const override { return 0; }
  void limit_spare_bytes(std::uint64_t) override {}
  void retain_segments(WalPosition) override {}
  void renew_marker() override {}
  SegmentNumber retire_segments() override { return {}; }
  [[nodiscard]] bool has_retired_segments() const override { return false; }
  void read_slice(const WalBoundary&, std::size_t, std::function<void(const WalSlice&)>) override {}

  ByteBuffer buffer;
  BatchNumber open_batch = 1;
  BatchNumber durable_batch = 0;
  WalBoundary end;
};

// The id of a connection is that of the receiving node.
struct BufferTransport final : Transport {
  ConnectionId open_connection(const std::string&, TransportHandler&) override { return {}; }
  void close_connection(ConnectionId) override {}
  ByteBuffer* get_output(ConnectionId connection) override { return &outputs[connection]; }
  [[nodiscard]] std::size_t get_queued_bytes(ConnectionId) const override { return 0; }
  [[nodiscard]] Rights get_rights(ConnectionId) const override { return {}; }
  void set_frame_limit(ConnectionId, std::size_t) override {}

  std::map<ConnectionId, ByteBuffer> outputs;
};

struct FixedPeers final : PeerChannel {
  FixedPeers(NodeId own_node, const Settings& settings, const Clock& clock, Transport& transport,
             GroupCommit& group_commit)
      : PeerChannel(transport, group_commit) {
    set_boot_id(BootId{to_integer(own_node)});
    for (const NodeId node : voters) {
      if (node != own_node) {
        const ConnectionId connection{to_integer(node)};
        windows.emplace_back(settings, clock, transport).reset_connection(connection, {});
        states[node] = {.connection = connection,
                        .boot_id = BootId{to_integer(node)},
                        .is_alive = true,
                        .window = &windows.back(),
                        .stream = &streams.emplace_back(0)};
      }
    }
  }
  const PeerState& get_peer(NodeId node) override {
    return states.contains(node) ? states[node] : own_state_;
  }
  void announce_epoch(Epoch) override {}
  [[nodiscard]] Epoch get_highest_epoch() const override { return Epoch::None; }

  std::deque<SendWindow> windows;
  std::deque<AppendStream> streams;
  std::map<NodeId, PeerState> states;
};

struct GroupMember final : VoteRecordSource, CandidateState {
  GroupMember(NodeId node, const Clock& clock)
      : group_commit(config.settings, clock, wal, transport),
        peers(node, config.settings, clock, transport, group_commit),
        flush_schedule(config, clock, group_commit),
        environment{node,  voters.size(), config.settings, clock,    random,
                    peers, group_commit,  flush_schedule,  counters, current_cluster_version} {
    raft.set_initial_trust(Trust::Verified);
  }
  [[nodiscard]] std::vector<std::string_view> get_vote_records(Position) const override {
    return {};
  }

  bool prepare_to_lead() override { return true; }

  void handle_events(RaftEvents events) {
    if (events.has_won_election) {
      raft.get_leader()->start_term(Epoch::None);
      raft.get_leader()->append_first_view();
    }
  }
  void handle_frame(NodeId sender, std::string_view payload) {
    if (get_frame_type<MessageType>(payload) == StreamReply::type) {
      std::vector<AppendReply> replies;
      peers.get_peer(sender).stream->take_replies(decode_trusted<StreamReply>(payload.substr(1)),
                                                  replies);
      for (const AppendReply& reply : replies) {
        handle_events(raft.handle_message(sender, reply));
      }
    }
    const auto try_message = [&](auto message) {
      if (get_frame_type<MessageType>(payload) == message.type) {
        ASSERT_TRUE(decode_frame(payload, message));
        handle_events(raft.handle_message(sender, message));
      }
    };
    std::apply(
        [&](auto... messages) { (try_message(messages), ...); },
        std::tuple<Append, AppendReply, VoteRequest, VoteReply, ShardSignal, StoredIndexes>());
  }
  void run_tick() {
    handle_events(raft.run_timers());
    if (RaftLeader* leader = raft.get_leader()) {
      leader->flush_log();
    }
    peers.send_stream_reply();
    group_commit.start_due_write(0);
    wal.durable_batch = is_disk_stalled ? wal.durable_batch : wal.open_batch - 1;
    group_commit.release_messages(
        [&](std::string_view payload) { handle_frame(environment.node_id, payload); });
  }
  [[nodiscard]] std::vector<std::string> list_committed_entries() const {
    std::vector<std::string> entries;
    for (LogIndex index = 1; index <= raft.get_state().get_commit_index(); ++index) {
      if (const std::string_view entry = raft.get_state().get_log().get_entry(index);
          get_entry_kind(entry) != view_entry_kind) {
        entries.emplace_back(get_entry_body(entry));
      }
    }
    return entries;
  }

  const ClusterConfig config;
  ManualWal wal;
  BufferTransport transport;
  GroupCommit group_commit;
  FixedPeers peers;
  FlushSchedule flush_schedule;
  RandomSource random{1};
  RaftCounters counters;
  const RaftEnvironment environment;
  std::size_t log_bytes = 0;
  Raft raft{environment, ShardId{}, voters, *this, *this, log_bytes};
  bool is_disk_stalled = false;
  bool is_isolated = false;
};

class RaftGroupTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const NodeId node : voters) {
      members_.emplace_back(node, clock_);
    }
    run_ticks(10);
    ASSERT_NE(get_leader(0), nullptr);
  }
  RaftLeader* get_leader(std::size_t index) { return members_[index].raft.get_leader(); }
  void run_ticks(int tick_count) {
    for (; tick_count > 0; --tick_count) {
      clock_.time += Settings().tick_interval;
      for (GroupMember& sender : members_) {
        sender.run_tick();
        sender.transport.outputs.erase(
            GroupCommit::own_connection);  // To nodes that are no members.
        for (const auto& [connection, output] : std::exchange(sender.transport.outputs, {})) {
          GroupMember& receiver = members_[to_integer(connection) - 1];
          std::string_view frames =
              sender.is_isolated || receiver.is_isolated ? "" : output.get_view();
          while (const std::optional<std::string_view> payload = take_frame(frames)) {
            receiver.handle_frame(sender.environment.node_id, *payload);
          }
        }
      }
    }
  }

  ManualClock clock_;
  std::deque<GroupMember> members_;
};

TEST_F(RaftGroupTest, CommitsOnceAMajorityHasSynced) {
  members_[1].is_disk_stalled = members_[2].is_disk_stalled = true;
  get_leader(0)->append_entry(make_opaque_entry("first"));
  run_ticks(5);
  EXPECT_THAT(members_[0].list_committed_entries(), ElementsAre());
  members_[2].is_disk_stalled = false;
  run_ticks(5);
  EXPECT_THAT(members_[0].list_committed_entries(), ElementsAre("first"));
}

TEST_F(RaftGroupTest, ReplacesTheUncommittedEntriesOfAnIsolatedLeader) {
  get_leader(0)->append_entry(make_opaque_entry("first"));
  run_ticks(5);
  members_[0].is_isolated = true;
  get_leader(0)->append_entry(make_opaque_entry("lost"));
  run_ticks(300);
  RaftLeader* const successor = get_leader(1) != nullptr ? get_leader(1) : get_leader(2);
  ASSERT_NE(successor, nullptr);
  successor->append_entry(make_opaque_entry("second"));
  members_[0].is_isolated = false;
  run_ticks(100);
  for (const GroupMember& member : members_) {
    EXPECT_THAT(member.list_committed_entries(), ElementsAre("first", "second"));
  }
}

TEST_F(RaftGroupTest, RemovedVoterVotesOnlyIfItsViewHasAllPlacedNodes) {
  for (GroupMember& member : members_) {
    member.is_isolated = true;
    member.raft.get_state().set_trust(Trust::Unverified);
    (void)member.raft.handle_message(NodeId{9}, AppendReply{.term = Term{9}});
  }
  const auto has_leader_with_placement = [&](const std::vector<NodeId>& placement) {
    members_[2].raft.get_state().set_placement(placement);
    members_[2].raft.set_map_verdict(MapVerdict::Removed);
    for (GroupMember& member : members_) {
      member.is_isolated = false;
    }
    run_ticks(300);
    return get_leader(0) != nullptr || get_leader(1) != nullptr;
  };
  EXPECT_FALSE(has_leader_with_placement({voters[0], NodeId{4}}));
  EXPECT_TRUE(has_leader_with_placement({voters[0], voters[1]}));
}

TEST_F(RaftGroupTest, DamagedLeaderResignsIfItsQuorumNeedsASnapshot) {
  members_[1].is_isolated = members_[2].is_isolated = true;
  RaftLeader& leader = *get_leader(0);
  members_[0].raft.get_state().set_condition(CellCondition::Unreadable);
  run_ticks(200);
  ASSERT_EQ(get_leader(0), &leader);
  for (const NodeId node : {voters[1], voters[2]}) {
    FollowerLink& link = *leader.get_progress().find_link(node);
    link.handle_reply({.term = leader.get_term(), .trust = Trust::Unverified});
    link.begin_snapshot();
  }
  run_ticks(1);
  EXPECT_EQ(get_leader(0), nullptr);
}

TEST_F(RaftGroupTest, ContinuesAfterASnapshotThatTheTrimmedLogNoLongerReaches) {
  members_[2].is_isolated = true;
  RaftLeader& leader = *get_leader(0);
  RaftState& state = members_[0].raft.get_state();
  FollowerLink& link = *leader.get_progress().find_link(voters[2]);
  const LogIndex snapshot_index = state.get_commit_index();
  link.begin_snapshot();
  leader.append_entry(make_opaque_entry("during the transfer"));
  run_ticks(5);
  state.trim_log(state.get_commit_index());
  link.record_delivered_snapshot(snapshot_index);
  members_[2].is_isolated = false;
  run_ticks(20);
  EXPECT_TRUE(link.needs_wal_entries());
  EXPECT_FALSE(link.needs_snapshot());
}

TEST_F(RaftGroupTest, RecoversTheTermOfStoredEntriesThatTheWalHasLost) {
  GroupMember member(voters[1], clock_);
  member.raft.get_state().reset_log(2, {{Term{1}, 1}, {Term{3}, 2}}, {});
  member.raft.finish_recovery();
  (void)member.raft.handle_message(voters[0], Append{.term = Term{2}});
  EXPECT_EQ(member.raft.get_state().get_term(), Term{3});
  EXPECT_EQ(member.raft.get_state().get_leader_node(), NodeId::None);
}

TEST_F(RaftGroupTest, TransferKeepsPendingEntriesAndRaisesTheEpoch) {
  const Epoch old_epoch = get_leader(0)->get_served_epoch();
  get_leader(0)->append_entry(make_opaque_entry("pending"));
  ASSERT_TRUE(get_leader(0)->transfer_leadership(voters[2]));
  run_ticks(10);
  EXPECT_EQ(get_leader(0), nullptr);
  ASSERT_NE(get_leader(2), nullptr);
  EXPECT_GT(get_leader(2)->get_served_epoch(), old_epoch);
  EXPECT_THAT(members_[2].list_committed_entries(), ElementsAre("pending"));
}

}  // namespace
}  // namespace tandemkv
