#include "client/time_anchor.h"

#include <algorithm>
#include <chrono>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// It bounds how long a client whose clock was behind keeps sending bounds that are too low.
constexpr Duration anchor_lifetime = std::chrono::seconds(4);
constexpr Duration anchor_renewal_age = anchor_lifetime / 2;
constexpr Duration anchor_retry_interval = anchor_lifetime / 8;
// A client stops renewing once none of its causal requests has depended on time for this long.
constexpr Duration max_anchor_idle_time = std::chrono::seconds(60);

}  // namespace

TimeAnchor::TimeAnchor(ClientContext& context, NodeLinks& links, ShardRouter& router)
    : context_(context), links_(links), router_(router) {
  renewal_timer_.callback = [this] { renew_anchor(); };
}

void TimeAnchor::stamp_request(ClientRequest& request) const {
  request.time_bound_ms = 0;
  const Instant end_time = anchor_time_ + anchor_lifetime;
  if (context_.get_time() >= end_time) {
    return;
  }
  // The cached time can precede the submission by a whole pause of this thread.
  context_.clock.refresh_time();
  if (const Instant now = context_.get_time(); now < end_time) {
    request.time_bound_ms =
        std::chrono::floor<std::chrono::milliseconds>(now.time_since_epoch() + offset_).count();
    request.machine_id = context_.clock.get_machine_id();
  }
}

void TimeAnchor::handle_dependent_reply(const ClientReply& reply, Instant send_time) {
  last_use_time_ = context_.get_time();
  last_used_shard_ = reply.shard;
  set_anchor(reply, send_time);
  if (!renewal_timer_.is_linked()) {
    context_.timers.schedule_at(renewal_timer_, last_use_time_ + anchor_renewal_age);
  }
}

void TimeAnchor::handle_time_answer(const ClientReply& reply) {
  if (reply.tag == renewal_tag_) {
    COVER_BRANCH("X9_anchor_renewed");
    set_anchor(reply, renewal_time_);
  }
}

// A leader whose clock was behind at the arrival, and caught up during the wait, cannot tell that
// from a long wait. Its anchor is too early, and would hide the leader's next suspension (X9).
void TimeAnchor::set_anchor(const ClientReply& reply, Instant send_time) {
  const auto elapsed_time =
      std::chrono::ceil<std::chrono::milliseconds>(context_.get_time() - send_time);
  if (reply.anchor_ms > 0 && reply.anchor_age_ms <= elapsed_time.count()) {
    anchor_time_ = send_time;
    const Duration anchor_offset =
        std::chrono::milliseconds(reply.anchor_ms) - send_time.time_since_epoch();
    const Duration confirmed_offset =
        anchor_offset + std::chrono::milliseconds(reply.anchor_age_ms);
    max_offset_ = std::max(std::min(max_offset_, confirmed_offset), anchor_offset);
    // An error within the delays of the messages shows only on the wall clock.
    const Duration wall_offset =
        context_.clock.get_wall_time() - context_.clock.get_time().time_since_epoch();
    offset_ = std::clamp(wall_offset, anchor_offset, max_offset_);
  }
}

// It is no call: its answer waits for heartbeats, which must not count as a queue at the node.
void TimeAnchor::renew_anchor() {
  const Instant now = context_.get_time();
  if (now - last_use_time_ > max_anchor_idle_time || context_.is_closed) {
    return;
  }
  const Instant due_time = anchor_time_ + anchor_renewal_age;
  context_.timers.schedule_at(renewal_timer_,
                              now < due_time ? due_time : now + anchor_retry_interval);
  if (const ShardRoute& route = router_.get_route(last_used_shard_);
      now >= due_time && route.has_ready_leader()) {
    renewal_time_ = now;
    renewal_tag_ += std::uint64_t{1} << 32;
    links_.send_request(*route.leader, {.kind = RequestKind::ReadTime,
                                        .shard = last_used_shard_,
                                        .tag = renewal_tag_,
                                        .term = route.term});
  }
}

}  // namespace tandemkv
