#pragma once

#include <chrono>
#include <deque>
#include <memory>
#include <queue>
#include <vector>

#include "bench/arrival_process.h"
#include "bench/latency_recorder.h"
#include "bench/run_context.h"
#include "bench/run_result.h"
#include "bench/session_model.h"
#include "bench/subscribers.h"

namespace tandemkv::bench {

// Drives one thread's sessions, open loop: arrivals follow their schedule whatever the replies do.
class LoadGenerator {
 public:
  // Opens the sessions, connects the clients, and logs in to the first accounts.
  LoadGenerator(const RunContext& context, Partition partition);

  // Runs the warm-up before window_start and the measured window after it. Then waits until no
  // write can still be lost or resolved, so that the ledger is final.
  RunResult run_workload(std::chrono::steady_clock::time_point window_start);

 private:
  struct GroupState {
    const Group* group;
    std::size_t first_session_index;  // Within the thread.
    std::size_t session_count;
    std::size_t owner_session_count;  // Of the group that owns the sessions.
    ZipfDistribution session_distribution;
    ArrivalProcess arrivals;
    std::uint64_t next_rank = 0;  // Drawn one arrival early, so that its state can be prefetched.
  };

  struct AccountRead {
    RecordReference account;
    std::optional<std::size_t> session_index;  // The session that logs in to it.
  };
  using TimedAction = std::pair<double, ActionState*>;

  std::vector<GroupState> make_group_states();
  [[nodiscard]] std::uint64_t get_global_index(const GroupState& state, std::uint64_t rank) const;
  void log_in_sessions();
  // Outside the measurement, with retries. Throws after RunContext::recovery_timeout without
  // progress.
  void read_accounts(std::vector<AccountRead> reads);
  void complete_login(const AccountRead& read, const Reply& reply);
  void connect_clients();
  void probe_shards(std::size_t session_index, std::uint32_t shard);
  void wait_for_requests(std::size_t max_pending_count);
  [[nodiscard]] double get_time() const;
  GroupState& find_next_group();
  void wait_until(double time);
  std::uint64_t draw_rank(const GroupState& state);
  ActionState& draw_action(GroupState& state);
  [[nodiscard]] double get_next_tick(const ActionState& action) const;
  void start_action(ActionState& action, double time);
  void submit_step(ActionState& action, double time);
  void handle_reply(ActionState& action, const Reply& reply);
  void settle_sessions();

  const RunContext& context_;
  const Workload& workload_;
  Partition partition_;
  Random random_;
  RunResult result_;
  std::vector<GroupState> groups_;
  RequestBuilder builder_;
  SessionModel model_;
  LatencyRecorder recorder_;
  Subscribers subscribers_{context_, result_, [this] { return get_time(); }};
  std::chrono::steady_clock::time_point window_start_;
  std::deque<ActionState> actions_;
  std::vector<ActionState*> free_actions_;
  // The actions that arrive at their client's next tick.
  std::priority_queue<TimedAction, std::vector<TimedAction>, std::greater<>> tick_actions_;
  std::vector<OnlineAccount> online_accounts_;  // By session index.
  std::vector<AccountRead> unused_accounts_;    // Reserved for this thread's logins.
  std::size_t pending_request_count_ = 0;       // Of the requests outside the measurement.
  std::unique_ptr<Backend> backend_;            // Last: its destructor may run callbacks.
};

}  // namespace tandemkv::bench
