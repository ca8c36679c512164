#include "replication/follower_link.h"

#include <algorithm>
#include <utility>

#include "replication/leader.h"

namespace tandemkv {
namespace {

// Bounds the time that heartbeats and other shards wait behind entries on one connection.
constexpr std::size_t max_queued_bytes = 4 * mebibyte;
constexpr std::size_t max_snapshot_senders = 2;
// The limit for the transfer that a shard needs in order to commit.
constexpr std::size_t max_urgent_snapshot_senders = 8;

}  // namespace

FollowerLink::FollowerLink(ReplicaHost& host, Replica& replica, NodeId member)
    : node(member),
      host_(&host),
      replica_(&replica),
      next_index_(replica.state.log.get_last_index() + 1),
      window_start_(next_index_ - 1),
      reply_time_(host.get_time()) {}

bool FollowerLink::is_responsive() const {
  return host_->get_peer(node).is_alive &&
         host_->get_time() - reply_time_ <= host_->get_shard_timeout();
}

void FollowerLink::send_header(Append& header, bool needs_reply) {
  header.needs_reply = needs_reply;
  header.run = {.previous = replica_->state.log.get_position(next_index_ - 1)};
  host_->send_to_peer(node, header);
  sent_commit_index_ = std::min(header.commit_index, next_index_ - 1);
  contact_time_ = needs_reply ? host_->get_time() : contact_time_;
}

void FollowerLink::send_entries(Append& header, LogIndex last_index, bool needs_contact) {
  const Log& log = replica_->state.log;
  if (next_index_ <= log.get_base_index()) {
    COVER_BRANCH("follower_behind_trimmed_log");
    next_index_ = log.get_base_index() + 1;
    is_probing_ = true;
    needs_contact = needs_contact || !needs_snapshot();
  }
  needs_contact = std::exchange(has_new_probe_, false) || needs_contact;
  const PeerState& peer = host_->get_peer(node);
  // The shard is unavailable until a new leader has replicated its whole log.
  const Leader* const leader = replica_->get_leader();
  const std::size_t window_bytes =
      std::max(host_->settings.follower_window_bytes,
               leader != nullptr && leader->is_serving() ? 0 : max_queued_bytes);
  while (next_index_ <= last_index && !is_probing_ && peer.is_alive &&
         log.get_byte_count(window_start_, next_index_ - 1) < window_bytes &&
         host_->transport.get_queued_bytes(peer.connection) < max_queued_bytes) {
    LogIndex run_end = 0;
    header.needs_reply = true;
    header.run = log.get_run(next_index_, last_index, run_end);
    host_->transport.send_message(peer.connection, header);
    next_index_ = run_end + 1;
    sent_commit_index_ = std::min(header.commit_index, run_end);
    contact_time_ = host_->get_time();
    needs_contact = false;
  }
  if (needs_contact) {
    send_header(header, true);
  }
}

void FollowerLink::send_commit_index(Append& header) {
  if (!is_probing_ && sent_commit_index_ < std::min(header.commit_index, next_index_ - 1)) {
    send_header(header, trust != Trust::Verified);
  }
}

void FollowerLink::handle_reply(const AppendReply& reply) {
  reply_time_ = host_->get_time();
  if (const BootId current = host_->get_peer(node).boot_id; current != boot_id) {
    boot_id = current;
    epoch = Epoch::None;
    match_index = 0;
  }
  trust = reply.trust;
  condition = reply.condition;
  epoch = std::max(epoch, reply.epoch);
  view_index = std::max(view_index, reply.view_index);
  if (reply.mismatch_index != 0) {
    handle_mismatch(reply);
    return;
  }
  match_index = std::max(match_index, reply.index);
  if (snapshot_sender_ && is_damaged(condition)) {
    snapshot_sender_->set_min_index(match_index);
  } else if (is_probing_ && reply.index + 1 >= next_index_) {
    is_probing_ = false;
    end_snapshot();
  }
  next_index_ = std::max(next_index_, match_index + 1);
  window_start_ = match_index;
}

void FollowerLink::handle_mismatch(const AppendReply& reply) {
  const bool is_stale =
      is_probing_ ? reply.mismatch_index != next_index_ - 1 : reply.mismatch_index < match_index;
  if (is_stale) {
    return;
  }
  COVER_BRANCH("append_mismatch");
  const LogIndex base_index = replica_->state.log.get_base_index();
  is_probing_ = true;
  match_index = std::min(match_index, reply.index);
  next_index_ = std::max(reply.index, base_index) + 1;
  needs_snapshot_ = reply.mismatch_index <= base_index;
  has_new_probe_ = !needs_snapshot_;
}

void FollowerLink::handle_snapshot_reply(const SnapshotReply& reply) {
  if (!snapshot_sender_) {
    return;
  }
  snapshot_sender_->handle_reply(reply);
  if (const LogIndex index = snapshot_sender_->get_delivered_index(); index != 0) {
    next_index_ = index + 1;
  }
}

void FollowerLink::handle_written_cells(std::string_view pairs) {
  if (snapshot_sender_) {
    snapshot_sender_->handle_written_cells(pairs);
  }
}

void FollowerLink::handle_peer_change() {
  // A transfer continues after a short interruption, from the last acknowledged chunk.
  if (!snapshot_sender_ || host_->get_peer(node).boot_id != boot_id) {
    end_snapshot();
  }
  is_probing_ = true;
  reply_time_ = host_->get_time();
}

// Another transfer starts if the next probe fails.
void FollowerLink::end_snapshot() {
  snapshot_sender_.reset();
  needs_snapshot_ = false;
}

// D2. The follower gets no entries meanwhile, so the others must not be rebuilt at the same time.
bool FollowerLink::can_rebuild_cells() const {
  const Leader& leader = *replica_->get_leader();
  return is_damaged(condition) && !is_probing_ && leader.is_serving() &&
         !leader.is_sending_snapshot();
}

void FollowerLink::start_snapshot() {
  const bool is_urgent = replica_->get_leader()->is_snapshot_urgent(node);
  // A transfer that overlaps the checkpoint ends sooner, but may send cells twice.
  if (!is_urgent && replica_->checkpoint_index < replica_->state.log.get_base_index()) {
    host_->request_checkpoint();
  } else if (host_->snapshot_sender_count <
             (is_urgent ? max_urgent_snapshot_senders : max_snapshot_senders)) {
    snapshot_sender_ = std::make_unique<SnapshotSender>(*host_, *replica_, node);
    snapshot_sender_->set_min_index(match_index);
    is_probing_ = true;
  }
}

bool FollowerLink::run_timers(Epoch proposed_epoch) {
  if (const PeerState& peer = host_->get_peer(node); !peer.is_alive) {
    if (host_->get_time() - peer.change_time > host_->get_shard_timeout()) {
      end_snapshot();
    }
    return false;
  }
  if (snapshot_sender_ && !snapshot_sender_->run_timers()) {
    end_snapshot();
  }
  if ((needs_snapshot_ || can_rebuild_cells()) && !snapshot_sender_ &&
      !replica_->integrity.has_damage()) {
    start_snapshot();
  }
  const bool awaits_reply = is_probing_ || match_index + 1 < next_index_ ||
                            epoch < proposed_epoch || trust != Trust::Verified;
  return host_->get_time() - contact_time_ >=
         (awaits_reply ? host_->get_retransmit_interval() : host_->get_idle_interval());
}

}  // namespace tandemkv
