#include "runtime/core_pinner.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <numeric>

#include "runtime/random_seed.h"
#include "runtime/system_clocks.h"

namespace tandemkv {
namespace {

constexpr auto first_sample_interval = std::chrono::milliseconds(100);
constexpr auto max_sample_interval = std::chrono::seconds(1);
constexpr auto min_return_interval = std::chrono::minutes(1);
constexpr auto peak_check_interval = std::chrono::milliseconds(100);

// Returns false if a stop was requested.
bool sleep_for(const std::stop_token& stop_token, std::chrono::milliseconds duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop_token, duration,
                                                 [&] { return stop_token.stop_requested(); });
}

std::vector<pid_t> list_threads() {
  std::vector<pid_t> thread_ids;
  std::error_code ignored_error;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", ignored_error)) {
    thread_ids.push_back(std::stoi(thread.path().filename()));
  }
  return thread_ids;
}

std::optional<pid_t> find_thread(std::string_view thread_name) {
  for (const pid_t thread_id : list_threads()) {
    if (std::string name;
        std::ifstream(fmt::format("/proc/self/task/{}/comm", thread_id)) >> name &&
        name == thread_name) {
      return thread_id;
    }
  }
  return std::nullopt;
}

}  // namespace

CorePinner::CorePinner(std::optional<unsigned> fixed_core, std::string wal_thread_name,
                       std::vector<std::string> store_thread_names,
                       std::filesystem::path statistics_path)
    : loop_thread_id_(::gettid()),
      fixed_core_(fixed_core),
      wal_thread_name_(std::move(wal_thread_name)),
      store_thread_names_(std::move(store_thread_names)),
      statistics_path_(std::move(statistics_path)),
      unpinned_thread_([this](const std::stop_token& stop_token) {
        ::pthread_setname_np(::pthread_self(), "unpinned");
        unpinned_thread_id_ = ::gettid();
        unpinned_thread_id_.notify_one();
        while (sleep_for(stop_token, std::chrono::hours(1))) {
        }
      }),
      thread_([this](const std::stop_token& stop_token) { run_until_stopped(stop_token); }) {
  set_background_cores(list_allowed_cores());
}

void CorePinner::run_until_stopped(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "core-pinner");
  unpinned_thread_id_.wait(0);
  follow_allowed_cores();
  read_sample();
  for (std::chrono::milliseconds interval = first_sample_interval;
       wait_for_sample(stop_token, interval);
       interval = std::min<std::chrono::milliseconds>(2 * interval, max_sample_interval)) {
    follow_allowed_cores();
    MachineSample sample = read_sample();
    if (fixed_core_) {
      choice_ = {fixed_core_, allowed_cores_};
    } else {
      revise_choice(std::move(sample));
    }
    apply_choice();
  }
}

// In a sudden peak the loop needs its whole core, so the WAL's thread leaves before the next
// sample.
bool CorePinner::wait_for_sample(const std::stop_token& stop_token,
                                 std::chrono::milliseconds interval) {
  const auto read_run_time = [this] {
    return read_thread_times(loop_thread_id_).run_time +
           read_thread_times(wal_thread_id_.value_or(0)).run_time;
  };
  auto run_time = loop_times_.run_time + wal_times_.run_time;
  for (auto check_time = sample_time_;
       choice_.is_wal_on_loop_core && interval > peak_check_interval;
       interval -= peak_check_interval) {
    if (!sleep_for(stop_token, peak_check_interval)) {
      return false;
    }
    const auto previous_run_time = std::exchange(run_time, read_run_time());
    const auto previous_check_time = std::exchange(check_time, std::chrono::steady_clock::now());
    const std::chrono::duration<double> elapsed_time = check_time - previous_check_time;
    if (!may_share_core((run_time - previous_run_time) / elapsed_time, /*is_sharing=*/true)) {
      choice_.is_wal_on_loop_core = false;
      sampled_loop_core_.reset();  // The loop's wait in this interval must not move it.
      apply_choice();
    }
  }
  return sleep_for(stop_token, interval);
}

void CorePinner::follow_allowed_cores() {
  const std::vector<unsigned> cores = list_allowed_cores(unpinned_thread_id_);
  if (std::exchange(allowed_cores_, cores) == cores) {
    return;
  }
  if (choice_.loop_core && !std::ranges::binary_search(cores, *choice_.loop_core)) {
    claims_.remove_claim(*std::exchange(choice_.loop_core, std::nullopt));
  }
  if (node_number_) {
    claims_.remove_claim(*std::exchange(node_number_, std::nullopt));
  }
  const auto hash = static_cast<std::uint32_t>(std::hash<std::string>()(fmt::format("{}", cores)));
  first_node_number_ = (std::int64_t{hash} + 1) * CPU_SETSIZE;
  // One more than there are cores, so that all nodes notice when they are too many.
  for (std::int64_t index = 0; index <= std::ssize(cores) && !node_number_; ++index) {
    if (claims_.add_claim(first_node_number_ + index)) {
      node_number_ = first_node_number_ + index;
    }
  }
}

void CorePinner::revise_choice(MachineSample sample) {
  CoreChoice choice = choose_cores(sample);
  // Nodes that start together compete for the same core.
  while (choice.loop_core && choice.loop_core != choice_.loop_core &&
         !claims_.add_claim(*choice.loop_core)) {
    std::ranges::find(sample.cores, *choice.loop_core, &CoreSample::core)->is_claimed = true;
    choice = choose_cores(sample);
  }
  if (choice_.loop_core && choice_.loop_core != choice.loop_core) {
    if (choice_.loop_core == allowed_cores_.back()) {
      next_return_time_ = sample_time_ + min_return_interval;
    }
    spdlog::debug("the event loop leaves core {}", *choice_.loop_core);
    claims_.remove_claim(*choice_.loop_core);
  }
  choice_ = std::move(choice);
  is_core_crowded_ = choice_.is_core_crowded;
}

std::vector<unsigned> CorePinner::list_chosen_cores(pid_t thread_id) const {
  const bool is_wal = thread_id == wal_thread_id_;
  const bool is_store = std::ranges::any_of(
      store_thread_ids_, [&](const auto& item) { return item.second == thread_id; });
  if (thread_id == loop_thread_id_ || (is_wal && choice_.is_wal_on_loop_core) ||
      (is_store && choice_.separates_wal_from_store)) {
    return choice_.loop_core ? std::vector{*choice_.loop_core} : allowed_cores_;
  }
  std::vector<unsigned> cores = choice_.background_cores;
  if (is_wal && choice_.separates_wal_from_store) {
    std::erase(cores, choice_.loop_core);
  }
  return cores;
}

// Also for an unchanged choice_: a new thread inherits its cores, and a cpuset can reset them.
void CorePinner::apply_choice() const {
  set_background_cores(choice_.background_cores);
  for (const pid_t thread_id : list_threads()) {
    if (const std::vector<unsigned> cores = list_chosen_cores(thread_id);
        thread_id != unpinned_thread_id_ && list_allowed_cores(thread_id) != cores) {
      set_thread_cores(thread_id, cores);
    }
  }
}

std::chrono::nanoseconds CorePinner::read_store_run_time() {
  std::chrono::nanoseconds run_time{};
  for (const std::string& name : store_thread_names_) {
    if (const auto item = store_thread_ids_.find(name); item != store_thread_ids_.end()) {
      run_time += read_thread_times(item->second).run_time;
    } else if (const std::optional<pid_t> thread_id = find_thread(name)) {
      store_thread_ids_[name] = *thread_id;
    }
  }
  return run_time;
}

MachineSample CorePinner::read_sample() {
  std::map<unsigned, CoreTicks> previous_ticks = core_ticks_;
  std::ifstream statistics(statistics_path_);
  for (std::string name; statistics.ignore(INT_MAX, '\n') >> name && name.starts_with("cpu");) {
    std::array<std::uint64_t, 8> ticks{};
    for (std::uint64_t& count : ticks) {
      statistics >> count;
    }
    const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen] = ticks;
    core_ticks_[std::stoul(name.substr(3))] = {
        nice + idle + io_wait, std::reduce(ticks.begin(), ticks.end()) - stolen, stolen};
  }
  if (!wal_thread_id_) {
    wal_thread_id_ = find_thread(wal_thread_name_);
  }
  const ThreadTimes previous_loop_times =
      std::exchange(loop_times_, read_thread_times(loop_thread_id_));
  const ThreadTimes previous_wal_times = std::exchange(
      wal_times_, wal_thread_id_ ? read_thread_times(*wal_thread_id_) : ThreadTimes());
  const auto previous_store_run_time = std::exchange(store_run_time_, read_store_run_time());
  const auto now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> interval = now - std::exchange(sample_time_, now);

  MachineSample sample{
      .loop_core = choice_.loop_core,
      .loop_wait_share = (loop_times_.wait_time - previous_loop_times.wait_time) / interval,
      .loop_run_share = (loop_times_.run_time - previous_loop_times.run_time) / interval,
      .wal_run_share = (wal_times_.run_time - previous_wal_times.run_time) / interval,
      .store_run_share = (store_run_time_ - previous_store_run_time) / interval,
      .is_wal_on_loop_core = choice_.is_wal_on_loop_core,
      .separates_wal_from_store = choice_.separates_wal_from_store,
      .is_loop_core_new = std::exchange(sampled_loop_core_, choice_.loop_core) != choice_.loop_core,
      .defers_move = make_random_seed() % 2 == 0,
      .may_leave_last_core = now >= next_return_time_};
  const auto previous_process_time =
      std::exchange(process_time_, read_system_clock(CLOCK_PROCESS_CPUTIME_ID));
  if (choice_.loop_core && std::ranges::count(choice_.background_cores, *choice_.loop_core) > 0) {
    sample.sibling_run_share =
        (process_time_ - previous_process_time) / interval - sample.loop_run_share;
  } else if (choice_.is_wal_on_loop_core) {
    sample.sibling_run_share = sample.wal_run_share;
  }
  for (std::int64_t index = 0; index <= std::ssize(allowed_cores_); ++index) {
    sample.node_count += claims_.is_claimed_by_other(first_node_number_ + index) ? 1 : 0;
  }
  // The last node to choose finds its own busy loop on the only unclaimed core.
  const std::optional<unsigned> unpinned_loop_core =
      choice_.loop_core ? std::nullopt : read_thread_core(loop_thread_id_);
  double stolen_share_sum = 0;
  for (const unsigned core : allowed_cores_) {
    const std::uint64_t free_ticks = core_ticks_[core].free_ticks - previous_ticks[core].free_ticks;
    const std::uint64_t ticks = core_ticks_[core].total_ticks - previous_ticks[core].total_ticks;
    const std::uint64_t stolen_ticks =
        core_ticks_[core].stolen_ticks - previous_ticks[core].stolen_ticks;
    stolen_share_sum += static_cast<double>(stolen_ticks) /
                        static_cast<double>(std::max<std::uint64_t>(ticks + stolen_ticks, 1));
    sample.cores.push_back(
        {core, core != choice_.loop_core && claims_.is_claimed_by_other(core),
         static_cast<double>(free_ticks) / static_cast<double>(std::max<std::uint64_t>(ticks, 1)) +
             (core == unpinned_loop_core ? sample.loop_run_share : 0)});
  }
  stolen_share_ = stolen_share_sum / static_cast<double>(allowed_cores_.size());
  return sample;
}

}  // namespace tandemkv
