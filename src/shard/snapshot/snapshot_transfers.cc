#include "shard/snapshot/snapshot_transfers.h"

namespace tandemkv {
namespace {

// In a conflict, such a member may hold the only right version, which a snapshot would erase (D4).
bool may_have_own_version(const FollowerLink& link) {
  const bool is_excluded = link.boot_id != BootId::None && link.trust == Trust::Excluded;
  return link.is_voter && !is_excluded &&
         (link.condition == CellCondition::Intact || link.condition == CellCondition::Unreadable);
}

}  // namespace

void SnapshotTransfers::remove_ended_senders() {
  std::erase_if(senders_, [&](const auto& item) {
    const FollowerLink* link = leader_.get_progress().find_link(item.first);
    if (link != nullptr && link->is_suspended) {
      ++receivers_[item.first].overflow_count;
    }
    return link == nullptr || !link->is_receiving_snapshot();
  });
}

void SnapshotTransfers::handle_reply(NodeId sender, const SnapshotReply& reply) {
  remove_ended_senders();
  if (const auto item = receivers_.find(sender); item != receivers_.end()) {
    item->second.lacks_space = reply.lacks_space;
  }
  if (const auto item = senders_.find(sender); item != senders_.end()) {
    item->second.handle_reply(reply);
    if (const LogIndex index = item->second.get_delivered_index(); index != 0) {
      leader_.get_progress().find_link(sender)->record_delivered_snapshot(index);
      environment_.work_scheduler.record_transfer_delivery(sender);
    }
  }
}

void SnapshotTransfers::resume_link(NodeId node) {
  remove_ended_senders();
  if (const auto item = senders_.find(node); item != senders_.end()) {
    item->second.send_chunks();
  }
}

// The first sender with a chunk takes the shard's turn, so the order rotates.
void SnapshotTransfers::resume_senders() {
  remove_ended_senders();
  ++resumption_count_;
  for (std::size_t offset = 0; offset < senders_.size(); ++offset) {
    const auto index = static_cast<std::ptrdiff_t>((resumption_count_ + offset) % senders_.size());
    std::next(senders_.begin(), index)->second.send_chunks();
  }
}

void SnapshotTransfers::end_transfers() {
  remove_ended_senders();
  for (const auto& [node, sender] : senders_) {
    leader_.get_progress().find_link(node)->end_snapshot();
  }
  remove_ended_senders();
}

void SnapshotTransfers::handle_written_cells(std::string_view pairs) {
  for (auto& [node, sender] : senders_) {
    sender.handle_written_cells(pairs);
  }
}

bool SnapshotTransfers::needs_transfer(const FollowerLink& link) const {
  // D2. A damaged follower may get no entries meanwhile, so no other is rebuilt at the same time.
  return !link.is_receiving_snapshot() && !link.is_suspended &&
         (link.needs_snapshot() || (is_damaged(link.condition) && !link.is_probing() &&
                                    leader_.is_serving() && senders_.empty()));
}

void SnapshotTransfers::run_timers(bool is_disputed) {
  const auto is_alive = [&](NodeId node) { return environment_.peers.get_peer(node).is_alive; };
  remove_ended_senders();
  for (auto& [node, sender] : senders_) {
    FollowerLink& link = *leader_.get_progress().find_link(node);
    link.rebuild.snapshot_index = sender.get_snapshot_index();
    if (is_alive(node) && !sender.run_timers()) {
      link.end_snapshot();
    } else {
      // D2. Streaming fails if the checkpoints outrun the transfer, so a repeat avoids it if it
      // can.
      const bool needs_entries =
          link.rebuild.transfer_count == 1 || leader_.get_progress().is_needed_for_quorum(node);
      link.set_streaming(is_damaged(link.condition) && !sender.has_copied_cells() && needs_entries);
    }
  }
  remove_ended_senders();
  std::erase_if(receivers_, [&](const auto& item) {
    return leader_.get_progress().find_link(item.first) == nullptr;
  });
  bool is_transfer_needed = false;
  for (FollowerLink& link : leader_.get_progress().get_links()) {
    if (link.node == environment_.node_id || !(link.is_suspended || needs_transfer(link))) {
      if (!receivers_.empty() && leader_.get_progress().is_ready(link)) {
        receivers_.erase(link.node);
        link.rebuild = {};
      }
    } else if (!is_alive(link.node) || is_damaged(raft_.get_condition()) ||
               (is_disputed && may_have_own_version(link))) {
      continue;
    } else if (lacks_space(link.node)) {
      send_offer(link);
    } else {
      is_transfer_needed = true;
      start_transfer(link);
    }
  }
  if (!is_transfer_needed) {
    awaited_checkpoint_index_.reset();
  }
}

bool SnapshotTransfers::has_hung_read() const {
  return std::ranges::any_of(senders_,
                             [](const auto& item) { return item.second.has_hung_read(); });
}

bool SnapshotTransfers::lacks_space(NodeId node) const {
  const FollowerLink* const link = leader_.get_progress().find_link(node);
  const auto item = receivers_.find(node);
  return link != nullptr &&
         (link->is_suspended || (item != receivers_.end() && item->second.lacks_space));
}

SnapshotChunk SnapshotTransfers::make_offer(const FollowerLink& link) {
  // The store lacks the cells of the entries after the checkpoint.
  const Log& log = raft_.get_log();
  const std::uint64_t byte_count =
      state_.estimate_stored_bytes() +
      log.get_byte_count(std::max(state_.get_checkpoint_index(), log.get_base_index()),
                         raft_.get_commit_index());
  return {.shard = raft_.get_shard(),
          .term = raft_.get_term(),
          .transfer_id = ++last_transfer_id_,
          .is_urgent = leader_.get_progress().is_snapshot_urgent(link.node),
          .total_bytes = byte_count + byte_count / 4 * receivers_[link.node].overflow_count,
          .is_optional = link.is_suspended || !link.is_voter,
          .confirmed_index = integrity_.get_confirmed_index()};
}

void SnapshotTransfers::send_offer(const FollowerLink& link) {
  const Instant now = environment_.clock.get_time();
  // A disk that is full only briefly must not cost its replicas their cells.
  const Receiver new_receiver{.next_offer_time = now + environment_.settings.get_shard_timeout()};
  Receiver& receiver = receivers_.try_emplace(link.node, new_receiver).first->second;
  if (now >= receiver.next_offer_time) {
    receiver.next_offer_time = now + environment_.settings.failure_timeout;
    SnapshotChunk offer = make_offer(link);
    offer.may_discard_cells =
        leader_.is_serving() && leader_.get_progress().has_ready_majority_without(link.node);
    environment_.peers.send_message(link.node, offer);
  }
}

void SnapshotTransfers::start_transfer(FollowerLink& link) {
  const bool is_urgent = leader_.get_progress().is_snapshot_urgent(link.node);
  if (!awaited_checkpoint_index_) {
    awaited_checkpoint_index_ = raft_.get_commit_index();
  }
  // A transfer that overlaps the checkpoint starts sooner, but all dirty cells become updates.
  if (!is_urgent && state_.get_checkpoint_index() < *awaited_checkpoint_index_) {
    environment_.checkpoint_signals.request_checkpoint(/*is_urgent=*/false);
  } else if (WorkScheduler::Permit permit =
                 environment_.work_scheduler.acquire_snapshot_permit(link.node, is_urgent)) {
    link.begin_snapshot();
    senders_.try_emplace(link.node, environment_, raft_, leader_.get_progress(), state_, link.node,
                         make_offer(link), std::move(permit));
  }
}

}  // namespace tandemkv
