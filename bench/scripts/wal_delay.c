// A preloaded library that gives the WAL of any build the latency of a private disk.
//
// A write to a descriptor with O_DSYNC takes WAL_DELAY_US longer. Once in each
// WAL_STALL_PERIOD_US, at an offset that is random for each process and period, such writes wait
// for the end of a stall of WAL_STALL_US.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

static int64_t delay_us;
static int64_t stall_us;
static int64_t stall_period_us;
static ssize_t (*next_pwrite)(int, const void*, size_t, off_t);

__attribute__((constructor)) static void read_parameters(void) {
  delay_us = atoll(getenv("WAL_DELAY_US"));
  stall_us = atoll(getenv("WAL_STALL_US"));
  stall_period_us = atoll(getenv("WAL_STALL_PERIOD_US"));
  next_pwrite = dlsym(RTLD_NEXT, "pwrite");
}

static int is_synchronous(int descriptor) {
  const int flags = fcntl(descriptor, F_GETFL);
  return flags >= 0 && (flags & O_DSYNC) != 0;
}

// Returns the time on CLOCK_MONOTONIC at which a write that is submitted now may start.
static struct timespec get_start_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  int64_t time_us = now.tv_sec * 1000000 + now.tv_nsec / 1000;
  const int64_t period = time_us / stall_period_us;
  unsigned seed = (unsigned)(period * 7919) ^ ((unsigned)getpid() * 2654435761U);
  const int64_t stall_start_us =
      period * stall_period_us + rand_r(&seed) % (stall_period_us - stall_us);
  if (time_us >= stall_start_us && time_us < stall_start_us + stall_us) {
    time_us = stall_start_us + stall_us;
  }
  time_us += delay_us;
  return (struct timespec){time_us / 1000000, time_us % 1000000 * 1000};
}

ssize_t pwrite(int descriptor, const void* bytes, size_t byte_count, off_t offset) {
  if (is_synchronous(descriptor)) {
    const struct timespec start_time = get_start_time();
    const int timer_slack = prctl(PR_GET_TIMERSLACK);
    prctl(PR_SET_TIMERSLACK, 1);  // The default would add up to 50 microseconds.
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &start_time, NULL) == EINTR) {
    }
    prctl(PR_SET_TIMERSLACK, timer_slack);
  }
  return next_pwrite(descriptor, bytes, byte_count, offset);
}
