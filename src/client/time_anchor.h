#pragma once

#include <cstdint>

#include "client/shard_router.h"

namespace tandemkv {

// X9. A leader cannot tell that its machine was suspended, so a causal request that depends on time
// needs a second clock. The client's is the only one that costs no message: it counts from a time
// that a clock quorum has confirmed, the anchor, and sends the sum with each causal request.
class TimeAnchor {
 public:
  // The tag of a ReadTime request has these low bits, which name no call.
  static constexpr std::uint64_t renewal_tag_bits = UINT32_MAX - 1;

  TimeAnchor(ClientContext& context, NodeLinks& links, ShardRouter& router);

  // Sets the time bound and the machine of a causal request, after its submission.
  void stamp_request(ClientRequest& request) const;
  // For a reply with depends_on_time, to an attempt that was not sent before send_time.
  void handle_dependent_reply(const ClientReply& reply, Instant send_time);
  void handle_time_answer(const ClientReply& reply);

 private:
  void set_anchor(const ClientReply& reply, Instant send_time);
  void renew_anchor();

  ClientContext& context_;
  NodeLinks& links_;
  ShardRouter& router_;
  Duration offset_{};  // The cluster time is at most this plus the monotonic time.
  // A looser bound of the same kind, which rests on no measurement by a leader's clock alone. It
  // keeps a wall clock that is ahead from causing rounds.
  Duration max_offset_ = Duration::max();
  Instant anchor_time_ = Instant::min();
  Instant last_use_time_;
  ShardId last_used_shard_{};
  QueuedTimer renewal_timer_;
  Instant renewal_time_;  // Of the last ReadTime request, which has renewal_tag_.
  std::uint64_t renewal_tag_ = renewal_tag_bits;
};

}  // namespace tandemkv
