#include "shard/snapshot_transfers.h"

namespace tandemkv {

void SnapshotTransfers::remove_ended_senders() {
  std::erase_if(senders_, [&](const auto& item) {
    const FollowerLink* link = leader_.get_progress().find_link(item.first);
    return link == nullptr || !link->is_receiving_snapshot();
  });
}

void SnapshotTransfers::handle_reply(NodeId sender, const SnapshotReply& reply) {
  remove_ended_senders();
  if (const auto item = senders_.find(sender); item != senders_.end()) {
    item->second.handle_reply(reply);
    if (const LogIndex index = item->second.get_delivered_index(); index != 0) {
      leader_.get_progress().find_link(sender)->record_delivered_snapshot(index);
    }
  }
}

void SnapshotTransfers::resume_link(NodeId node) {
  remove_ended_senders();
  if (const auto item = senders_.find(node); item != senders_.end()) {
    item->second.send_chunks();
  }
}

void SnapshotTransfers::handle_written_cells(std::string_view pairs) {
  for (auto& [node, sender] : senders_) {
    sender.handle_written_cells(pairs);
  }
}

bool SnapshotTransfers::needs_transfer(const FollowerLink& link) const {
  // D2. A damaged follower gets no entries meanwhile, so no other is rebuilt at the same time.
  return !link.is_receiving_snapshot() && !link.is_suspended &&
         (link.needs_snapshot() || (is_damaged(link.condition) && !link.is_probing() &&
                                    leader_.is_serving() && senders_.empty()));
}

void SnapshotTransfers::run_timers() {
  const auto is_alive = [&](NodeId node) { return environment_.peers.get_peer(node).is_alive; };
  remove_ended_senders();
  for (auto& [node, sender] : senders_) {
    if (is_alive(node) && !sender.run_timers()) {
      leader_.get_progress().find_link(node)->end_snapshot();
    }
  }
  remove_ended_senders();
  bool is_transfer_needed = false;
  for (FollowerLink& link : leader_.get_progress().get_links()) {
    if (needs_transfer(link) && is_alive(link.node) && !is_damaged(raft_.get_condition())) {
      is_transfer_needed = true;
      start_transfer(link);
    }
  }
  if (!is_transfer_needed) {
    awaited_checkpoint_index_.reset();
  }
}

void SnapshotTransfers::start_transfer(FollowerLink& link) {
  const bool is_urgent = leader_.get_progress().is_snapshot_urgent(link.node);
  if (!awaited_checkpoint_index_) {
    awaited_checkpoint_index_ = raft_.get_log().get_base_index();
  }
  // A transfer that overlaps the checkpoint ends sooner, but may send cells twice.
  if (!is_urgent && state_.get_checkpoint_index() < *awaited_checkpoint_index_) {
    environment_.checkpoint_signals.request_checkpoint();
  } else if (SnapshotLimiter::Permit permit =
                 environment_.snapshot_limiter.try_acquire_permit(is_urgent)) {
    link.begin_snapshot();
    senders_.try_emplace(link.node, environment_, raft_, leader_.get_progress(), state_, link.node,
                         std::move(permit));
  }
}

}  // namespace tandemkv
