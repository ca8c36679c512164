#pragma once

#include <cstdint>
#include <vector>

#include "runtime/file_descriptor.h"

namespace tandemkv {

// Numbers that a process claims among all processes of its machine, until it exits. Containers
// share no directory and no socket names, but nearly always the time or the user namespace. So a
// claim is an advisory lock on one byte of the files of those two.
class MachineClaims {
 public:
  MachineClaims();

  [[nodiscard]] bool is_claimed_by_other(std::int64_t number) const;
  // Returns false if another object has claimed number, or does so at the same moment.
  bool add_claim(std::int64_t number);
  void remove_claim(std::int64_t number);

 private:
  void set_locks(std::int16_t lock_type, std::int64_t number);

  std::vector<FileDescriptor> files_;
};

}  // namespace tandemkv
