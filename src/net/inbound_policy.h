#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "runtime/memory_budget.h"

namespace tandemkv {

// How a process bounds the memory of its inbound connections.
struct InboundPolicy {
  MemoryBudget* budget = nullptr;             // Null: no bound. It must outlive the connections.
  std::size_t handler_bytes = 0;              // The handler's fixed memory for each connection.
  std::optional<MemoryPool> consumer_pool{};  // See InputScheduler.
  // When MemoryPool::Output runs out, output goes to files instead of slow readers being closed.
  bool spills_output = false;
  // The end of the input calls StreamHandler::handle_input_end, and leaves the connection open.
  // A reset closes it only after the input that has arrived was delivered.
  bool permits_half_close = false;
};

}  // namespace tandemkv
