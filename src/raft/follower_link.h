#pragma once

#include "raft/raft_state.h"
#include "raft/wal_stream.h"

namespace tandemkv {

// What a leader knows of one member, itself included, and the stream of entries to it (B3).
class FollowerLink {
 public:
  // Lasts from the member's first snapshot transfer until it has caught up.
  struct Rebuild {
    std::uint64_t transfer_count = 0;
    LogIndex snapshot_index = 0;  // W2: the WAL retains the entries after it, unless it is 0.
  };

  FollowerLink(const RaftEnvironment& environment, const Log& log, NodeId member);

  // header is an Append without entries. Sends the entries up to last_index that the window allows.
  // If there are none and needs_contact is set, sends header alone.
  void send_entries(Append& header, LogIndex last_index, bool needs_contact);
  // Sends header alone if the follower has not been told its commit index.
  void send_commit_index(Append& header);
  void handle_reply(const AppendReply& reply);
  void handle_peer_change();
  // Returns true if the follower is due for contact, since a message may have been lost.
  bool run_timers(Epoch proposed_epoch);

  [[nodiscard]] bool has_unsent_work(LogIndex last_index) const {
    return next_index_ <= last_index || has_new_probe_;
  }
  // The last run was sent without Append::is_awaited, and has no reply yet.
  [[nodiscard]] bool may_delay_reply() const {
    return !is_reply_awaited_ && match_index + 1 < next_index_;
  }
  [[nodiscard]] bool gets_entries() const { return !is_suspended && !awaits_rebuild; }
  // The link is up, and the replica has answered recently.
  [[nodiscard]] bool is_responsive() const;

  // W1: the follower's next entry is no longer in memory. The worker reads it from the WAL.
  [[nodiscard]] bool needs_wal_entries() const {
    return !is_probing_ && gets_entries() && next_index_ <= log_->get_base_index();
  }
  [[nodiscard]] LogIndex get_next_index() const { return next_index_; }
  // header.run holds the entries from the next index up to last_index.
  void send_run(const PeerState& peer, Append& header, LogIndex last_index);
  // The WAL lacks the next entry, so the follower needs a snapshot unless it has the base index.
  void skip_wal_entries();

  // The state machine transfers snapshots. The follower gets no entries during one, unless it is
  // streaming.
  [[nodiscard]] bool needs_snapshot() const {
    return is_behind_log_ || (is_receiving_snapshot_ && !is_streaming_);
  }
  // D2: the follower gets entries beside its snapshot.
  [[nodiscard]] bool is_streaming() const { return is_streaming_; }
  // Precondition: is_receiving_snapshot().
  void set_streaming(bool is_streaming);
  // D2: a snapshot replaces the follower's log, so it must cover every entry that may be there.
  [[nodiscard]] LogIndex get_min_snapshot_index() const;
  // The link ends a transfer itself when the follower has caught up, restarted or failed.
  [[nodiscard]] bool is_receiving_snapshot() const { return is_receiving_snapshot_; }
  // The follower's log is not known to match, so match_index may be too low.
  [[nodiscard]] bool is_probing() const { return is_probing_; }
  void begin_snapshot() {
    is_receiving_snapshot_ = is_probing_ = is_wal_skipped_ = true;
    ++rebuild.transfer_count;
  }
  // H7: a snapshot, or the WAL after it, is being sent. Another leader would start anew.
  [[nodiscard]] bool is_rebuild_progressing() const;
  // The log in memory may be trimmed beyond index by now, so the WAL may have to supply the rest.
  void record_delivered_snapshot(LogIndex index) {
    rebuild.snapshot_index = index;
    next_index_ = index + 1;
    is_wal_skipped_ = false;
  }
  // Another transfer starts if the next probe fails.
  void end_snapshot() {
    is_receiving_snapshot_ = is_behind_log_ = is_streaming_ = false;
    streamed_index_ = 0;
  }

  NodeId node;
  bool is_voter = false;
  bool is_suspended = false;    // W3: it gets no entries and no snapshot, since its disk is full.
  bool awaits_rebuild = false;  // W4: entries would only take the space that its snapshot needs.
  // V10: the member's in the committed view and in a last view of this term, if those agree.
  BootId view_boot_id = BootId::None;
  // These describe one boot of the member, as of its last reply.
  BootId boot_id = BootId::None;
  Trust trust = Trust::Excluded;
  CellCondition condition = CellCondition::Intact;
  Epoch epoch = Epoch::None;
  LogIndex match_index = 0;
  LogIndex view_index = 0;  // The member has answered after this view entry was appended.
  WalStream wal_stream;
  Rebuild rebuild;

 private:
  void send_header(Append& header, bool needs_reply);
  void set_view_boot_id(Append& header) const {
    header.view_boot_id = match_index < header.view_index ? view_boot_id : BootId::None;
  }
  void handle_mismatch(const AppendReply& reply);
  // Returns the last of the entries up to last_index that may be sent now.
  LogIndex limit_backlog(LogIndex last_index);

  // Pointers, so that links can move within a vector.
  const RaftEnvironment* environment_;
  const Log* log_;
  LogIndex next_index_;
  LogIndex sent_commit_index_ = 0;
  LogIndex previous_run_end_ = 0;  // The entries up to it have left the link's window.
  LogIndex streamed_index_ = 0;    // The last entry that was sent beside the present snapshot.
  LogIndex tick_log_end_ = 0;      // The last index of the log at the last tick.
  LogIndex aged_log_end_ = 0;      // The same at the tick before.
  LogIndex slice_end_ = 0;         // B3: of the present slice of a backlog. 0 without a backlog.
  LogIndex slice_log_end_ = 0;     // The last index of the log at the start of that slice.
  bool is_probing_ = false;  // No entries are sent until the follower confirms next_index_ - 1.
  bool has_new_probe_ = false;
  bool is_reply_awaited_ = true;
  bool is_wal_skipped_ = false;  // Until a probe succeeds, none goes below the base index.
  bool is_behind_log_ = false;
  bool is_receiving_snapshot_ = false;
  bool is_streaming_ = false;
  Instant slice_time_;
  Instant reply_time_;
  Instant contact_time_;  // Of the last message that asked for a reply.
};

}  // namespace tandemkv
