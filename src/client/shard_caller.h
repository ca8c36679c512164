#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/replica_poll.h"
#include "client/request_ids.h"
#include "client/shard_router.h"
#include "client/slot_pool.h"
#include "client/time_anchor.h"

namespace tandemkv {

struct CallResult {
  // Ok if reply holds a result, or is the answer to a control request. Conflict if the id that the
  // caller supplied can never execute, or if a split has moved a key (SP4).
  Status status;
  // Of kind TimedOut unless the leader has sent a result or a final verdict. Its views are valid
  // during the callback.
  ClientReply reply{.kind = ReplyKind::TimedOut};
  // False if status is Indeterminate and a second result will follow the cancellation (R5), and
  // for the reply Dequeued (T12).
  bool is_final = true;
};

struct CallOptions {
  bool uses_witnesses = true;
  // R12: true once the application's request has been reported as indeterminate. From then on, a
  // write or prepare is not sent, and ends as at its deadline. Must outlive the call's first
  // result.
  const bool* is_task_indeterminate = nullptr;
};

using CallCallback = std::function<void(const CallResult&)>;

// Runs calls. A call is one request to one shard, with all its attempts (R1, R5 to R7, S1, S3, S5).
class ShardCaller {
 public:
  ShardCaller(ClientContext& context, NodeLinks& links, ShardRouter& router, RequestIds& ids);

  // B2: returns Overloaded if the leader of shard can take no new request.
  Status admit_request(ShardId shard, Instant submission_time, Instant deadline);
  // Fills in tag, term, epoch, timeout_ms, watermark, view and fence_bound, and the id of a write
  // or a prepare that has none. Releases the id of a write or a prepare. request.operations must
  // stay valid until the first result. callback may be empty, and never runs inside this function.
  void start_call(ClientRequest request, Instant deadline, CallCallback callback,
                  CallOptions options = {});
  // Like start_call, but sends nothing, and succeeds once the shard has a reachable leader.
  // Precondition: it has none yet.
  void await_leader(ShardId shard, Instant deadline, CallCallback callback);
  // For an id from RequestIds that no call uses any more. result_bytes is the size of its result.
  void release_id(ShardId shard, const RequestId& id, std::size_t result_bytes = 0);

  void handle_reply(NodeLink& sender, const ClientReply& reply);
  // Call when the context's table has grown. Ends the held calls that would get Moved.
  void follow_splits();
  void hold_sent_calls(ShardId shard);
  void send_held_calls(ShardId shard);
  // H6: ends the held calls that have a deadline and do not wait through an outage of this length.
  void fail_held_calls(ShardId shard, Duration outage, const Status& reason);
  // Ends every call that has a deadline, as if that had passed.
  void expire_calls();
  // See ClientCore::close_client_ids.
  void close_client_ids();

 private:
  enum class CallState : std::uint8_t {
    Free,
    Held,     // Waits for a leader.
    Sent,     // Waits for the leader's final reply.
    Probing,  // A strong read that has the leader's reply, and waits for a quorum of probes.
    Backoff,
  };

  struct CallProgress {
    CallState state = CallState::Free;
    bool has_caller_id = false;
    CallOptions options;
    bool is_cancelling = false;  // request has become the Cancel of this client's own write.
    // R6: an attempt before the current one may take effect.
    bool has_uncertain_attempt = false;
    bool has_witness_records = false;  // The current attempt went to the witnesses.
    bool has_leader_reply = false;     // leader_reply is of the current attempt.
    bool has_requested_flush = false;
    Status refusal_error;  // The result if the cancellation bars the id.
    std::uint32_t retry_count = 0;
    InputQueueGauge::Stamp stamp;  // Of the last attempt, if there was one.
  };

  struct Call : ListHook, CallProgress {
    ClientRequest request;  // Its tag names this slot and the current attempt.
    Instant start_time;
    Instant deadline;
    CallCallback callback;
    QueuedTimer timer;
    ReplicaPoll poll;
    ClientReply leader_reply;  // Its result points into leader_result.
    std::string leader_result;
  };

  struct ShardCalls {
    IntrusiveList<Call> held_calls;
    IntrusiveList<Call> held_background_calls;  // Without a deadline.
    IntrusiveList<Call> sent_calls;
  };

  [[nodiscard]] static bool is_abandoned_write(const Call& call);
  void dispatch_call(Call& call);
  void hold_call(Call& call);
  void send_attempt(Call& call, const ShardRoute& route);
  void poll_silent_voters(Call& call, RequestKind kind);
  static void end_attempt(Call& call, bool is_refused);
  void schedule_timer(Call& call, Instant time);
  void retry_later(Call& call);

  static bool has_committed_views(const Call& call, const ClientReply& answer);
  void handle_call_reply(Call& call, NodeLink& sender, const ClientReply& reply);
  void handle_provisional_reply(Call& call, NodeLink& sender, const ClientReply& reply);
  void complete_if_confirmed(Call& call);
  void handle_unusable_id(Call& call, const ClientReply& reply);
  void handle_refusal(Call& call, const ClientReply& reply);
  [[nodiscard]] bool has_moved_key(const Call& call) const;
  void handle_timer(Call& call);
  void abandon_call(Call& call, const Status& reason);
  void start_cancellation(Call& call);
  void finish_call(Call& call, const CallResult& result);

  ClientContext& context_;
  NodeLinks& links_;
  ShardRouter& router_;
  RequestIds& ids_;
  WitnessPolicy witness_policy_;
  TimeAnchor time_anchor_{context_, links_, router_};
  std::deque<ShardCalls> shards_;  // A split moves no item.
  SlotPool<Call> calls_;
};

}  // namespace tandemkv
