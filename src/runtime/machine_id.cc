#include "runtime/machine_id.h"

#include "common/files.h"
#include "common/keys.h"

namespace tandemkv {

MachineId read_machine_id() {
  const Result<std::string> boot_id = read_file("/proc/sys/kernel/random/boot_id", 64);
  return boot_id.is_ok() ? static_cast<MachineId>(hash_bytes(*boot_id) % max_machine_id + 1)
                         : MachineId::Unknown;
}

}  // namespace tandemkv
