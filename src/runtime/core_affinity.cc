#include "runtime/core_affinity.h"

#include <pthread.h>
#include <sched.h>

#include <fstream>
#include <mutex>
#include <sstream>
#include <string>

#include "common/check.h"

namespace tandemkv {
namespace {

std::mutex background_mutex;
cpu_set_t background_core_set{};  // Guarded by background_mutex.

cpu_set_t make_core_set(std::span<const unsigned> cores) {
  cpu_set_t core_set{};
  for (const unsigned core : cores) {
    CPU_SET(core, &core_set);
  }
  return core_set;
}

}  // namespace

ThreadTimes read_thread_times(pid_t thread_id) {
  std::int64_t run_time_ns = 0;
  std::int64_t wait_time_ns = 0;
  std::ifstream(fmt::format("/proc/self/task/{}/schedstat", thread_id)) >> run_time_ns >>
      wait_time_ns;
  return {std::chrono::nanoseconds(run_time_ns), std::chrono::nanoseconds(wait_time_ns)};
}

std::optional<unsigned> read_thread_core(pid_t thread_id) {
  constexpr int skipped_field_count = 36;  // Between the thread's name and its core, in proc(5).
  std::ifstream file(fmt::format("/proc/self/task/{}/stat", thread_id));
  std::string text;
  std::getline(file, text);
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int index = 0; index < skipped_field_count; ++index) {
    fields >> text;
  }
  unsigned core = 0;
  return fields >> core ? std::optional(core) : std::nullopt;
}

std::vector<unsigned> list_allowed_cores(pid_t thread_id) {
  cpu_set_t core_set{};
  ::sched_getaffinity(thread_id, sizeof core_set, &core_set);
  std::vector<unsigned> cores;
  for (unsigned core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &core_set)) {
      cores.push_back(core);
    }
  }
  return cores;
}

bool set_thread_cores(pid_t thread_id, std::span<const unsigned> cores) {
  const cpu_set_t core_set = make_core_set(cores);
  return ::sched_setaffinity(thread_id, sizeof core_set, &core_set) == 0;
}

void set_background_cores(std::span<const unsigned> cores) {
  const std::lock_guard lock(background_mutex);
  background_core_set = make_core_set(cores);
}

void move_to_background_cores(std::thread& thread) {
  const std::lock_guard lock(background_mutex);
  if (CPU_COUNT(&background_core_set) > 0) {
    ::pthread_setaffinity_np(thread.native_handle(), sizeof background_core_set,
                             &background_core_set);
  }
}

Status pin_thread(unsigned core) {
  if (!set_thread_cores(0, {&core, 1})) {
    return make_error(ErrorCode::InvalidArgument, "core {} is not available to this process", core);
  }
  return {};
}

}  // namespace tandemkv
