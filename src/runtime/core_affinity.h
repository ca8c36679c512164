#pragma once

#include "tandemkv/status.h"

namespace tandemkv {

// Restricts the calling thread to core. Threads that start later get the cores that the calling
// thread had before, instead of inheriting this one.
Status pin_thread(unsigned core);

}  // namespace tandemkv
