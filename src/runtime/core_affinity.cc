#include "runtime/core_affinity.h"

#include <pthread.h>
#include <sched.h>

#include "common/check.h"

namespace tandemkv {

Status pin_thread(unsigned core) {
  cpu_set_t cores;
  ::sched_getaffinity(0, sizeof cores, &cores);
  pthread_attr_t attributes;
  ::pthread_getattr_default_np(&attributes);
  ::pthread_attr_setaffinity_np(&attributes, sizeof cores, &cores);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);

  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  if (::sched_setaffinity(0, sizeof cores, &cores) != 0) {
    return make_error(ErrorCode::InvalidArgument, "core {} is not available to this process", core);
  }
  return {};
}

}  // namespace tandemkv
