#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "bench/backend.h"
#include "bench/run_context.h"
#include "bench/run_result.h"

namespace tandemkv::bench {

// Coordinates the workers of a run through records in the cluster under test, so that they need no
// other channel. Every function retries until timeout, and then throws std::runtime_error.
class Coordinator {
 public:
  Coordinator(Target& target, Partition worker, std::chrono::seconds timeout);

  // A barrier is a record that lists workers. It is complete once all workers of one command have
  // joined it, so a later stage may have another worker count.
  void join_barrier(const std::string& key);
  bool has_joined_barrier(const std::string& key);
  void wait_for_barrier(const std::string& key) { wait_for_workers(key, 0); }
  // Also returns once only a few workers have been missing for some time.
  void wait_for_most_workers(const std::string& key);
  // It grows with the worker count, so that all workers together poll at a constant rate.
  [[nodiscard]] std::chrono::milliseconds get_poll_interval() const;

  // Returns the first proposal of any worker.
  std::chrono::system_clock::time_point agree_on_time(
      const std::string& key, std::chrono::system_clock::time_point proposal);

  // Stores this worker's result, and joins the barrier of key.
  void publish_result(const std::string& key, const RunResult& result);
  // Waits for most workers, and merges the results that are published into total.
  void collect_results(const std::string& key, RunResult& total);

 private:
  Reply execute_request(const Request& request);
  void wait_for_workers(const std::string& key, std::uint64_t max_missing_count);
  std::vector<std::uint64_t> list_missing_workers(const std::string& key);
  [[nodiscard]] std::string make_worker_name(std::uint64_t worker_index) const;
  [[nodiscard]] std::string make_count_field() const;

  Partition worker_;
  std::chrono::seconds timeout_;
  std::unique_ptr<Backend> backend_;
};

}  // namespace tandemkv::bench
