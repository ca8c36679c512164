#pragma once

#include <sys/types.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "runtime/core_affinity.h"
#include "runtime/core_choice.h"
#include "runtime/machine_claims.h"

namespace tandemkv {

// Keeps the thread that constructs it on a core of its own, and the other threads of the process
// off the cores of all such threads on the machine. A background thread revises the choice, and
// follows changes of the cores that the process may use.
class CorePinner {
 public:
  // With fixed_core, the other threads keep all cores of the process. Otherwise choose_cores places
  // the named threads.
  CorePinner(std::optional<unsigned> fixed_core, std::string wal_thread_name,
             std::vector<std::string> store_thread_names,
             std::filesystem::path statistics_path = "/proc/stat");

  // The share of the last sample's time that a hypervisor took from the cores of the process.
  [[nodiscard]] double get_stolen_share() const { return stolen_share_; }
  [[nodiscard]] bool is_core_crowded() const { return is_core_crowded_; }

 private:
  struct CoreTicks {
    std::uint64_t free_ticks = 0;
    std::uint64_t total_ticks = 0;  // Without stolen_ticks.
    std::uint64_t stolen_ticks = 0;
  };

  void run_until_stopped(const std::stop_token& stop_token);
  // Returns false if a stop was requested.
  bool wait_for_sample(const std::stop_token& stop_token, std::chrono::milliseconds interval);
  // Also updates stolen_share_.
  MachineSample read_sample();
  std::chrono::nanoseconds read_store_run_time();
  void follow_allowed_cores();
  void revise_choice(MachineSample sample);
  [[nodiscard]] std::vector<unsigned> list_chosen_cores(pid_t thread_id) const;
  void apply_choice() const;

  const pid_t loop_thread_id_;
  const std::optional<unsigned> fixed_core_;
  const std::string wal_thread_name_;
  const std::vector<std::string> store_thread_names_;
  const std::filesystem::path statistics_path_;
  std::optional<pid_t> wal_thread_id_;  // The thread starts at its first write.
  std::map<std::string, pid_t> store_thread_ids_;
  std::vector<unsigned> allowed_cores_;
  // A node claims the core of its loop, and one of a range of numbers that depends on
  // allowed_cores_.
  MachineClaims claims_;
  std::int64_t first_node_number_ = 0;
  std::optional<std::int64_t> node_number_;
  CoreChoice choice_;
  std::chrono::steady_clock::time_point next_return_time_;  // For may_leave_last_core.
  // As of the last sample.
  std::chrono::steady_clock::time_point sample_time_;
  std::optional<unsigned> sampled_loop_core_;
  ThreadTimes loop_times_;
  ThreadTimes wal_times_;
  std::chrono::nanoseconds store_run_time_{};
  std::chrono::microseconds process_time_{};
  std::map<unsigned, CoreTicks> core_ticks_;
  std::atomic<double> stolen_share_ = 0;
  std::atomic<bool> is_core_crowded_ = false;  // As in choice_.
  // It only sleeps, and is never pinned, so its cores are those that a cpuset or taskset allows.
  std::atomic<pid_t> unpinned_thread_id_ = 0;
  std::jthread unpinned_thread_;
  std::jthread thread_;  // Last, so that it ends before the other members are destroyed.
};

}  // namespace tandemkv
