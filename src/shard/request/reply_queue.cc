#include "shard/request/reply_queue.h"

#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {

void ReplyQueue::complete_reply(ReplyAddress address, ClientReply& reply) const {
  reply.shard = raft_.get_shard();
  reply.tag = address.tag;
  reply.term = leader_.get_term();
  reply.epoch = leader_.get_served_epoch();
  reply.commit_index = leader_.is_serving() ? raft_.get_commit_index() : 0;
  reply.client_expiry_seconds = environment_.admission.get_client_retention().get_expiry_seconds();
}

void ReplyQueue::send_shard_info(ConnectionId connection) const {
  environment_.info_sender.send_replica_info(connection, raft_,
                                             state_.get_committed().get_client_floor());
}

void ReplyQueue::send_reply(ReplyAddress address, ClientReply reply) {
  complete_reply(address, reply);
  if (reply.kind == ReplyKind::Expired) {
    send_shard_info(address.connection);  // It has the floor that the client's next id must exceed.
  } else if (reply.kind == ReplyKind::Overloaded) {
    environment_.counters.record_refusal(reply.refusal_reason);
  }
  environment_.transport.send_message(address.connection, reply);
}

void ReplyQueue::send_read_reply(ReplyAddress address, ClientReply reply, ByteBuffer result) {
  CHECK_INVARIANT(reply.kind == ReplyKind::Executed, "the result is not the last field of kind={}",
                  reply.kind);
  COVER_BRANCH("U1_result_adopted");
  complete_reply(address, reply);
  reply.result = {};
  // These fields would follow the result.
  reply.depends_on_time = false;
  reply.client_expiry_seconds = 0;
  if (ByteBuffer* output = environment_.transport.get_output(address.connection)) {
    append_frame_head(*output, reply, result.get_size());
    environment_.transport.adopt_output(address.connection, std::move(result));
  }
}

void ReplyQueue::send_reply_after_sync(ReplyAddress address, ClientReply reply) {
  complete_reply(address, reply);
  environment_.group_commit.send_after_sync(address.connection, reply);
  leader_.expedite_commit_on_stall(reply.index);
}

void ReplyQueue::send_reply_after_commit(ReplyAddress address, const ClientReply& reply,
                                         LogIndex index) {
  leader_.expedite_commit(index);
  queue_reply(address, reply, index);
}

void ReplyQueue::queue_reply(ReplyAddress address, ClientReply reply, LogIndex index,
                             bool has_own_entry) {
  reply.view = raft_.get_last_view().position;
  if (index <= raft_.get_commit_index()) {
    send_reply(address, reply);
    return;
  }
  CHECK_INVARIANT(index <= raft_.get_log().get_last_index(),
                  "a reply of shard={} awaits index={} beyond last_index={}", raft_.get_shard(),
                  index, raft_.get_log().get_last_index());
  SharedRun result_entry;
  if (reply.result.size() > max_unpaced_bytes) [[unlikely]] {
    if (SharedRun run = raft_.get_log().share_run(index, index);
        run.entries.ends_with(reply.result)) {
      reply.result = run.entries.substr(run.entries.size() - reply.result.size());
      result_entry = std::move(run);
    }
  }
  pending_replies_.emplace_hint(
      pending_replies_.end(), index,
      PendingReply{address, reply, std::string(result_entry.memory ? "" : reply.result),
                   result_entry, environment_.clock.get_time(),
                   environment_.memory_budget.reserve_bytes(
                       get_waiting_pool(0, reply.result.size()), reply.result.size()),
                   has_own_entry});
  own_entry_count_ += has_own_entry ? 1 : 0;
}

void ReplyQueue::postpone_reply(ConnectionId connection, LogIndex index, LogIndex later_index) {
  if (const auto item = pending_replies_.lower_bound(index);
      item != pending_replies_.end() && item->first == index &&
      item->second.address.connection == connection) {
    PendingReply pending = std::move(item->second);
    pending_replies_.erase(item);
    pending_replies_.emplace(later_index, std::move(pending));
  }
}

void ReplyQueue::handle_commit() {
  auto item = pending_replies_.begin();
  for (; item != pending_replies_.end() && item->first <= raft_.get_commit_index(); ++item) {
    PendingReply& pending = item->second;
    environment_.counters.commit_wait_time.record_duration(environment_.clock.get_time() -
                                                           pending.start_time);
    if (!pending.result_entry.memory) {
      pending.reply.result = pending.result;
    }
    send_reply(pending.address, pending.reply);
    own_entry_count_ -= pending.has_own_entry ? 1 : 0;
  }
  pending_replies_.erase(pending_replies_.begin(), item);
}

void ReplyQueue::redirect_request(ReplyAddress address, ReplyKind kind) {
  if (std::exchange(last_redirected_connection_, address.connection) != address.connection) {
    send_shard_info(address.connection);
  }
  environment_.transport.send_message(
      address.connection, ClientReply{kind, raft_.get_shard(), address.tag, raft_.get_term()});
}

void ReplyQueue::interrupt_replies() {
  for (const auto& [index, pending] : pending_replies_) {
    COVER_BRANCH("reply_interrupted");
    redirect_request(pending.address, ReplyKind::Interrupted);
  }
  pending_replies_.clear();
  own_entry_count_ = 0;
}

}  // namespace tandemkv
