#include "raft/follower_link.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// B3. An entry costs the leader about 0.6 us to send, commit and answer, so a backlog takes a sixth
// of its loop, in steps of 0.15 ms (journal/network/catch-up-slices.md).
constexpr LogIndex min_backlog_entries = 4096;
constexpr LogIndex slice_entries_per_millisecond = 256;

}  // namespace

FollowerLink::FollowerLink(const RaftEnvironment& environment, const Log& log, NodeId member)
    : node(member),
      environment_(&environment),
      log_(&log),
      next_index_(log.get_last_index() + 1),
      reply_time_(environment.clock.get_time()) {}

bool FollowerLink::is_responsive() const {
  return environment_->peers.get_peer(node).is_alive &&
         environment_->clock.get_time() - reply_time_ <= environment_->settings.get_shard_timeout();
}

bool FollowerLink::is_rebuild_progressing() const {
  // A member whose transfers keep failing must not prevent all moves of the leadership.
  constexpr std::uint64_t max_transfer_count = 2;
  return rebuild.transfer_count > 0 && rebuild.transfer_count <= max_transfer_count &&
         (is_receiving_snapshot_ ||
          (environment_->peers.get_peer(node).is_alive && gets_entries() && !is_wal_skipped_ &&
           match_index < log_->get_base_index()));
}

void FollowerLink::set_streaming(bool is_streaming) {
  if (std::exchange(is_streaming_, is_streaming) == is_streaming) {
    return;
  }
  is_probing_ = true;
  is_wal_skipped_ = !is_streaming;
  if (is_streaming) {
    COVER_BRANCH("D2_entries_beside_snapshot");
    is_behind_log_ = false;
    has_new_probe_ = true;
  } else {
    streamed_index_ = next_index_ - 1;
  }
}

// A mismatch lowers next_index_ if the last entries were lost.
LogIndex FollowerLink::get_min_snapshot_index() const {
  return std::max(match_index, std::min(streamed_index_, next_index_ - 1));
}

void FollowerLink::send_header(Append& header, bool needs_reply) {
  header.needs_reply = needs_reply;
  header.sequence = 0;
  set_view_boot_id(header);
  const PeerState& peer = environment_->peers.get_peer(node);
  // A header that overtakes the last run must not name it, or the mismatch would repeat the run.
  const bool overtakes_run = !is_probing_ && peer.window->has_unsent_frames(header.shard);
  const LogIndex sent_index =
      std::min(next_index_ - 1, overtakes_run ? previous_run_end_ : next_index_);
  header.run = {.previous = log_->get_position(sent_index)};
  if (needs_reply) {
    environment_->peers.send_message(peer, header);
    is_reply_awaited_ = true;
  } else {
    environment_->peers.send_within(peer, environment_->settings.batch_window, header);
  }
  sent_commit_index_ = std::min(header.commit_index, sent_index);
  contact_time_ = needs_reply ? environment_->clock.get_time() : contact_time_;
}

void FollowerLink::send_entries(Append& header, LogIndex last_index, bool needs_contact) {
  if (is_wal_skipped_ && next_index_ <= log_->get_base_index()) {
    COVER_BRANCH("follower_behind_trimmed_log");
    next_index_ = log_->get_base_index() + 1;
    is_probing_ = true;
    needs_contact = needs_contact || !needs_snapshot();
  }
  needs_contact = std::exchange(has_new_probe_, false) || needs_contact;
  const PeerState& peer = environment_->peers.get_peer(node);
  last_index = limit_backlog(last_index);
  // The reply starts the next slice, so it must not wait for a batch window.
  const bool was_awaited = std::exchange(header.is_awaited, header.is_awaited || slice_end_ != 0);
  while (gets_entries() && next_index_ <= last_index && next_index_ > log_->get_base_index() &&
         !is_probing_ && peer.is_alive) {
    const std::size_t max_bytes = peer.window->request_bytes(header.shard);
    if (max_bytes == 0) {
      break;
    }
    LogIndex run_end = std::min(last_index, log_->find_last_index(next_index_, max_bytes));
    header.run = log_->get_run(next_index_, run_end, run_end);
    send_run(peer, header, run_end);
    needs_contact = false;
  }
  header.is_awaited = was_awaited;
  if (needs_contact) {
    send_header(header, true);
  }
}

// B3. The window would pass 8 MiB of small entries at once, and to log and apply those stops each
// replica's loop for tens of milliseconds. A slice includes the growth of the log since the last
// one, so the follower gains under any load.
LogIndex FollowerLink::limit_backlog(LogIndex last_index) {
  if (slice_end_ == 0 && std::min(last_index, aged_log_end_) < next_index_ + min_backlog_entries)
      [[likely]] {
    return last_index;
  }
  if (is_probing_ || next_index_ <= log_->get_base_index()) {
    slice_end_ = 0;
    return last_index;
  }
  const Instant now = environment_->clock.get_time();
  const auto elapsed_us = static_cast<LogIndex>(std::max(now - slice_time_, Duration(0)).count());
  // With nothing in flight, no reply would start the next slice.
  if (slice_end_ == 0 || elapsed_us >= 1000 || match_index + 1 >= next_index_) {
    COVER_BRANCH("B3_backlog_sliced");
    const LogIndex growth = log_->get_last_index() - slice_log_end_;
    const LogIndex gain = std::clamp(elapsed_us * slice_entries_per_millisecond / 1000,
                                     slice_entries_per_millisecond, min_backlog_entries);
    slice_end_ =
        next_index_ - 1 + (slice_end_ == 0 ? slice_entries_per_millisecond : growth + gain);
    slice_log_end_ = log_->get_last_index();
    slice_time_ = now;
  }
  if (slice_end_ >= last_index) {
    slice_end_ = 0;
    return last_index;
  }
  return slice_end_;
}

void FollowerLink::send_run(const PeerState& peer, Append& header, LogIndex last_index) {
  header.needs_reply = true;
  set_view_boot_id(header);
  is_reply_awaited_ = header.is_awaited;
  if (!peer.window->has_unsent_frames(header.shard)) {
    previous_run_end_ = next_index_ - 1;
  }
  // An Append that waits in the window would arrive after later sequences.
  const bool is_whole = peer.window->can_send_whole(header.shard, header.run.entries.size());
  header.sequence = is_whole ? peer.stream->add_append(header, last_index) : 0;
  // Entries from the WAL are not in the log, and may have to wait for the shard's turn.
  if (is_whole || next_index_ <= log_->get_base_index()) [[likely]] {
    peer.window->send_message(header.shard, header, header.run.entries.size());
  } else {
    peer.window->send_in_fragments(header, log_->share_run(next_index_, last_index));
  }
  next_index_ = last_index + 1;
  sent_commit_index_ = std::min(header.commit_index, last_index);
  contact_time_ = environment_->clock.get_time();
}

void FollowerLink::skip_wal_entries() {
  COVER_BRANCH("W1_snapshot_fallback");
  next_index_ = log_->get_base_index() + 1;
  is_wal_skipped_ = is_probing_ = has_new_probe_ = true;
}

void FollowerLink::send_commit_index(Append& header) {
  if (!is_probing_ && sent_commit_index_ < std::min(header.commit_index, next_index_ - 1)) {
    send_header(header, trust != Trust::Verified);
  }
}

void FollowerLink::handle_reply(const AppendReply& reply) {
  reply_time_ = environment_->clock.get_time();
  // A later boot may run on an old disk, so nothing that an earlier one reported counts for it.
  if (const BootId current = environment_->peers.get_peer(node).boot_id; current != boot_id) {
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
  CHECK_INVARIANT(reply.index <= log_->get_last_index(),
                  "node {} acknowledges index={} of shard={} beyond last_index={}", node,
                  reply.index, reply.shard, log_->get_last_index());
  match_index = std::max(match_index, reply.index);
  if (is_probing_ && reply.index + 1 >= next_index_) {
    // D2: the log of a damaged follower matches all along, and only its condition ends the
    // transfer.
    if (!is_receiving_snapshot_ || !is_damaged(condition)) {
      is_probing_ = is_wal_skipped_ = false;
      end_snapshot();
    } else if (is_streaming_) {
      is_probing_ = is_wal_skipped_ = is_behind_log_ = false;
    }
  }
  next_index_ = std::max(next_index_, match_index + 1);
}

void FollowerLink::handle_mismatch(const AppendReply& reply) {
  const bool is_stale =
      is_probing_ ? reply.mismatch_index != next_index_ - 1 : reply.mismatch_index < match_index;
  if (is_stale) {
    return;
  }
  COVER_BRANCH("append_mismatch");
  const LogIndex base_index = is_wal_skipped_ ? log_->get_base_index() : 0;
  is_probing_ = true;
  match_index = std::min(match_index, reply.index);
  next_index_ = std::max(reply.index, base_index) + 1;
  is_behind_log_ = reply.mismatch_index <= base_index;
  has_new_probe_ = !is_behind_log_;
}

void FollowerLink::handle_peer_change() {
  // A transfer continues after a short interruption, from the last acknowledged chunk.
  if (!is_receiving_snapshot_ || environment_->peers.get_peer(node).boot_id != boot_id) {
    end_snapshot();
  }
  is_probing_ = true;
  reply_time_ = environment_->clock.get_time();
}

bool FollowerLink::run_timers(Epoch proposed_epoch) {
  const Instant now = environment_->clock.get_time();
  const Settings& settings = environment_->settings;
  aged_log_end_ = std::exchange(tick_log_end_, log_->get_last_index());
  if (const PeerState& peer = environment_->peers.get_peer(node); !peer.is_alive) {
    if (now - peer.change_time > settings.get_shard_timeout()) {
      end_snapshot();
    }
    return false;
  }
  const bool awaits_reply = is_probing_ || match_index + 1 < next_index_ ||
                            epoch < proposed_epoch || trust != Trust::Verified;
  return now - contact_time_ >=
         (awaits_reply ? settings.get_retransmit_interval() : settings.get_idle_interval());
}

}  // namespace tandemkv
