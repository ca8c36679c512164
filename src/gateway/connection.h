#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/command.h"
#include "gateway/plan.h"
#include "gateway/reconnect_tracker.h"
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
  ReconnectTracker tracker;
  RespParser parser;
  // The gateway calls Connection::resume_after_stall on these soon.
  std::vector<ConnectionId> stalled_connections;
  // The gateway destroys these. No callback refers to them.
  std::vector<ConnectionId> finished_connections;
};

// One Redis client connection and its session. Plans run and are answered in order.
class Connection {
 public:
  Connection(ConnectionId id, std::uint64_t session_id, ConnectionServices& services);

  // Returns the number of bytes consumed.
  std::size_t handle_input(std::string_view input);
  // Discards the plans that have not started, since the client may resend them.
  void handle_close();
  // Closes the connection after the reply to the running request.
  void begin_shutdown();
  void resume_after_stall();

 private:
  [[nodiscard]] bool is_stream_open() const;
  [[nodiscard]] bool is_queue_full() const;
  [[nodiscard]] ReconnectTracker::Identity get_identity() const;
  void queue_plan(Plan plan);
  void discard_waiting_plans();
  void run_plans();
  // Returns false if the first plan must wait.
  bool start_first_plan();
  void submit_plans();
  // Runs the plans of a failed merged request one by one.
  void unmerge_plans();
  void submit_request(Request request, ReplyCallback callback);
  void handle_reply(const Reply& reply);
  void answer_plans(const Reply& reply);
  // Calls write_reply(plan, writer) for the first plan, unless the connection is closed, and
  // removes that plan.
  void answer_first_plan(const auto& write_reply);
  [[nodiscard]] std::uint64_t count_lost_writes(const Reply& reply) const;
  void add_loss_notice(const Reply& reply);
  void finish_session();

  const ConnectionId id_;
  ConnectionServices& services_;
  ClientCore& client_;
  const std::string peer_host_;
  ConnectionState state_;

  std::deque<Plan> plans_;
  std::size_t queued_bytes_ = 0;    // Of plans_.
  std::size_t running_count_ = 0;   // The first plans_, which the session is executing.
  std::size_t unmerged_count_ = 0;  // The first plans_, which failed as one request.
  Instant transaction_merge_time_;  // The earliest time to merge plans across shards.

  // Answered causal write commands. A request's number is this count at submission plus one, so
  // the number of a lost request tells how many commands were lost.
  std::uint64_t causal_write_count_ = 0;
  bool has_unflushed_writes_ = false;
  // Of the plans that are unsafe to resend and started since plans_ was last empty.
  std::deque<std::uint64_t> fingerprints_;
  // Set by the first data command, which waits for its predecessors' flushes up to this number.
  std::optional<ReconnectTracker::FlushNumber> predecessor_flush_number_;
  std::optional<ReconnectTracker::FlushNumber> own_flush_number_;

  bool is_stalled_ = false;
  bool is_input_paused_ = false;
  bool is_closing_ = false;  // No more input is translated.
  bool is_closed_ = false;
};

}  // namespace tandemkv::gateway
