#pragma once

#include "common/types.h"

namespace tandemkv {

// Returns a hash of the kernel's boot id, which containers share, or Unknown if it is unreadable.
MachineId read_machine_id();

}  // namespace tandemkv
