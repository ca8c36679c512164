#pragma once

#include <chrono>
#include <deque>
#include <memory>
#include <vector>

#include "bench/arrival_process.h"
#include "bench/latency_recorder.h"
#include "bench/run_context.h"
#include "bench/run_result.h"
#include "bench/session_model.h"

namespace tandemkv::bench {

// Drives one thread's sessions, open loop: arrivals follow their schedule whatever the replies do.
class LoadGenerator {
 public:
  // Opens the sessions, and connects the clients.
  LoadGenerator(const RunContext& context, Partition partition);

  // Runs the warm-up before window_start and the measured window after it. Then waits until no
  // write can still be lost or resolved, so that the ledger is final.
  RunResult run_workload(std::chrono::steady_clock::time_point window_start);

 private:
  struct GroupState {
    const Group* group;
    std::size_t first_session_index;  // Within the thread.
    ZipfDistribution session_distribution;
    ArrivalProcess arrivals;
    std::uint64_t next_rank = 0;  // Drawn one arrival early, so that its state can be prefetched.
  };

  std::vector<GroupState> make_group_states();
  void connect_clients();
  void probe_shards(std::size_t session_index, std::uint32_t shard);
  void wait_for_requests(std::size_t max_pending_count);
  [[nodiscard]] double get_time() const;
  GroupState& find_next_group();
  void wait_until(double time);
  void start_action(GroupState& state, double time);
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
  std::chrono::steady_clock::time_point window_start_;
  std::deque<ActionState> actions_;
  std::vector<ActionState*> free_actions_;
  std::size_t pending_request_count_ = 0;  // Of the probes and the final flushes.
  std::unique_ptr<Backend> backend_;       // Last: its destructor may run callbacks.
};

}  // namespace tandemkv::bench
