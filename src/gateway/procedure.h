#pragma once

// A procedure is a command that is not one request, because its steps depend on the stored data.

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "gateway/command.h"
#include "gateway/fingerprint.h"
#include "gateway/task.h"

namespace tandemkv::gateway {

class Transaction;
struct PopAttempt;
using Words = std::vector<std::string>;

// These two exceptions end a procedure. The first is an error reply.
struct CommandError {
  std::string text;
  bool is_final = true;       // If false, an idempotency key remains unused.
  bool is_transient = false;  // A fault may be its cause, so no later write may run (L2).
};
struct RequestFailure {
  Status status;
};

// Throws CommandError unless text is an integer.
std::int64_t require_integer(std::string_view text);

enum class RequestMode : std::uint8_t;
class ProcedureContext;

// Resumes the procedures that wait.
class ProcedureTimers {
 public:
  void resume_due_procedures(Instant time);
  [[nodiscard]] Instant get_deadline() const {
    return waiters_.empty() ? Instant::max() : waiters_.begin()->first;
  }

 private:
  friend class ProcedureContext;
  using Waiters = std::multimap<Instant, ProcedureContext*>;
  Waiters waiters_;
};

// The one running procedure of a connection.
class ProcedureContext {
 public:
  ProcedureContext(const Environment& environment, const ConnectionState& state,
                   RequestNumber& last_request_number, Protocol protocol)
      : environment(environment),
        state(state),
        protocol(protocol),
        deadline(get_time() + environment.script_timeout + environment.request_timeout),
        last_request_number_(last_request_number) {}

  // These return a reply that is Ok, ConditionFailed or InvalidArgument, or throw RequestFailure.
  // A plain write gets the conditions of insert_strong_only_guard.
  Task<Reply> execute_request(Request request, bool is_plain_write = false);
  Task<Reply> read_without_locks(Request request);
  // Throws RequestFailure unless the reply is Ok.
  Task<Reply> require_success(Request request);

  // For data that the procedure holds during a wait. Throws CommandError if the memory for
  // transactions is full.
  [[nodiscard]] Reservation reserve_bytes(std::size_t byte_count) const;

  // Returns at deadline, or earlier after wake_up.
  Task<> wait_until(Instant deadline);
  // Ends the present wait, if there is one, from the event loop.
  void wake_up();
  [[nodiscard]] Instant get_time() const { return environment.clock.get_time(); }

  const Environment& environment;
  const ConnectionState& state;  // It reflects the later commands of the pipeline too.
  const Protocol protocol;
  // Of the waits for a turn, and of the start of a transaction's attempts. It outlasts an earlier
  // command that runs until its time limit, or that needs an unavailable shard.
  const Instant deadline;
  const PopAttempt* pop_attempt = nullptr;  // Set only by run_blocking_pop.
  Words affected_keys;                      // That it has written, and that have a blocked pop.
  bool is_abandoned = false;  // The connection is closing, so nothing may wait indefinitely.
  std::function<bool()> may_have_unseen_end;  // See TcpStreams.
  std::function<bool()> is_shutting_down;
  // See Connection::await_resolution.
  std::function<Task<Reply>()> await_resolution;
  bool awaits_resolutions = false;  // A write that times out returns only after await_resolution.
  // Whether the commands behind this one hold memory for which input waits, and did so at the
  // connection's last check. It checks at most once per second, and returns false in between.
  std::function<bool()> holds_awaited_memory;

 private:
  friend class ProcedureTimers;

  Task<Reply> run_request(Request request, RequestMode mode);

  RequestNumber& last_request_number_;
  std::optional<ProcedureTimers::Waiters::iterator> timer_;
  Future<> resumption_;
};

struct Procedure {
  // Exactly one of these two is set. Only a body can be a part of a MULTI block or a script.
  std::function<Task<>(ProcedureContext&, const Words&, RespWriter&)> run;
  std::function<Task<>(Transaction&, const Words&, RespWriter&)> body;
  Words arguments;
  Words keys;  // That body probably writes. See WaitQueue.
  std::shared_ptr<const WatchedKeys> watched_keys;
  std::optional<Duration> blocking_timeout;
  bool is_move = false;   // The blocking pop pushes its item to the argument after its key.
  bool is_local = false;  // It changes only the connection, so it runs even after a failed write.
  Fingerprint fingerprint;
};

// Makes the plan of command that of a new procedure with its arguments.
Procedure& add_procedure(Command& command);

template <auto body>
void translate_read_procedure(Command& command) {
  add_procedure(command).body = body;
}

// body writes the first key_count arguments.
template <auto body, int key_count = 1>
void translate_write_procedure(Command& command) {
  Procedure& procedure = add_procedure(command);
  procedure.body = body;
  procedure.keys.assign(command.arguments.begin() + 1, command.arguments.begin() + 1 + key_count);
  command.plan.has_mutation = true;
}

}  // namespace tandemkv::gateway
