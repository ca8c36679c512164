#pragma once

#include <functional>

#include "tandemkv/status.h"

namespace tandemkv {

struct FenceResult {
  Status status;
};

using FenceCallback = std::function<void(const FenceResult&)>;

}  // namespace tandemkv
