#pragma once

#include <functional>

#include "tandemkv/status.h"

namespace tandemkv {

struct FenceResult {
  Status status;
  // False if a shard is below cluster version 4. That shard has only reported its epoch.
  bool is_supported = true;
};

using FenceCallback = std::function<void(const FenceResult&)>;

}  // namespace tandemkv
