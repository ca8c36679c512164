// A preloaded library that changes the first digit of BALANCE (conflict_support.py) to 9, as a
// memory error would. VALUE_FAULT_LOCATION selects where:
//
//   message  In the first received bytes that have it. The checksum of an entry detects that.
//   cell     In the first copy of the value alone, which goes from a verified entry or a snapshot
//            into a cell. Only a scrub detects that.
//
// VALUE_FAULT_FILE records the change across restarts. A recovery that applies the same entry again
// repeats the change of a cell, so the replica differs until a snapshot replaces its cells.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#define CALL_NEXT(name, ...) ((__typeof__(name)*)dlsym(RTLD_NEXT, #name))(__VA_ARGS__)

static const char digits[] = "1000000000123";
// A value has a type tag. The bytes that precede it in the source tell an entry from a snapshot.
enum { digit_count = sizeof digits - 1, max_value_bytes = 17, context_bytes = 12 };
static atomic_bool is_changed;

static bool is_location(const char* location) {
  return strcmp(getenv("VALUE_FAULT_LOCATION"), location) == 0;
}

// Returns true if no earlier process has recorded a change, or has recorded one with this context.
static bool record_change(const char* context) {
  char stored[context_bytes];
  const int descriptor = open(getenv("VALUE_FAULT_FILE"), O_RDWR | O_CREAT, 0600);
  const bool is_due = pread(descriptor, stored, context_bytes, 0) == context_bytes
                          ? is_location("cell") && memcmp(stored, context, context_bytes) == 0
                          : pwrite(descriptor, context, context_bytes, 0) == context_bytes;
  close(descriptor);
  return is_due && !atomic_exchange(&is_changed, true);
}

static ssize_t change_message(void* buffer, ssize_t size) {
  char* match = size > 0 && !is_changed ? memmem(buffer, size, digits, digit_count) : NULL;
  if (match != NULL && is_location("message") && record_change(match)) {
    *match = '9';
  }
  return size;
}

ssize_t recv(int descriptor, void* buffer, size_t size, int flags) {
  return change_message(buffer, CALL_NEXT(recv, descriptor, buffer, size, flags));
}

ssize_t read(int descriptor, void* buffer, size_t size) {
  return change_message(buffer, CALL_NEXT(read, descriptor, buffer, size));
}

// The C library's memmove under a name that this file does not replace. dlsym may itself copy.
void* __memmove_chk(void* target, const void* source, size_t size, size_t target_size);

void* memmove(void* target, const void* source, size_t size) {
  __memmove_chk(target, source, size, size);
  char* match =
      size <= max_value_bytes && !is_changed ? memmem(target, size, digits, digit_count) : NULL;
  if (match != NULL && is_location("cell") && record_change((const char*)source - context_bytes)) {
    *match = '9';
  }
  return target;
}

void* memcpy(void* target, const void* source, size_t size) {
  return memmove(target, source, size);
}
