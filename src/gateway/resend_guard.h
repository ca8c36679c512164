#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "gateway/command.h"
#include "gateway/history_store.h"
#include "gateway/inline_recorder.h"
#include "gateway/input_activity.h"
#include "gateway/predecessor_search.h"
#include "gateway/resend_matcher.h"

namespace tandemkv::gateway {

// Why the gateway closes a connection.
enum class CloseCause : std::uint8_t { None, Quit, ProtocolError, Shutdown };

// Keeps a client's automatic resend from taking effect twice. It records each write of one
// connection in the cluster no later than that write takes effect, and refuses the writes that
// repeat those of a failed connection. journal/gateway-reconnects.md has the reasoning.
class ResendGuard {
 public:
  // The references must outlive this object.
  ResendGuard(HistoryStore& store, const std::string& host, const ConnectionState& state,
              const InputActivity& activity, const Clock& clock);

  // Call it before the commands of each input. follows_replies: every earlier command is complete,
  // and its reply was sent.
  void begin_input(bool follows_replies);
  // Sets the fingerprint of plan, which was translated from the bytes of command.
  void add_command(std::string_view command, Plan& plan);
  void handle_reply(const Plan& plan);

  // Records plan, and sets its refusal if it may be a resend. Returns nothing while that is
  // undecided, and an error if it cannot be decided. Call it in order for each plan that
  // needs_resend_guard.
  std::optional<Status> record_write(Plan& plan);
  // Returns true once the recorded plan is stored, or has a refusal because that failed. A resent
  // plan also waits until its first send can no longer take effect.
  bool poll_storage(Plan& plan);
  // Call it for each recorded plan of request, in order. Adds conditions that are false once a
  // resend of those plans has been refused, and any inline fingerprints.
  void add_fence_conditions(const Plan& plan, Request& request);
  // Call it for each request. is_fenced: one of those conditions was false.
  void handle_outcome(bool is_applied, bool is_fenced);
  // The writes before it are stored, or will be by their own request.
  [[nodiscard]] std::uint64_t get_stored_end_index() const {
    return inline_recorder_.is_inline() ? history_->end_index : history_->stored_end_index;
  }
  // Whether the client is known to send nothing before it has the pending replies.
  [[nodiscard]] bool is_pipeline_complete() const;
  // Whether a reply to plan could overtake the first write of a resend, which would then look like
  // a response to it.
  [[nodiscard]] bool must_delay_plan(const Plan& plan) const;
  // While this is true the connection sends no reply, so that all of its input is the resend.
  bool is_receiving_resend();

  // The plan with this history_index and all later ones will never run.
  void discard_writes_from(std::uint64_t index);
  // Whether a reply to a write is not yet known to be delivered.
  [[nodiscard]] bool has_pending_reply() const;
  // Call it periodically. is_output_delivered costs system calls, so it is called only if needed.
  void run_maintenance(bool has_unanswered_command,
                       const std::function<bool()>& is_output_delivered);
  // is_delivered: every command was answered and acknowledged, and there was no reset.
  void handle_close(CloseCause cause, bool is_delivered);

 private:
  // The writes before end_index were answered by time.
  struct ReplyMark {
    Instant time;
    std::uint64_t end_index = 0;
  };

  // The client has every reply.
  void retire_writes();
  void retire_old_writes();
  [[nodiscard]] CandidateWrite make_candidate(const Plan& plan) const;
  std::optional<Status> search_predecessors(const Plan& plan);
  void begin_resend(const Predecessors& predecessors, const Plan& plan);
  void fence_predecessors(ShardId shard);
  void end_resend();
  void consume_predecessors();

  HistoryRecord& record_;
  Heartbeats& heartbeats_;
  WriteFences& fences_;
  const ConnectionState& state_;
  const InputActivity& activity_;
  const Clock& clock_;
  const std::shared_ptr<StoredHistory> history_;
  InlineRecorder inline_recorder_;
  std::vector<ShardId> running_shards_;  // Those with a fence condition in the running request.

  Fingerprint block_fingerprint_ = 0;  // Of the commands of the open MULTI block.
  std::size_t pipeline_bytes_ = 0;     // Of the commands since all were last answered.
  std::uint32_t streak_length_ = 0;    // Inputs since the last pause of the client.
  std::deque<ReplyMark> reply_marks_;
  Instant delivery_time_;   // When TCP was last seen to have acknowledged every reply to a write.
  Instant handshake_time_;  // Of the last reply before the application's first command.
  bool has_application_reply_ = false;
  bool is_first_pipeline_ = true;         // No input has followed a reply to the application.
  bool has_long_first_pipeline_ = false;  // Later input may be the rest of it.
  std::uint64_t first_pipeline_end_index_ = 0;
  Instant activity_update_time_;  // The earliest time to store the header only for its activity.

  bool has_searched_ = false;
  std::optional<PredecessorSearch> search_;
  std::optional<ResendMatcher> matcher_;
  Instant resend_time_;         // When matcher_ was created.
  Instant checked_input_time_;  // Of the last input that was compared with failed connections.
  // Each consumes its predecessor once this history, which replaces that, is stored up to an index.
  std::vector<std::pair<std::uint64_t, ResendMatcher>> finished_matchers_;
  Predecessors unfinished_predecessors_;  // Those of matcher_ that may have a request in flight.
  std::set<ShardId> fenced_shards_;
  std::vector<FenceOutcome> pending_fences_;
  bool has_failed_fence_ = false;
};

}  // namespace tandemkv::gateway
