#include "runtime/core_affinity.h"

#include <pthread.h>
#include <sched.h>

#include "common/check.h"

namespace tandemkv {
namespace {

cpu_set_t make_core_set(std::span<const unsigned> cores) {
  cpu_set_t core_set{};
  for (const unsigned core : cores) {
    CPU_SET(core, &core_set);
  }
  return core_set;
}

}  // namespace

std::vector<unsigned> list_allowed_cores() {
  cpu_set_t core_set{};
  ::sched_getaffinity(0, sizeof core_set, &core_set);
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

void set_default_thread_cores(std::span<const unsigned> cores) {
  const cpu_set_t core_set = make_core_set(cores);
  pthread_attr_t attributes;
  ::pthread_getattr_default_np(&attributes);
  ::pthread_attr_setaffinity_np(&attributes, sizeof core_set, &core_set);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
}

Status pin_thread(unsigned core) {
  set_default_thread_cores(list_allowed_cores());
  if (!set_thread_cores(0, {&core, 1})) {
    return make_error(ErrorCode::InvalidArgument, "core {} is not available to this process", core);
  }
  return {};
}

}  // namespace tandemkv
