#include "runtime/core_pinner.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <filesystem>
#include <fstream>
#include <numeric>

#include "runtime/core_affinity.h"

namespace tandemkv {
namespace {

constexpr auto first_sample_interval = std::chrono::milliseconds(100);
constexpr auto sample_interval = std::chrono::seconds(1);
constexpr std::string_view core_claim_prefix = "cores";

// attach_socket is bind or connect. The result is open if that has succeeded.
FileDescriptor open_claim_socket(std::string_view prefix, std::size_t number, auto attach_socket) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to_n(&address.sun_path[1], sizeof address.sun_path - 1, "tandemkv/{}/{}", prefix,
                   number);
  FileDescriptor claim(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const bool is_attached =
      attach_socket(claim.get_number(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
  return is_attached ? std::move(claim) : FileDescriptor();
}

bool is_claimed(std::string_view prefix, std::size_t number) {
  return open_claim_socket(prefix, number, ::connect).is_open();
}

}  // namespace

CorePinner::CorePinner()
    : loop_thread_id_(::gettid()),
      allowed_cores_(list_allowed_cores()),
      node_claim_prefix_(
          fmt::format("nodes/{:x}", std::hash<std::string>()(fmt::format("{}", allowed_cores_)))),
      choice_{.background_cores = allowed_cores_},
      thread_([this](const std::stop_token& stop_token) { run_until_stopped(stop_token); }) {}

void CorePinner::run_until_stopped(const std::stop_token& stop_token) {
  ::pthread_setname_np(::pthread_self(), "core-pinner");
  for (std::size_t slot = 0; slot < allowed_cores_.size() && !node_claim_.is_open(); ++slot) {
    node_claim_ = open_claim_socket(node_claim_prefix_, slot, ::bind);
  }
  read_sample();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any condition;
  for (std::chrono::milliseconds interval = first_sample_interval;
       !condition.wait_for(lock, stop_token, interval, [&] { return stop_token.stop_requested(); });
       interval = std::min<std::chrono::milliseconds>(2 * interval, sample_interval)) {
    // Nodes that start together compete for the same core.
    MachineSample sample = read_sample();
    for (CoreChoice choice = choose_cores(sample); !apply_choice(choice);
         choice = choose_cores(sample)) {
      std::ranges::find(sample.cores, choice.loop_core.value(), &CoreSample::core)->is_claimed =
          true;
    }
  }
}

MachineSample CorePinner::read_sample() {
  std::map<unsigned, CoreTicks> previous_ticks = core_ticks_;
  std::ifstream statistics("/proc/stat");
  for (std::string name; statistics.ignore(INT_MAX, '\n') >> name && name.starts_with("cpu");) {
    std::array<std::uint64_t, 7> ticks{};
    for (std::uint64_t& count : ticks) {
      statistics >> count;
    }
    const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt] = ticks;
    core_ticks_[std::stoul(name.substr(3))] = {nice + idle + io_wait,
                                               std::reduce(ticks.begin(), ticks.end())};
  }
  std::int64_t run_time_ns = 0;
  std::int64_t wait_time_ns = loop_wait_time_.count();
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", loop_thread_id_)) >> run_time_ns >>
      wait_time_ns;
  const auto now = std::chrono::steady_clock::now();
  const std::chrono::nanoseconds wait_time(wait_time_ns);
  const std::chrono::duration<double> interval = now - std::exchange(sample_time_, now);

  MachineSample sample{
      .node_count = 0,
      .loop_core = choice_.loop_core,
      .loop_wait_share = (wait_time - std::exchange(loop_wait_time_, wait_time)) / interval,
      .is_loop_core_new =
          std::exchange(sampled_loop_core_, choice_.loop_core) != choice_.loop_core};
  for (const unsigned core : allowed_cores_) {
    sample.node_count += is_claimed(node_claim_prefix_, sample.cores.size()) ? 1 : 0;
    const std::uint64_t free_ticks = core_ticks_[core].free_ticks - previous_ticks[core].free_ticks;
    const std::uint64_t ticks = core_ticks_[core].total_ticks - previous_ticks[core].total_ticks;
    sample.cores.push_back(
        {core, core != choice_.loop_core && is_claimed(core_claim_prefix, core),
         static_cast<double>(free_ticks) / static_cast<double>(std::max<std::uint64_t>(ticks, 1))});
  }
  return sample;
}

bool CorePinner::apply_choice(const CoreChoice& choice) {
  if (choice == choice_) {
    return true;
  }
  if (!choice.loop_core) {
    core_claim_ = {};
  } else if (choice.loop_core != choice_.loop_core) {
    FileDescriptor claim = open_claim_socket(core_claim_prefix, *choice.loop_core, ::bind);
    if (!claim.is_open()) {
      return false;
    }
    core_claim_ = std::move(claim);
    spdlog::debug("the event loop moves to core {}", *choice.loop_core);
  }
  choice_ = choice;
  set_default_thread_cores(choice.background_cores);
  const std::vector loop_cores = choice.loop_core ? std::vector{*choice.loop_core} : allowed_cores_;
  std::error_code ignored_error;
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task", ignored_error)) {
    const pid_t thread_id = std::stoi(thread.path().filename());
    set_thread_cores(thread_id,
                     thread_id == loop_thread_id_ ? loop_cores : choice.background_cores);
  }
  return true;
}

}  // namespace tandemkv
