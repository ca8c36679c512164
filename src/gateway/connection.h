#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/latency_histogram.h"
#include "gateway/command.h"
#include "gateway/committing_session.h"
#include "gateway/history_store.h"
#include "gateway/input_activity.h"
#include "gateway/plan.h"
#include "gateway/resend_guard.h"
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
  HistoryStore histories;
  RespParser parser;
  // The gateway calls Connection::resume_after_stall on these soon.
  std::vector<ConnectionId> stalled_connections;
  // The gateway destroys these. No callback refers to them.
  std::vector<ConnectionId> finished_connections;
  LatencyHistogram command_latency;
};

// One Redis client connection and its session. Plans run and are answered in order.
class Connection {
 public:
  Connection(ConnectionId id, std::uint64_t session_id, ConnectionServices& services);

  // The memory that a connection may use without a reservation.
  static std::size_t get_fixed_bytes();

  // Returns the number of bytes consumed.
  std::size_t handle_input(std::string_view input);
  // Discards the plans that have not started, since the client may resend them.
  void handle_close();
  // Closes the connection once the client has the reply to the running request.
  void begin_shutdown();
  void resume_after_stall();
  // Call it periodically.
  void run_maintenance();
  // The gateway process did not run for longer than a client's timeout.
  void handle_process_pause();

 private:
  [[nodiscard]] bool is_stream_open() const;
  [[nodiscard]] bool is_queue_full() const;
  [[nodiscard]] bool must_wait_for_output() const;
  void update_reservation();
  [[nodiscard]] bool has_unanswered_input() const;
  void update_backlog(bool is_backlogged);
  std::size_t translate_input(std::string_view input);
  void queue_plan(Plan plan);
  void discard_waiting_plans();
  void record_writes();

  void interrupt_pipeline();
  void mark_interrupted(Plan& plan);
  void update_interruption();

  void run_plans();
  // Returns false if the first plan must wait.
  bool start_first_plan();
  void submit_plans();
  // Returns the operation count of the running plans, which is the index of the first condition.
  std::size_t add_fence_conditions(Request& request);
  void refuse_running_plans(const Status& status);
  void handle_reply(const Reply& reply);
  // Calls write_reply(plan, writer) for the first plan, unless the connection is closed, and
  // removes that plan.
  void answer_first_plan(const auto& write_reply);

  const ConnectionId id_;
  ConnectionServices& services_;
  const Clock& clock_;
  ConnectionState state_;
  InputActivity activity_;
  ResendGuard guard_;
  CommittingSession session_;

  std::deque<Plan> plans_;
  Reservation reservation_;         // Of plans_.
  std::size_t queued_bytes_ = 0;    // Of plans_.
  std::size_t running_count_ = 0;   // The first plans_, which the session is executing.
  std::size_t unmerged_count_ = 0;  // The first plans_, which failed as one request.
  std::size_t recorded_count_ = 0;  // The first plans_, which have passed guard_.
  Instant transaction_merge_time_;  // The earliest time to merge plans across shards.

  // Set from the failure of a write until the rest of its pipeline has arrived.
  std::optional<Instant> interruption_time_;
  Instant interruption_end_time_;  // Commands that arrive before it belong to that pipeline too.
  Instant stale_input_time_;       // Input that is read before it may have arrived during a pause.

  CloseCause close_cause_ = CloseCause::None;  // Once it is set, no input is translated.
  bool has_unqueued_input_ = false;  // Unanswered input outside plans_: incomplete or discarded.
  bool has_incomplete_command_ = false;  // The stream reserves its memory.
  bool is_stalled_ = false;
  bool is_input_paused_ = false;
  bool is_closed_ = false;
};

}  // namespace tandemkv::gateway
