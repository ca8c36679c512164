// Preloaded into a node, it blocks every pread while the file named by TANDEMKV_READ_STALL_PATH
// exists, and every pwrite while that of TANDEMKV_WRITE_STALL_PATH does. Every sync fails with
// ENOSPC while that of TANDEMKV_SYNC_FAILURE_PATH does.

#define _GNU_SOURCE
#include <errno.h>
#include <stdbool.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool is_enabled(const char* variable) {
  const char* const path = getenv(variable);
  return path != NULL && access(path, F_OK) == 0;
}

static void wait_while_stalled(const char* variable) {
  while (is_enabled(variable)) {
    usleep(10000);
  }
}

static int sync_file(long system_call, int descriptor) {
  if (is_enabled("TANDEMKV_SYNC_FAILURE_PATH")) {
    errno = ENOSPC;
    return -1;
  }
  return (int)syscall(system_call, descriptor);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

ssize_t pread(int descriptor, void* buffer, size_t byte_count, off_t offset) {
  wait_while_stalled("TANDEMKV_READ_STALL_PATH");
  return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t byte_count, off_t offset) {
  wait_while_stalled("TANDEMKV_WRITE_STALL_PATH");
  return syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
}
