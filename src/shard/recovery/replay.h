#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "raft/election.h"
#include "shard/integrity/unreplayed_requests.h"
#include "shard/request/executor.h"
#include "shard/request/request_gate.h"

namespace tandemkv {

// What a new leader's state says about a witness record.
struct ReplayState {
  const ControlState& control;
  bool is_logged = false;       // The id is resolved.
  bool has_dependency = false;  // In the log.
  bool is_overdue = false;      // A record has a deadline at or before the request's time.
};

enum class ReplayAction : std::uint8_t { Skip, FailWithConflict, Evaluate };

// These three are the steps of F2 for one witness record, which the simulator also takes at each
// fast reply.
ClientRequest decode_witness_record(std::string_view encoded_request);
ReplayAction choose_replay_action(const ClientRequest& request, Operations operations,
                                  const ReplayState& state);
inline EvaluationInput make_replay_input(const ClientRequest& request, BoundOperations bound) {
  return {bound.operations, bound.records, {}, request.witness_time_ms, /*is_replay=*/true};
}

// F2: executes the witness records that a client may have completed in the previous view, and
// before them the requests that earlier leaders have deferred (D7).
class Replay {
 public:
  Replay(const ShardEnvironment& environment, const RaftState& raft, Executor& executor,
         const RequestGate& gate, const ProgressTracker& progress, const std::vector<Vote>& votes);

  // E3: the highest epoch of a request that may be replayed.
  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  // Loads the records, appends the entries, and calls callback, possibly at once.
  void replay_requests(std::function<void()> callback);
  // U1: continues a replay that has scheduled its shard. Returns the work that was done.
  std::size_t run_slice(std::size_t max_work);
  // Call at each tick and commit. Schedules the shard if the replay waits for capacity.
  void resume_requests();
  [[nodiscard]] bool is_complete() const { return !callback_; }
  // Call at each tick. Continues a replay that is blocked, if it can.
  void retry_blocked_replay();

 private:
  // Fills operations_ and records_.
  ClientRequest open_request(const std::string& encoded_request);
  // D2: the next election may get the vote of the view's leader, and so omit a blocked request.
  [[nodiscard]] bool awaits_leader_vote() const;
  // The log already has the request as an UnreplayedRequest.
  [[nodiscard]] bool is_deferred(const RequestId& id) const {
    return executor_.get_latest().get_unreplayed().has_id(id);
  }
  // These two are for the request that was opened last.
  [[nodiscard]] bool is_disputed() const;
  [[nodiscard]] bool must_defer();
  // D7: leaves the request to a later leader.
  void defer_request(const std::string& encoded_request);
  [[nodiscard]] bool is_logged(const ClientRequest& request) const;
  // Returns true if the request needs an evaluation, which it has begun.
  bool begin_request(const std::string& encoded_request);
  void handle_load(bool is_loaded);
  // The replay may take this much without asking for capacity, and a result without a permit.
  [[nodiscard]] std::size_t get_free_bytes() const {
    return environment_.settings.max_pending_bytes / 64;
  }
  // For the first of requests_. Returns false if that must wait.
  bool reserve_capacity();
  [[nodiscard]] bool may_commit_need_view() const;
  void unload_if_overfull(Record& record);
  // Call before evaluator_ loads more cells. Returns false if that load must wait for the store.
  bool limit_loaded_cells();

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  Executor& executor_;
  const RequestGate& gate_;
  const ProgressTracker& progress_;
  std::deque<std::string> requests_;    // That have not been replayed.
  std::set<RequestId> incomplete_ids_;  // Of those, the ones that no client can have completed.
  // T9: the requests that one voter holds together with another mutation of the same record.
  std::set<RequestId> overlapping_ids_;
  Epoch epoch_ = Epoch::None;
  RecordPins pins_;
  bool is_loading_ = false;
  // A request that may have completed needs a record that this replica cannot use.
  bool is_blocked_ = false;
  bool has_leader_vote_ = false;
  bool defers_unreadable_requests_ = false;
  UnreplayedRequests deferred_;  // By this replay, whether or not the log had them before.
  std::function<void()> callback_;
  std::unique_ptr<Evaluator> evaluator_;  // Of the first of requests_, or null.
  std::size_t appended_bytes_ = 0;        // Of results and effects.
  bool has_large_result_ = false;         // The first of requests_ needs permit_.
  WorkScheduler::Permit permit_;
  std::optional<Instant> wait_start_time_;  // Set while the replay waits for capacity.
  bool ignores_backlog_ = false;
  // U3: the state when evaluator_ began, or when its records were last unloaded.
  struct UnloadPoint {
    std::uint64_t loaded_bytes = 0;
    std::size_t step_count = 0;
    std::optional<Instant> store_wait_start_time = std::nullopt;
  };
  UnloadPoint unload_point_;
  // Of the request that was opened last.
  std::vector<Operation> operations_;
  std::vector<Record*> records_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Loads hold weak references.
};

}  // namespace tandemkv
