#include "runtime/machine_claims.h"

#include <fcntl.h>

#include <algorithm>

namespace tandemkv {

MachineClaims::MachineClaims() {
  for (const char* path : {"/proc/self/ns/time", "/proc/self/ns/user"}) {
    files_.emplace_back(::open(path, O_RDONLY | O_CLOEXEC));
  }
}

bool MachineClaims::is_claimed_by_other(std::int64_t number) const {
  return std::ranges::any_of(files_, [&](const FileDescriptor& file) {
    struct flock lock {
      .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = number, .l_len = 1
    };
    return ::fcntl(file.get_number(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  });
}

// The files are read-only, so their locks can only be shared ones.
bool MachineClaims::add_claim(std::int64_t number) {
  set_locks(F_RDLCK, number);
  const bool is_contested = is_claimed_by_other(number);
  if (is_contested) {
    remove_claim(number);
  }
  return !is_contested;
}

void MachineClaims::remove_claim(std::int64_t number) { set_locks(F_UNLCK, number); }

void MachineClaims::set_locks(std::int16_t lock_type, std::int64_t number) {
  for (const FileDescriptor& file : files_) {
    struct flock lock {
      .l_type = lock_type, .l_whence = SEEK_SET, .l_start = number, .l_len = 1
    };
    ::fcntl(file.get_number(), F_OFD_SETLK, &lock);
  }
}

}  // namespace tandemkv
