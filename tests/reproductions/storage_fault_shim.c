// LD_PRELOAD library that injects file system faults into one process.
// STORAGE_FAULT_FILE holds a StorageFaults, which the test changes while the process runs.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

typedef struct {
  int64_t crash_countdown;  // Kills the process at this modifying call. A write is torn first. 0:
                            // never.
  int64_t read_error_per_million;  // Probability of EIO from pread.
  int64_t write_errno;             // Of pwrite, with the probability write_error_per_million.
  int64_t write_error_per_million;
  int64_t short_write_per_million;
  char path_filter[88];  // Only files whose path contains it.
} StorageFaults;

static StorageFaults default_faults;
static volatile StorageFaults* faults = &default_faults;

#define FIND_NEXT(name)          \
  static __typeof__(name)* next; \
  if (!next) next = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void map_fault_file(void) {
  const char* path = getenv("STORAGE_FAULT_FILE");
  const int descriptor = path ? open(path, O_RDWR | O_CLOEXEC) : -1;
  if (descriptor >= 0) {
    faults = mmap(NULL, sizeof(StorageFaults), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    close(descriptor);
  }
  srandom(getpid());
}

static int matches_filter(int descriptor) {
  char link[64], path[512];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const ssize_t size = readlink(link, path, sizeof path - 1);
  path[size > 0 ? size : 0] = 0;
  return strstr(path, "/data-") && strstr(path, (const char*)faults->path_filter);
}

static int is_drawn(int64_t per_million, int descriptor) {
  return per_million > 0 && random() % 1000000 < per_million && matches_filter(descriptor);
}

static int is_crash_due(int descriptor) {
  return faults->crash_countdown > 0 && (descriptor < 0 || matches_filter(descriptor)) &&
         __sync_sub_and_fetch(&faults->crash_countdown, 1) == 0;
}

static void crash_if_due(int descriptor) {
  if (is_crash_due(descriptor)) raise(SIGKILL);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  FIND_NEXT(pwrite);
  if (is_crash_due(descriptor)) {
    if (size % 4096 != 0) next(descriptor, buffer, random() % size, offset);
    for (size_t start = 0; size % 4096 == 0 && start < size; start += 4096) {
      if (random() % 3) next(descriptor, (const char*)buffer + start, 4096, offset + start);
    }
    raise(SIGKILL);
  }
  if (is_drawn(faults->write_error_per_million, descriptor)) {
    errno = faults->write_errno;
    return -1;
  }
  if (size > 4096 && is_drawn(faults->short_write_per_million, descriptor)) size = 4096;
  return next(descriptor, buffer, size, offset);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  FIND_NEXT(pread);
  if (is_drawn(faults->read_error_per_million, descriptor)) {
    errno = EIO;
    return -1;
  }
  return next(descriptor, buffer, size, offset);
}

int fsync(int descriptor) {
  FIND_NEXT(fsync);
  crash_if_due(descriptor);
  return next(descriptor);
}

int fdatasync(int descriptor) {
  FIND_NEXT(fdatasync);
  crash_if_due(descriptor);
  return next(descriptor);
}

int ftruncate(int descriptor, off_t size) {
  FIND_NEXT(ftruncate);
  crash_if_due(descriptor);
  return next(descriptor, size);
}

int renameat(int old_directory, const char* old_name, int new_directory, const char* new_name) {
  FIND_NEXT(renameat);
  crash_if_due(old_directory);
  return next(old_directory, old_name, new_directory, new_name);
}

int unlinkat(int directory, const char* name, int flags) {
  FIND_NEXT(unlinkat);
  crash_if_due(directory);
  return next(directory, name, flags);
}
