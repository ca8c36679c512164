#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/latency_histogram.h"
#include "gateway/command.h"
#include "gateway/merged_writes.h"
#include "gateway/pipeline_interruption.h"
#include "gateway/plan.h"
#include "gateway/procedure.h"
#include "gateway/resp_parser.h"
#include "net/tcp_streams.h"
#include "tandemkv/client.h"

namespace tandemkv::gateway {

// Beyond this many unsent reply bytes, a connection is not read and starts no plan.
inline constexpr std::size_t max_output_bytes = 64 * mebibyte;

// The objects of a gateway that its connections use.
struct ConnectionServices {
  const Environment& environment;
  TcpStreams& streams;
  RespParser parser;
  // The gateway calls Connection::resume_after_stall on these soon.
  std::vector<ConnectionId> stalled_connections;
  // The gateway calls Connection::check_interruption on these until they are closed.
  std::vector<ConnectionId> interrupted_connections;
  // The gateway destroys these. No callback refers to them.
  std::vector<ConnectionId> finished_connections;
  LatencyHistogram command_latency;
  SessionId last_session_id = 0;
  // The part of MemoryPool::WaitingRequests that connections with a blocking pop hold.
  std::size_t blocked_bytes = 0;
  bool merges_writes = false;
  // By session, for ClientOptions::on_resolved.
  std::map<SessionId, std::function<void(const Reply&)>> resolution_handlers;
};

// One Redis client connection and its session. Plans run and are answered in order.
// Every request is strong, also that of a causal command. A Redis client is a pool of connections
// that it replaces silently, so no later report of a loss is certain to reach it, and its next
// command can use any session.
class Connection {
 public:
  Connection(ConnectionId id, std::uint64_t session_id, ConnectionServices& services);

  // The memory that a connection may use without a reservation.
  static std::size_t get_fixed_bytes();

  // Returns the number of bytes consumed.
  std::size_t handle_input(std::string_view input);
  // The client has closed its side. It may still read replies.
  void handle_input_end();
  // After these two, the writes that have arrived still run. Input may follow the first.
  void handle_reset();
  void handle_close();
  // Closes the connection once the client has the reply to the running request.
  void begin_shutdown();
  [[nodiscard]] bool has_running_request() const { return running_count_ > 0; }
  void resume_after_stall();
  // Closes the connection if a write has failed and its pipeline has been answered.
  void check_interruption();

 private:
  [[nodiscard]] bool is_stream_open() const;
  [[nodiscard]] bool may_block() const;
  [[nodiscard]] std::size_t get_max_plan_count() const;
  [[nodiscard]] bool is_queue_full() const;
  [[nodiscard]] bool must_wait_for_output() const;
  void update_reservation();
  // See ProcedureContext::holds_awaited_memory.
  bool poll_awaited_memory();
  std::size_t translate_input(std::string_view input);
  void queue_plan(Plan plan);
  void discard_waiting_plans();

  void begin_interruption();
  void interrupt_pipeline();
  void close_if_interrupted();
  // Replaces the request of plan with error, unless it has none or is already refused.
  void refuse_plan(Plan& plan, std::string_view error, bool is_indeterminate = false);
  void look_up_idempotency_key();

  void run_plans();
  // These two return false if they must be called again soon.
  bool start_first_plan();
  bool close_if_finished();
  void flush_writes();
  void submit_plans();
  void finish_request(const Reply& reply);
  // Stores the receiver counts of the first plan, and then answers it with success.
  void finish_publications(const Reply& success);
  // Also runs a request that must be ordered with blocked pops.
  DetachedTask run_procedure();
  // Replaces the first plan with its legacy_plan.
  void run_legacy_plan();
  DetachedTask run_merged_writes(WriteMerge merge);
  // Returns the outcome of the session's write, which has timed out. That is Indeterminate only if
  // it is unknowable, or at the gateway's shutdown.
  Task<Reply> await_resolution(ProcedureContext& context);
  void abandon_procedure();
  void handle_reply(const Reply& reply, bool has_write_failed = false);
  // Calls write_reply(plan, writer) for the first plan, unless the connection is closed, and
  // removes that plan.
  void answer_first_plan(const auto& write_reply);

  const ConnectionId id_;
  ConnectionServices& services_;
  const Clock& clock_;
  ClientCore& client_;
  ConnectionState state_;
  PipelineInterruption interruption_;
  RequestNumber last_request_number_ = 0;
  ProcedureContext* procedure_context_ = nullptr;  // While the first plan's procedure runs.

  std::deque<Plan> plans_;
  Reservation reservation_;  // Of plans_.
  Reservation blocked_reservation_{services_.blocked_bytes, 0};
  std::size_t queued_bytes_ = 0;      // Of plans_.
  std::size_t running_count_ = 0;     // The first plans_, which the session is executing.
  std::size_t unmerged_count_ = 0;    // The first plans_, which failed as one request.
  Instant memory_check_time_;         // The earliest time of the next check of poll_awaited_memory.
  bool held_awaited_memory_ = false;  // At the last of those checks.
  // For --merge-writes: that of the last request, if it applied a write and plans_ waited for it.
  std::optional<ShardId> written_shard_;

  // From await_resolution until the client is known to have stayed, writes are refused.
  bool has_write_timed_out_ = false;
  bool is_closing_ = false;  // No further input is translated.
  bool is_shutting_down_ = false;
  bool has_input_ended_ = false;
  bool has_untranslated_input_ = false;
  bool has_incomplete_command_ = false;  // The stream reserves its memory.
  bool is_stalled_ = false;
  bool is_input_paused_ = false;
  bool is_reset_ = false;
  bool is_closed_ = false;
};

}  // namespace tandemkv::gateway
