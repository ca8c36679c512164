// LD_PRELOAD library. STALL_PREFIX is the common start of the paths of these control files:
//   -store: a sync of a file in store/ waits while it exists. Such a sync always takes 20 ms.
//   -wal:   a write to a file in wal/ takes 300 ms while it exists.
//   -read:  the first read that returns READ_MARKER renames it to -reading, and waits while that
//   exists.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define CALL_NEXT(name, ...) ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

static char* make_control_path(char* path, const char* suffix) {
  snprintf(path, 512, "%s%s", getenv("STALL_PREFIX"), suffix);
  return path;
}

static void wait_for_removal(const char* suffix) {
  char path[512];
  while (access(make_control_path(path, suffix), F_OK) == 0) usleep(5000);
}

static int is_in_directory(int descriptor, const char* directory) {
  char link[64], path[512] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, directory);
}

static void delay_store_sync(int descriptor) {
  if (is_in_directory(descriptor, "/store/")) {
    usleep(20000);
    wait_for_removal("-store");
  }
}

int fsync(int descriptor) {
  delay_store_sync(descriptor);
  return CALL_NEXT(fsync, descriptor);
}

int fdatasync(int descriptor) {
  delay_store_sync(descriptor);
  return CALL_NEXT(fdatasync, descriptor);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  char path[512];
  if (is_in_directory(descriptor, "/wal/") && access(make_control_path(path, "-wal"), F_OK) == 0)
    usleep(300000);
  return CALL_NEXT(pwrite, descriptor, buffer, size, offset);
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  const ssize_t count = CALL_NEXT(pread, descriptor, buffer, size, offset);
  const char* marker = getenv("READ_MARKER");
  char armed_path[512], waiting_path[512];
  if (marker && count > 0 && memmem(buffer, count, marker, strlen(marker)) &&
      rename(make_control_path(armed_path, "-read"), make_control_path(waiting_path, "-reading")) ==
          0) {
    wait_for_removal("-reading");
  }
  return count;
}
