#pragma once

#include <cstdint>
#include <memory>

#include "replication/messages.h"
#include "replication/replica.h"
#include "replication/snapshot.h"

namespace tandemkv {

// What a leader knows of one member, itself included, and the stream of entries to it (B3).
class FollowerLink {
 public:
  FollowerLink(ReplicaHost& host, Replica& replica, NodeId member);

  // header is an Append without entries. Sends the entries up to last_index that the window
  // allows. If there are none and needs_contact is set, sends header alone.
  void send_entries(Append& header, LogIndex last_index, bool needs_contact);
  // Sends header alone if the follower has not been told its commit index.
  void send_commit_index(Append& header);
  void handle_reply(const AppendReply& reply);
  void handle_snapshot_reply(const SnapshotReply& reply);
  void handle_written_cells(std::string_view pairs);
  void handle_peer_change();
  // Returns true if the follower is due for contact, since a message may have been lost.
  bool run_timers(Epoch proposed_epoch);

  [[nodiscard]] bool has_unsent_work(LogIndex last_index) const {
    return next_index_ <= last_index || has_new_probe_;
  }
  [[nodiscard]] bool needs_snapshot() const { return needs_snapshot_ || is_sending_snapshot(); }
  [[nodiscard]] bool is_sending_snapshot() const { return snapshot_sender_ != nullptr; }
  // The link is up, and the replica has answered recently.
  [[nodiscard]] bool is_responsive() const;

  NodeId node;
  bool is_voter = false;
  // These describe one boot of the member, as of its last reply.
  BootId boot_id = BootId::None;
  Trust trust = Trust::Excluded;
  Epoch epoch = Epoch::None;
  LogIndex match_index = 0;
  LogIndex view_index = 0;  // The member has answered after this view entry was appended.
  CellCondition condition = CellCondition::Intact;

 private:
  void send_header(Append& header, bool needs_reply);
  void handle_mismatch(const AppendReply& reply);
  [[nodiscard]] bool can_rebuild_cells() const;
  // Has no effect while the node sends too many snapshots.
  void start_snapshot();
  void end_snapshot();

  // Pointers, so that links can move within a vector.
  ReplicaHost* host_;
  Replica* replica_;
  LogIndex next_index_;
  LogIndex window_start_;  // match_index, or before the first reply the initial guess.
  LogIndex sent_commit_index_ = 0;
  bool is_probing_ = false;  // No entries are sent until the follower confirms next_index_ - 1.
  bool has_new_probe_ = false;
  bool needs_snapshot_ = false;
  Instant reply_time_;
  Instant contact_time_;  // Of the last message that asked for a reply.
  std::unique_ptr<SnapshotSender> snapshot_sender_;
};

}  // namespace tandemkv
