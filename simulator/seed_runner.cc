#include "simulator/seed_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <map>
#include <span>
#include <utility>

#include "common/check.h"
#include "simulator/environment/instrumentation_registry.h"

namespace tandemkv::simulator {
namespace {

constexpr unsigned seed_timeout_seconds = 120;

using Counter = std::atomic<std::uint64_t>;

// Zero-initialized counters that are shared with child processes.
class SharedCounters {
 public:
  explicit SharedCounters(std::size_t count) : byte_count_((count + 1) * sizeof(Counter)) {
    void* const memory =
        mmap(nullptr, byte_count_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    CHECK_INVARIANT(memory != MAP_FAILED, "mmap failed: {}", std::strerror(errno));
    counters_ = {static_cast<Counter*>(memory), count};
  }
  SharedCounters(const SharedCounters&) = delete;
  SharedCounters& operator=(const SharedCounters&) = delete;
  ~SharedCounters() { munmap(counters_.data(), byte_count_); }

  [[nodiscard]] std::span<Counter> get_counters() const { return counters_; }

 private:
  std::size_t byte_count_;
  std::span<Counter> counters_;
};

class SeedRunner {
 public:
  SeedRunner(const SeedRange& range, const std::function<bool(std::uint64_t)>& run_seed)
      : range_(range), run_seed_(run_seed), current_seeds_(range.job_count) {}

  SeedSummary run_jobs() {
    for (std::size_t job = 0; job < range_.job_count; ++job) {
      start_job(job);
    }
    while (!jobs_by_pid_.empty()) {
      int status = 0;
      const auto finished_job = jobs_by_pid_.extract(wait(&status));
      if (finished_job && status != 0) {
        fmt::print("seed {} FAILED: {}\n",
                   current_seeds_.get_counters()[finished_job.mapped()].load(),
                   describe_exit(status));
        ++failure_count_;
        start_job(finished_job.mapped());
      }
    }
    const auto counts = branch_seed_counts_.get_counters();
    return {passed_count_, failure_count_, {counts.begin(), counts.end()}};
  }

 private:
  static std::string describe_exit(int status) {
    if (WIFEXITED(status)) {
      return fmt::format("the process exited with code {}", WEXITSTATUS(status));
    }
    if (WTERMSIG(status) == SIGALRM) {
      return fmt::format("it did not finish within {} s", seed_timeout_seconds);
    }
    return fmt::format("the process was terminated: {}", strsignal(WTERMSIG(status)));
  }

  void start_job(std::size_t job) {
    std::fflush(stdout);
    const pid_t pid = fork();
    CHECK_INVARIANT(pid >= 0, "fork failed: {}", std::strerror(errno));
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_job(current_seeds_.get_counters()[job]);
      std::exit(0);
    }
    jobs_by_pid_[pid] = job;
  }

  void run_job(Counter& current_seed) {
    while (failure_count_ < range_.max_failure_count) {
      const std::uint64_t offset = started_count_++;
      if (offset >= range_.seed_count) {
        return;
      }
      current_seed = range_.first_seed + offset;
      alarm(seed_timeout_seconds);
      ++(run_seed_(current_seed) ? passed_count_ : failure_count_);
      std::fflush(stdout);
      auto seed_count = branch_seed_counts_.get_counters().begin();
      for (const char* const name : get_branch_names()) {
        *seed_count++ += std::exchange(get_instrumentation_point(name).execution_count, 0) > 0;
      }
    }
  }

  const SeedRange& range_;
  const std::function<bool(std::uint64_t)>& run_seed_;
  std::map<pid_t, std::size_t> jobs_by_pid_;
  SharedCounters current_seeds_;
  SharedCounters branch_seed_counts_{get_branch_names().size()};
  SharedCounters totals_{3};
  Counter& started_count_ = totals_.get_counters()[0];
  Counter& passed_count_ = totals_.get_counters()[1];
  Counter& failure_count_ = totals_.get_counters()[2];
};

}  // namespace

SeedSummary run_seeds(const SeedRange& range, const std::function<bool(std::uint64_t)>& run_seed) {
  return SeedRunner(range, run_seed).run_jobs();
}

}  // namespace tandemkv::simulator
