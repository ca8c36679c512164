// LD_PRELOAD library that records each modifying file system call below POWER_ROOT in the file
// POWER_JOURNAL, from which power_support.py computes what a power loss may discard. It also
// injects the faults in POWER_CONTROL_FILE. An unlinked or replaced file stays reachable as
// POWER_INODE_DIRECTORY/INODE.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { PAGE_BYTES = 4096, RULE_COUNT = 4 };
enum { ACTION_POWER_OFF = -1, ACTION_KILL = -2 };  // A positive action is an errno.

// Applies to the calls for which "CALL PATH" contains both filters: skip_count pass, and
// fault_count get the action.
typedef struct {
  int64_t skip_count, fault_count, action;
  char filters[2][52];
} FaultRule;

typedef struct {
  int64_t is_power_off;  // Every modifying call blocks.
  int64_t active_call_count;
  int64_t refuses_direct_io;  // F_SETFL fails with EINVAL for O_DIRECT.
  int64_t max_sync_delay_us;
  FaultRule rules[RULE_COUNT];
  int64_t store_sync_delay_us;  // Of each sync in store/.
} Control;

typedef struct {
  char path[PATH_MAX];
  const char* name;
  unsigned long inode, directory_inode;  // inode is 0 if the entry does not exist.
  int is_directory;
} Entry;

static volatile Control* control;
static const char* root;
static int journal = -1;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
// The thread has read a table of cells since its last catalog edit. Its calls get the prefix
// "merge:".
static __thread int is_merging;

__attribute__((constructor)) static void open_control_file(void) {
  if (!getenv("POWER_ROOT")) return;
  const int descriptor =
      syscall(SYS_openat, AT_FDCWD, getenv("POWER_CONTROL_FILE"), O_RDWR | O_CLOEXEC);
  control = mmap(NULL, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  close(descriptor);
  journal = syscall(SYS_openat, AT_FDCWD, getenv("POWER_JOURNAL"),
                    O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (control == MAP_FAILED || journal < 0) abort();
  root = getenv("POWER_ROOT");
  srandom(getpid());
}

static int is_tracked(const char* path) { return root && strncmp(path, root, strlen(root)) == 0; }

static int read_descriptor_path(int descriptor, char* path) {
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const ssize_t size = readlink(link, path, PATH_MAX - 1);
  path[size > 0 ? size : 0] = 0;
  return is_tracked(path);
}

static int find_entry(int directory, const char* path, Entry* entry) {
  char parent[PATH_MAX] = "";
  if (path[0] != '/' && directory != AT_FDCWD) read_descriptor_path(directory, parent);
  if (snprintf(entry->path, PATH_MAX, "%s%s%s", parent, parent[0] ? "/" : "", path) < 0) abort();
  if (!is_tracked(entry->path)) return 0;
  entry->name = strrchr(entry->path, '/') + 1;
  struct stat attributes = {0};
  lstat(entry->path, &attributes);
  entry->inode = attributes.st_ino;
  entry->is_directory = S_ISDIR(attributes.st_mode);
  snprintf(parent, sizeof parent, "%.*s", (int)(entry->name - entry->path), entry->path);
  stat(parent, &attributes);
  entry->directory_inode = attributes.st_ino;
  return 1;
}

static void append_record(const void* payload, size_t payload_bytes, const char* format, ...) {
  char line[2 * PATH_MAX];
  va_list arguments;
  va_start(arguments, format);
  int size = snprintf(line, sizeof line, "%zu ", payload_bytes);
  size += vsnprintf(line + size, sizeof line - size, format, arguments);
  va_end(arguments);
  const struct iovec parts[] = {{line, size}, {(void*)payload, payload_bytes}};
  if (writev(journal, parts, 2) != (ssize_t)(size + payload_bytes)) abort();
}

// Returns the errno to inject, 0, or for a synchronous write ACTION_POWER_OFF. Must be followed by
// end_call.
static int begin_call(const char* call, const char* path) {
  char text[PATH_MAX + 32];
  snprintf(text, sizeof text, "%s%s %s", is_merging ? "merge:" : "", call, path + strlen(root));
  if (strstr(text, "sync") && strstr(text, "catalog.1")) is_merging = 0;
  if (strstr(call, "sync") && control->max_sync_delay_us)
    usleep(random() % control->max_sync_delay_us);
  if (strstr(call, "sync") && strstr(path, "/store") && control->store_sync_delay_us) {
    usleep(control->store_sync_delay_us);
  }
  pthread_mutex_lock(&mutex);
  int action = 0;
  for (volatile FaultRule* rule = control->rules; rule < control->rules + RULE_COUNT && !action;
       ++rule) {
    if (rule->fault_count > 0 && !control->is_power_off &&
        strstr(text, (const char*)rule->filters[0]) &&
        strstr(text, (const char*)rule->filters[1]) &&
        __sync_fetch_and_sub(&rule->skip_count, 1) <= 0) {
      --rule->fault_count;
      action = rule->action;
    }
  }
  append_record(NULL, 0, "call %d %s\n", action, text);
  if (action == ACTION_KILL) raise(SIGKILL);
  if (action == ACTION_POWER_OFF && strcmp(call, "pwrite-dsync") != 0) control->is_power_off = 1;
  __sync_fetch_and_add(&control->active_call_count, 1);
  if (control->is_power_off) {
    __sync_fetch_and_sub(&control->active_call_count, 1);
    for (;;) pause();
  }
  return action;
}

// result is that of the system call, and is ignored if error_number is not 0.
static long end_call(long result, int error_number) {
  __sync_fetch_and_sub(&control->active_call_count, 1);
  pthread_mutex_unlock(&mutex);
  if (error_number) errno = error_number;
  return error_number ? -1 : result;
}

static struct stat get_attributes(int descriptor) {
  struct stat attributes = {0};
  fstat(descriptor, &attributes);
  return attributes;
}

// Records the file's size and the present contents of the pages that overlap [start, end).
static void record_pages(int descriptor, const char* path, off_t start, off_t end, int is_direct) {
  if (strstr(path, "/reserve")) end = start = 0;  // Its contents are never read.
  const struct stat attributes = get_attributes(descriptor);
  start = start / PAGE_BYTES * PAGE_BYTES;
  end = (end + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES;
  char link[64];
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const int reader = syscall(SYS_openat, AT_FDCWD, link, O_RDONLY | O_CLOEXEC);
  char* const bytes = malloc(end - start + 1);
  ssize_t size = syscall(SYS_pread64, reader, bytes, end - start, start);
  if (size < 0) abort();
  close(reader);
  while (size > 0 && bytes[size - 1] == 0) --size;
  append_record(bytes, size, "modify %lu %ld %ld %ld %d\n", attributes.st_ino, attributes.st_size,
                start, end, is_direct);
  free(bytes);
}

static void format_kept_path(ino_t inode, char* path) {
  snprintf(path, PATH_MAX, "%s/%lu", getenv("POWER_INODE_DIRECTORY"), inode);
}

// Hides the name that keep_inode adds, which the WAL would take for that of a copy.
int fstat(int descriptor, struct stat* attributes) {
  if (syscall(SYS_fstat, descriptor, attributes)) return -1;
  char path[PATH_MAX];
  if (S_ISREG(attributes->st_mode) && read_descriptor_path(descriptor, path)) {
    format_kept_path(attributes->st_ino, path);
    attributes->st_nlink -= access(path, F_OK) == 0;
  }
  return 0;
}

static void keep_inode(const Entry* entry) {
  char path[PATH_MAX];
  format_kept_path(entry->inode, path);
  if (entry->inode && !entry->is_directory)
    syscall(SYS_linkat, AT_FDCWD, entry->path, AT_FDCWD, path, 0);
}

static void record_creation(Entry* entry) {
  struct stat attributes = {0};
  lstat(entry->path, &attributes);
  append_record(NULL, 0, "entry %lu %s 0 %lu\n", entry->directory_inode, entry->name,
                attributes.st_ino);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  char path[PATH_MAX];
  if (!read_descriptor_path(descriptor, path))
    return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  const int flags = syscall(SYS_fcntl, descriptor, F_GETFL);
  const int is_synchronous = (flags & O_DSYNC) != 0, is_direct = (flags & O_DIRECT) != 0;
  const int fault = begin_call(is_synchronous ? "pwrite-dsync" : "pwrite", path);
  if (fault > 0 && !(is_synchronous && fault == EIO)) return end_call(-1, fault);
  // With O_DSYNC, EIO comes from the sync that follows the write.
  if (!is_synchronous || fault) record_pages(descriptor, path, offset, offset + size, is_direct);
  const long result = syscall(SYS_pwrite64, descriptor, bytes, size, offset);
  if (result < 0) return end_call(-1, errno);
  if (fault == ACTION_POWER_OFF) {  // During the write, which may therefore be torn.
    control->is_power_off = 1;
    for (end_call(0, 0);;) pause();
  }
  const unsigned long inode = get_attributes(descriptor).st_ino;
  if (fault)
    append_record(NULL, 0, "sync_failure %lu\n", inode);
  else if (is_synchronous)
    append_record(NULL, 0, "durable_write %lu %ld %ld\n", inode, offset, offset + result);
  return end_call(result, fault);
}

static int sync_descriptor(const char* call, long number, int descriptor) {
  char path[PATH_MAX];
  if (!read_descriptor_path(descriptor, path)) return syscall(number, descriptor);
  const int fault = begin_call(call, path);
  append_record(NULL, 0, "%s %lu\n", fault ? "sync_failure" : "sync",
                get_attributes(descriptor).st_ino);
  return end_call(0, fault);
}

int fsync(int descriptor) { return sync_descriptor("fsync", SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_descriptor("fdatasync", SYS_fdatasync, descriptor); }

int syncfs(int descriptor) {
  if (root) append_record(NULL, 0, "sync_all\n");
  return root ? 0 : syscall(SYS_syncfs, descriptor);
}

int ftruncate(int descriptor, off_t size) {
  char path[PATH_MAX];
  if (!read_descriptor_path(descriptor, path)) return syscall(SYS_ftruncate, descriptor, size);
  const int fault = begin_call("ftruncate", path);
  if (fault) return end_call(-1, fault);
  const off_t old_size = get_attributes(descriptor).st_size;
  record_pages(descriptor, path, size, old_size > size ? old_size : size, 1);
  return end_call(0, syscall(SYS_ftruncate, descriptor, size) ? errno : 0);
}

int fallocate(int descriptor, int mode, off_t offset, off_t size) {
  char path[PATH_MAX];
  if (!read_descriptor_path(descriptor, path))
    return syscall(SYS_fallocate, descriptor, mode, offset, size);
  const int fault = begin_call("fallocate", path);
  if (fault) return end_call(-1, fault);
  record_pages(descriptor, path, 0, 0, 1);
  return end_call(0, syscall(SYS_fallocate, descriptor, mode, offset, size) ? errno : 0);
}

// Limits the reserve file, which otherwise takes gigabytes, to a sparse one.
int posix_fallocate(int descriptor, off_t offset, off_t size) {
  return syscall(SYS_ftruncate, descriptor, offset + size) ? errno : 0;
}

int openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  Entry entry;
  if (!find_entry(directory, path, &entry))
    return syscall(SYS_openat, directory, path, flags, mode);
  if (!(flags & (O_CREAT | O_TRUNC))) {
    char* const extension = strstr(entry.path, ".table");
    if (extension && (flags & O_ACCMODE) == O_RDONLY) {
      strcpy(extension, ".copy");
      is_merging |= access(entry.path, F_OK) != 0;
    }
    return syscall(SYS_openat, directory, path, flags, mode);
  }
  const int fault = begin_call("create", entry.path);
  if (fault) return end_call(-1, fault);
  const int descriptor = syscall(SYS_openat, directory, path, flags & ~O_TRUNC, mode);
  if (descriptor < 0) return end_call(-1, errno);
  if (!entry.inode) record_creation(&entry);
  if (entry.inode && (flags & O_TRUNC)) {
    record_pages(descriptor, entry.path, 0, get_attributes(descriptor).st_size, 1);
    syscall(SYS_ftruncate, descriptor, 0);
  }
  return end_call(descriptor, 0);
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int mode = va_arg(arguments, int);
  va_end(arguments);
  return openat(AT_FDCWD, path, flags, mode);
}

// The catalog is read through stdio, so a read error is injected here.
FILE* fopen(const char* path, const char* mode) {
  static FILE* (*next)(const char*, const char*);
  if (!next) next = dlsym(RTLD_NEXT, "fopen");
  return is_tracked(path) && strstr(path, "/catalog") && end_call(0, begin_call("read", path))
             ? NULL
             : next(path, mode);
}

int mkdir(const char* path, mode_t mode) {
  Entry entry;
  if (!find_entry(AT_FDCWD, path, &entry) || entry.inode)
    return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
  const int fault = begin_call("mkdir", entry.path);
  if (fault || syscall(SYS_mkdirat, AT_FDCWD, path, mode))
    return end_call(-1, fault ? fault : errno);
  record_creation(&entry);
  return end_call(0, 0);
}

int link(const char* old_path, const char* path) {
  Entry entry;
  if (!find_entry(AT_FDCWD, path, &entry))
    return syscall(SYS_linkat, AT_FDCWD, old_path, AT_FDCWD, path, 0);
  const int fault = begin_call("link", entry.path);
  if (fault || syscall(SYS_linkat, AT_FDCWD, old_path, AT_FDCWD, path, 0))
    return end_call(-1, fault ? fault : errno);
  record_creation(&entry);
  return end_call(0, 0);
}

int unlinkat(int directory, const char* path, int flags) {
  Entry entry;
  if (!find_entry(directory, path, &entry) || !entry.inode || entry.is_directory) {
    return syscall(SYS_unlinkat, directory, path, flags);
  }
  const int fault = begin_call("unlink", entry.path);
  if (fault) return end_call(-1, fault);
  keep_inode(&entry);
  if (syscall(SYS_unlinkat, directory, path, flags)) return end_call(-1, errno);
  append_record(NULL, 0, "entry %lu %s %lu 0\n", entry.directory_inode, entry.name, entry.inode);
  return end_call(0, 0);
}

int unlink(const char* path) { return unlinkat(AT_FDCWD, path, 0); }
int remove(const char* path) { return unlink(path) == 0 ? 0 : errno == EISDIR ? rmdir(path) : -1; }

// A rename is one record, so a power loss keeps or discards it as a whole.
int renameat(int old_directory, const char* old_path, int new_directory, const char* new_path) {
  Entry source, target;
  if (!find_entry(old_directory, old_path, &source) ||
      !find_entry(new_directory, new_path, &target)) {
    return syscall(SYS_renameat2, old_directory, old_path, new_directory, new_path, 0);
  }
  const int fault = begin_call("rename", target.path);
  if (fault) return end_call(-1, fault);
  keep_inode(&target);
  if (syscall(SYS_renameat2, old_directory, old_path, new_directory, new_path, 0))
    return end_call(-1, errno);
  append_record(NULL, 0, "entry %lu %s %lu 0 %s %lu %lu\n", source.directory_inode, source.name,
                source.inode, target.name, target.inode, source.inode);
  return end_call(0, 0);
}

int rename(const char* old_path, const char* new_path) {
  return renameat(AT_FDCWD, old_path, AT_FDCWD, new_path);
}

int fcntl(int descriptor, int command, ...) {
  static int (*next)(int, int, ...);
  if (!next) next = dlsym(RTLD_NEXT, "fcntl");
  va_list arguments;
  va_start(arguments, command);
  const long argument = va_arg(arguments, long);
  va_end(arguments);
  if (root && control->refuses_direct_io && command == F_SETFL && (argument & O_DIRECT)) {
    errno = EINVAL;
    return -1;
  }
  return next(descriptor, command, argument);
}

// Lets the call of another thread finish its record.
void _Exit(int status) {
  if (root) pthread_mutex_lock(&mutex);
  for (;;) syscall(SYS_exit_group, status);
}
