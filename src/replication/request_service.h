#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "replication/executor.h"
#include "replication/replica.h"
#include "replication/wait_queues.h"

namespace tandemkv {

class Leader;

// Decides when a leader executes each request and when it replies. Admission, waits and replies are
// in request_service.cc, and the rules of each request kind in request_rules.cc.
class RequestService {
 public:
  RequestService(ReplicaHost& host, Replica& replica, Leader& leader, Executor& executor);
  ~RequestService();

  // As Replica::handle_request, for the leader's own term.
  void handle_request(ConnectionId connection, const ClientRequest& request,
                      std::string_view encoded_request);
  // S4.
  void cancel_stale_record(const RequestId& id);
  void handle_commit();
  // Call after ClusterClock::update_bounds, while samples are requested.
  void handle_time_change();
  // Call when the leader starts to serve, confirms an epoch or ends a pause.
  void admit_requests();
  // Stops when ReplicaHost::waiter_budget is 0.
  void run_ready_waiters();
  void run_timers();
  void interrupt_requests();

  [[nodiscard]] std::size_t get_waiting_count() const {
    return queues_.get_waiters().size() + pending_replies_.size();
  }

 private:
  // One run of a request from the top (R3). It ends in a reply or a wait.
  struct Attempt {
    ConnectionId connection;
    const ClientRequest& request;
    std::string_view encoded_request;
    Waiter* waiter = nullptr;
    bool is_waiting = false;
    TimeBounds time;  // Set by open_records.
  };
  // A reply that waits for a commit.
  struct PendingReply {
    ConnectionId connection = ConnectionId::None;
    ClientReply reply;
    std::string result;
    Instant start_time;
  };
  // B1: the share of the backlog's capacity, in eighths, that a kind of request may fill.
  enum class Room : std::uint8_t { Causal = 8, Strong = 10, Control = 12 };

  void run_attempt(Attempt& attempt);
  void run_timed_attempt(Attempt& attempt);
  void resume_waiter(Waiter& waiter);
  // Returns the waiter, which the caller puts in a queue, or null after an Overloaded reply.
  Waiter* suspend_attempt(Attempt& attempt);
  void await_admission(Attempt& attempt);
  void await_commit(Attempt& attempt, LogIndex index);
  void await_lock(Attempt& attempt, const TransactionId& transaction);
  void await_time(Attempt& attempt, std::int64_t deadline_ms);
  [[nodiscard]] bool has_room(Room room) const;
  // These return true if the attempt may go on. Otherwise it waits or has been answered.
  bool reserve_entry(Attempt& attempt, Room room);
  bool open_records(Attempt& attempt);
  bool enforce_deadlines(Attempt& attempt);
  bool reserve_reply(const Attempt& attempt);
  bool reserve_output(const Attempt& attempt, std::size_t result_bytes);
  bool reserve_stored_result(const Attempt& attempt, std::size_t result_bytes);

  void complete_reply(ClientReply& reply) const;
  void send_reply(ConnectionId connection, ClientReply reply);
  void send_reply(const Attempt& attempt, ClientReply reply);
  // The first of these expedites the commit, and the second leaves it to the batch window.
  void send_reply_after_commit(const Attempt& attempt, ClientReply reply, LogIndex index);
  void queue_reply(const Attempt& attempt, ClientReply reply, LogIndex index);

  // In request_rules.cc.
  void run_causal_read(Attempt& attempt);
  bool await_fast_entries(Attempt& attempt, ReadPoint& point);
  void run_strong_read(Attempt& attempt);
  void run_write(Attempt& attempt);
  void answer_strong_write(const Attempt& attempt, const Evaluation& evaluation,
                           std::int64_t first_deadline_ms);
  void answer_known_request(const Attempt& attempt, const RequestLookup& lookup);
  void run_flush(Attempt& attempt);
  void run_cancel(Attempt& attempt);
  void run_decision(Attempt& attempt);
  void run_confirmation(Attempt& attempt);
  void run_discard(Attempt& attempt);

  ReplicaHost& host_;
  Replica& replica_;
  ShardState& state_;
  Leader& leader_;
  Executor& executor_;
  absl::btree_multimap<LogIndex, PendingReply> pending_replies_;
  std::vector<LogIndex> completed_indexes_;  // C3: pending fast entries reported as complete.
  std::vector<LogIndex> visible_indexes_;    // Those of them that the current read sees.
  WaitQueues queues_;
};

}  // namespace tandemkv
