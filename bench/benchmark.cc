#include "bench/benchmark.h"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <random>
#include <thread>

#include "bench/bulk_passes.h"
#include "bench/coordinator.h"
#include "bench/history_file.h"
#include "bench/load_generator.h"
#include "bench/run_monitor.h"
#include "common/files.h"
#include "common/keys.h"
#include "runtime/core_affinity.h"

namespace tandemkv::bench {
namespace {

using std::chrono::duration;
using std::chrono::steady_clock;
using std::chrono::system_clock;

// With many clients, requests do not share packets, and each costs a send and a receive call.
constexpr std::uint64_t min_fan_in_client_count = 100;
constexpr double multiplexed_actions_per_thread = 100'000;
constexpr double fan_in_actions_per_thread = 25'000;
constexpr double history_cost_factor = 3;
// Covers the last worker's requests.
constexpr std::chrono::seconds common_start_delay(2);

using FileStream = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

FileStream open_failure_log(const std::filesystem::path& path) {
  FileStream stream(path.empty() ? nullptr : std::fopen(path.c_str(), "we"), std::fclose);
  if (!path.empty() && !stream) {
    throw fmt::system_error(errno, "cannot create --failure-log {}", path.string());
  }
  return stream;
}

class Worker {
 public:
  Worker(const BenchmarkOptions& options, Target& target)
      : options_(options),
        target_(target),
        run_id_(options.run_id.empty() ? fmt::format("{:08x}", std::random_device()())
                                       : options.run_id),
        workload_(load_workload(options.workload_path, options.overrides)),
        key_space_(workload_, run_id_, target.get_shard_count()),
        failure_log_(open_failure_log(options.failure_log_path)),
        context_{workload_,
                 key_space_,
                 std::bind_front(&Worker::open_backend, this),
                 options.seed,
                 !options.skips_witnesses,
                 std::chrono::microseconds(options.spin_us),
                 std::chrono::microseconds(options.batch_interval_us),
                 std::chrono::seconds(options.recovery_timeout_seconds),
                 failure_log_.get()},
        thread_count_(options.thread_count.value_or(choose_thread_count())) {}

  RunResult run_stages() {
    open_history();
    if (has_stage("load")) {
      load_data();
    }
    RunResult result = make_empty_result();
    if (has_stage("run")) {
      result.merge_from(publish_result("ran", generate_load()));
    }
    if (has_stage("audit")) {
      result.merge_from(publish_result(get_audit_stage_name(), audit_data()));
    }
    if (!options_.result_path.empty()) {
      throw_on_error(replace_file(options_.result_path, encode_result(result)));
    }
    if (has_stage("report") && is_coordinated() &&
        (options_.worker_index == 0 || options_.stages.size() == 1)) {
      result = collect_results();
    }
    if (has_stage("clean")) {
      if (is_coordinated() && has_stage("run")) {
        get_coordinator().wait_for_most_workers(make_stage_key("ran"));
      }
      run_on_threads(
          [&](Partition partition, std::size_t) { delete_records(context_, partition); });
    }
    if (history_) {
      history_->close_file();
    }
    return result;
  }

 private:
  [[nodiscard]] bool has_stage(const std::string& name) const {
    return options_.stages.contains(name);
  }
  // Other processes can take part in a run only if it has a known id.
  [[nodiscard]] bool is_coordinated() const { return !options_.run_id.empty(); }
  [[nodiscard]] std::string make_stage_key(std::string_view name) const {
    return fmt::format("{}:{}", run_id_, name);
  }
  [[nodiscard]] std::string_view get_audit_stage_name() const {
    return options_.checks_invariants_only ? "audited_invariants" : "audited";
  }

  [[nodiscard]] std::uint64_t choose_thread_count() const {
    const double actions_per_second_per_thread =
        workload_.client_count / options_.worker_count >= min_fan_in_client_count
            ? fan_in_actions_per_thread
            : multiplexed_actions_per_thread;
    const double cost_factor = options_.history_path.empty() ? 1 : history_cost_factor;
    double action_rate = 0;
    for (const Group& group : workload_.groups) {
      double max_factor = 0;
      for (const Phase& phase : workload_.phases) {
        max_factor = std::max(max_factor, phase.rate_factors[&group - workload_.groups.data()]);
      }
      action_rate += group.actions_per_second * max_factor * std::max(group.burst_factor, 1.0) /
                     static_cast<double>(options_.worker_count);
    }
    return std::clamp<std::uint64_t>(
        static_cast<std::uint64_t>(
            std::ceil(action_rate * cost_factor / actions_per_second_per_thread)),
        1, std::max(std::thread::hardware_concurrency() / 2, 1U));
  }

  Coordinator& get_coordinator() {
    if (!coordinator_) {
      coordinator_.emplace(target_, Partition{options_.worker_index, options_.worker_count},
                           std::chrono::seconds(options_.barrier_timeout_seconds));
    }
    return *coordinator_;
  }

  void open_history() {
    if (options_.history_path.empty()) {
      return;
    }
    const bool has_earlier_data =
        !has_stage("load") ||
        std::any_of(workload_.record_sets.begin(), workload_.record_sets.end(),
                    [](const RecordSet& set) { return set.is_persistent; });
    history_.emplace(
        options_.history_path,
        checker::HistoryHeader{
            .shard_count = target_.get_shard_count(),
            .initial_state =
                has_earlier_data ? checker::InitialState::Distinct : checker::InitialState::Empty,
            .max_clock_error = std::chrono::milliseconds(options_.history_clock_error_ms),
            .sampled_shards = options_.history_shards,
            .has_delivery_order = true,
            .max_expiry_error = std::chrono::seconds(1)});
  }

  std::unique_ptr<Backend> open_backend(BackendOptions options) {
    return history_ ? history_->open_recorded_backend(target_, std::move(options))
                    : target_.open_backend(std::move(options));
  }

  // Partitions are interleaved so that a worker's records do not depend on its thread count.
  [[nodiscard]] Partition get_partition(std::size_t thread_index) const {
    return {options_.worker_index + thread_index * options_.worker_count,
            options_.worker_count * thread_count_};
  }

  // Calls function(partition, thread_index) on each thread, and rethrows the first exception.
  void run_on_threads(const std::function<void(Partition, std::size_t)>& function) const {
    std::vector<std::future<void>> threads;
    for (std::size_t index = 0; index < thread_count_; ++index) {
      threads.push_back(std::async(std::launch::async, function, get_partition(index), index));
    }
    for (std::future<void>& thread : threads) {
      thread.get();
    }
  }

  RunResult merge_threads(const std::function<RunResult(Partition, std::size_t)>& function) const {
    RunResult result = make_empty_result();
    std::mutex result_mutex;
    run_on_threads([&](Partition partition, std::size_t thread_index) {
      const RunResult thread_result = function(partition, thread_index);
      const std::lock_guard lock(result_mutex);
      result.merge_from(thread_result);
    });
    return result;
  }

  [[nodiscard]] RunResult make_empty_result() const {
    RunResult result{.workload_name = workload_.name,
                     .run_id = run_id_,
                     .duration_seconds = workload_.duration_seconds,
                     .worker_count = options_.worker_count};
    for (const Phase& phase : workload_.phases) {
      result.phase_seconds.emplace_back(phase.name, phase.end_seconds - phase.start_seconds);
    }
    return result;
  }

  // The ledger starts from the loaded state, which a second run under the same id would not find.
  void reject_used_run_id() {
    if (is_coordinated() && get_coordinator().has_joined_barrier(make_stage_key("ready"))) {
      throw std::runtime_error(
          fmt::format("run_id={} has already run; choose a new --run-id", quote_bytes(run_id_)));
    }
  }

  void load_data() {
    reject_used_run_id();
    fmt::print(stderr, "loading run {} with {} threads\n", run_id_, thread_count_);
    const auto load_sets = [&](bool is_persistent) {
      run_on_threads([&](Partition partition, std::size_t) {
        load_records(context_, partition, is_persistent);
      });
    };
    std::string persistent_key;
    for (std::size_t index = 0; index < workload_.record_sets.size(); ++index) {
      if (workload_.record_sets[index].is_persistent) {
        persistent_key += key_space_.get_key_prefix(index);
      }
    }
    if (!persistent_key.empty() && !get_coordinator().has_joined_barrier(persistent_key)) {
      load_sets(true);
      get_coordinator().join_barrier(persistent_key);
    }
    load_sets(false);
    if (is_coordinated()) {
      get_coordinator().join_barrier(make_stage_key("loaded"));
    }
  }

  // Causal reads of absent records, one at a time and back to back, so no server is asleep.
  FineHistogram measure_idle_round_trips() {
    constexpr int key_count = 10;
    constexpr int reads_per_key = 50;
    const std::unique_ptr<Backend> backend = target_.open_backend({});
    FineHistogram round_trips_us;
    for (int index = 0; index < key_count * reads_per_key; ++index) {
      Request request(Consistency::Causal);
      request.get_field(make_stage_key(fmt::format("idle:{}", index / reads_per_key)), "absent");
      const auto start_time = steady_clock::now();
      throw_on_error(backend->execute_request(std::move(request), {}).status);
      round_trips_us.add_value((steady_clock::now() - start_time) / std::chrono::microseconds(1));
    }
    return round_trips_us;
  }

  // Returns the start of the warm-up.
  steady_clock::time_point choose_start_time() {
    if (is_coordinated()) {
      get_coordinator().join_barrier(make_stage_key("ready"));
    }
    system_clock::time_point start_time = system_clock::now();
    if (options_.start_unix_seconds) {
      start_time = system_clock::time_point(
          duration_cast<system_clock::duration>(duration<double>(*options_.start_unix_seconds)));
    } else if (options_.worker_count > 1) {
      get_coordinator().wait_for_most_workers(make_stage_key("ready"));
      start_time = get_coordinator().agree_on_time(
          make_stage_key("start"),
          system_clock::now() + get_coordinator().get_poll_interval() + common_start_delay);
      fmt::print(stderr, "the warm-up starts at Unix time {:.3f}\n",
                 duration<double>(start_time.time_since_epoch()).count());
    }
    return steady_clock::now() + (start_time - system_clock::now());
  }

  // The other workers have started. This one still audits its share, so their audit is complete.
  [[nodiscard]] RunResult skip_load(duration<double> lateness) const {
    const std::string message =
        fmt::format("the start time passed {:.1f} s before this worker was ready",
                    lateness.count() + workload_.warmup_seconds);
    if (options_.worker_count == 1) {
      throw std::runtime_error(message);
    }
    fmt::print(stderr, "warning: {}, so it offers no load\n", message);
    RunResult result = make_empty_result();
    result.run_workers = {options_.worker_index};
    result.late_worker_count = 1;
    return result;
  }

  RunResult generate_load() {
    reject_used_run_id();
    if (is_coordinated()) {
      get_coordinator().wait_for_barrier(make_stage_key("loaded"));
    }
    std::vector<std::unique_ptr<LoadGenerator>> generators(thread_count_);
    run_on_threads([&](Partition partition, std::size_t thread_index) {
      generators[thread_index] = std::make_unique<LoadGenerator>(context_, partition);
    });
    const FineHistogram round_trips_us =
        options_.measures_idle_round_trip ? measure_idle_round_trips() : FineHistogram();
    const steady_clock::time_point window_start =
        choose_start_time() +
        duration_cast<steady_clock::duration>(duration<double>(workload_.warmup_seconds));
    if (const duration<double> lateness = steady_clock::now() - window_start;
        lateness.count() > 1) {
      return skip_load(lateness);
    }
    std::future<RunResult> monitor = std::async(std::launch::async, [&] {
      return monitor_run(workload_, target_,
                         options_.worker_index == 0 && !options_.skips_admin_commands,
                         window_start);
    });
    RunResult result = merge_threads([&](Partition, std::size_t thread_index) {
      if (const Status status =
              options_.first_core ? pin_thread(*options_.first_core + thread_index) : Status();
          !status.is_ok()) {
        throw std::runtime_error(status.message);
      }
      const std::unique_ptr<LoadGenerator> generator = std::move(generators[thread_index]);
      return generator->run_workload(window_start);
    });
    result.merge_from(monitor.get());
    result.idle_round_trips_us = round_trips_us;
    result.run_workers = {options_.worker_index};
    return result;
  }

  RunResult audit_data() {
    if (options_.checks_invariants_only && workload_.account_set_index) {
      throw std::runtime_error("--invariants-only is not available with player.account_count");
    }
    if (is_coordinated() && !options_.checks_invariants_only) {
      get_coordinator().wait_for_most_workers(make_stage_key("ran"));
    }
    fmt::print(stderr, "auditing\n");
    RunResult result = merge_threads(
        [&](Partition partition, std::size_t) { return audit_records(context_, partition); });
    result.audit_workers = {options_.worker_index};
    return result;
  }

  RunResult publish_result(std::string_view stage_name, RunResult result) {
    if (is_coordinated()) {
      get_coordinator().publish_result(make_stage_key(stage_name), result);
    }
    return result;
  }

  RunResult collect_results() {
    RunResult total = make_empty_result();
    if (!options_.checks_invariants_only) {
      get_coordinator().collect_results(make_stage_key("ran"), total);
    }
    if (has_stage("audit") || !has_stage("run")) {
      get_coordinator().collect_results(make_stage_key(get_audit_stage_name()), total);
    }
    return total;
  }

  const BenchmarkOptions& options_;
  Target& target_;
  std::string run_id_;
  Workload workload_;
  KeySpace key_space_;
  FileStream failure_log_;
  RunContext context_;
  std::uint64_t thread_count_;
  std::optional<HistoryFile> history_;
  std::optional<Coordinator> coordinator_;
};

}  // namespace

RunResult run_benchmark(const BenchmarkOptions& options, Target& target) {
  if (options.worker_index >= options.worker_count) {
    throw std::runtime_error(fmt::format("--worker-index {} must be less than --worker-count {}",
                                         options.worker_index, options.worker_count));
  }
  const bool is_self_contained = options.worker_count == 1 && options.stages.contains("load") &&
                                 options.stages.contains("run");
  if (options.run_id.empty() && !is_self_contained) {
    throw std::runtime_error("--run-id is required with several workers or with separate stages");
  }
  if (options.run_id.size() > 64 || options.run_id.find_first_of("{}") != std::string::npos) {
    throw std::runtime_error("--run-id must have at most 64 bytes, and no brace");
  }
  return Worker(options, target).run_stages();
}

}  // namespace tandemkv::bench
