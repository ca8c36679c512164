#pragma once

#include <sys/types.h>

#include <chrono>
#include <map>
#include <string>
#include <thread>

#include "runtime/core_choice.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

// Keeps the thread that constructs it on a core of its own, and the other threads of the process
// off the cores of all such threads on the machine. A background thread revises the choice.
class CorePinner {
 public:
  CorePinner();

 private:
  struct CoreTicks {
    std::uint64_t free_ticks = 0;
    std::uint64_t total_ticks = 0;
  };

  void run_until_stopped(const std::stop_token& stop_token);
  MachineSample read_sample();
  // Returns false, and changes nothing, if it cannot claim the core for the loop.
  bool apply_choice(const CoreChoice& choice);

  const pid_t loop_thread_id_;
  const std::vector<unsigned> allowed_cores_;
  const std::string node_claim_prefix_;
  // Claims are names of abstract sockets, which the kernel releases with the process.
  FileDescriptor node_claim_;
  FileDescriptor core_claim_;
  CoreChoice choice_;
  // As of the last sample.
  std::chrono::steady_clock::time_point sample_time_;
  std::optional<unsigned> sampled_loop_core_;
  std::chrono::nanoseconds loop_wait_time_{};
  std::map<unsigned, CoreTicks> core_ticks_;
  std::jthread thread_;  // Last, so that it ends before the other members are destroyed.
};

}  // namespace tandemkv
