// LD_PRELOAD library that injects faults into one process.
// FAULT_CONTROL_FILE holds a FaultControl, which the test changes while the process runs.
// FAULT_HOSTS_FILE holds "name address" lines, and replaces the resolver for names in ".test".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netdb.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/timex.h>
#include <time.h>
#include <unistd.h>

// A negative delay blocks the call until the delay is changed.
typedef struct {
  int64_t clock_offset_seconds;
  int64_t write_delay_us;
  int64_t read_delay_us;
  int64_t monotonic_offset_seconds;
  uint64_t cpuset_mask;  // The cores of an emulated cpuset cgroup. 0: no cgroup.
} FaultControl;

static FaultControl default_control;
static volatile FaultControl* control = &default_control;

#define FIND_NEXT(name)          \
  static __typeof__(name)* next; \
  if (!next) next = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_control_file(void) {
  const char* path = getenv("FAULT_CONTROL_FILE");
  const int descriptor = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
  if (descriptor >= 0) {
    control = mmap(NULL, sizeof(FaultControl), PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
  }
}

// Delays only files and directories, and not standard output or standard error.
static void delay_file_call(int descriptor, volatile int64_t* delay_us) {
  struct stat status;
  if (*delay_us == 0 || descriptor <= 2 || fstat(descriptor, &status) != 0 || status.st_size == 0 ||
      !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) {
    return;
  }
  while (*delay_us < 0) usleep(10000);
  usleep(*delay_us);
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  FIND_NEXT(clock_gettime);
  const int result = next(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)
    time->tv_sec += control->clock_offset_seconds;
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE)
    time->tv_sec += control->monotonic_offset_seconds;
  return result;
}

// NTP has not synchronized a clock that has an offset.
int adjtimex(struct timex* parameters) {
  FIND_NEXT(adjtimex);
  if (control->clock_offset_seconds == 0) return next(parameters);
  parameters->maxerror = 16000000;
  return TIME_ERROR;
}

time_t time(time_t* output) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (output) *output = now.tv_sec;
  return now.tv_sec;
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  FIND_NEXT(pwrite);
  delay_file_call(descriptor, &control->write_delay_us);
  return next(descriptor, buffer, size, offset);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  FIND_NEXT(pread);
  delay_file_call(descriptor, &control->read_delay_us);
  return next(descriptor, buffer, size, offset);
}

ssize_t pwrite64(int descriptor, const void* buffer, size_t size, off64_t offset) {
  return pwrite(descriptor, buffer, size, offset);
}

ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  return pread(descriptor, buffer, size, offset);
}

int fsync(int descriptor) {
  FIND_NEXT(fsync);
  delay_file_call(descriptor, &control->write_delay_us);
  return next(descriptor);
}

int fdatasync(int descriptor) {
  FIND_NEXT(fdatasync);
  delay_file_call(descriptor, &control->write_delay_us);
  return next(descriptor);
}

// A cpuset cgroup intersects each requested affinity with its cores. The kernel returns EINVAL for
// an empty result.
static void intersect_with_cpuset(cpu_set_t* cores) {
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (core >= 64 || !(control->cpuset_mask >> core & 1)) CPU_CLR(core, cores);
  }
}

int sched_setaffinity(pid_t thread_id, size_t size, const cpu_set_t* requested_cores) {
  FIND_NEXT(sched_setaffinity);
  if (!control->cpuset_mask || size != sizeof(cpu_set_t))
    return next(thread_id, size, requested_cores);
  cpu_set_t cores = *requested_cores;
  intersect_with_cpuset(&cores);
  return next(thread_id, size, &cores);
}

// glibc applies the affinity of the default attributes with a direct system call, which bypasses
// the function above.
int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) {
  FIND_NEXT(pthread_create);
  if (!control->cpuset_mask || attributes) return next(thread, attributes, function, argument);
  pthread_attr_t defaults;
  cpu_set_t cores;
  pthread_getattr_default_np(&defaults);
  pthread_attr_getaffinity_np(&defaults, sizeof cores,
                              &cores);  // All cores, unless an affinity was set.
  intersect_with_cpuset(&cores);
  pthread_attr_setaffinity_np(&defaults, sizeof cores, &cores);
  const int error = next(thread, &defaults, function, argument);
  pthread_attr_destroy(&defaults);
  return error;
}

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  FIND_NEXT(getaddrinfo);
  const char* path = getenv("FAULT_HOSTS_FILE");
  if (!path || !host || !strstr(host, ".test") || (hints && (hints->ai_flags & AI_NUMERICHOST))) {
    return next(host, service, hints, result);
  }
  FILE* file = fopen(path, "re");
  char name[256], address[64];
  int error = EAI_AGAIN;
  while (file && error != 0 && fscanf(file, "%255s %63s", name, address) == 2) {
    if (strcmp(name, host) == 0) error = next(address, service, hints, result);
  }
  if (file) fclose(file);
  return error;
}
