// Preloaded into a node, it blocks every pread while the file named by TANDEMKV_READ_STALL_PATH
// exists, and every pwrite while that of TANDEMKV_WRITE_STALL_PATH does.

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_while_stalled(const char* variable) {
  const char* const path = getenv(variable);
  while (path != NULL && access(path, F_OK) == 0) {
    usleep(10000);
  }
}

ssize_t pread(int descriptor, void* buffer, size_t byte_count, off_t offset) {
  wait_while_stalled("TANDEMKV_READ_STALL_PATH");
  return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t byte_count, off_t offset) {
  wait_while_stalled("TANDEMKV_WRITE_STALL_PATH");
  return syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
}
