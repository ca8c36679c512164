#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "runtime/memory_budget.h"
#include "wire/operations.h"

namespace tandemkv {

// The resources of a node that have a rate, which FairQueue divides among the connections.
enum SharedResource : std::uint8_t {
  WriteBytes,  // B8: what checkpoints can take.
  // U7: a request is decoded, appended and replicated in steps that no slice divides.
  StallNanoseconds,
};
inline constexpr std::array shared_resources = {WriteBytes, StallNanoseconds};
using RequestCost = std::array<std::uint64_t, shared_resources.size()>;

// byte_count is the size of the request and of its result, if that is copied.
constexpr bool causes_stall(std::size_t operation_count, std::size_t byte_count) {
  return operation_count > max_unpaced_operation_count || byte_count > max_unpaced_bytes;
}

// operation_count is 0 for a result.
constexpr MemoryPool get_waiting_pool(std::size_t operation_count, std::size_t byte_count) {
  if (causes_stall(operation_count, byte_count)) {
    return MemoryPool::PacedWaitingRequests;
  }
  return byte_count > max_usual_request_bytes ? MemoryPool::LargeWaitingRequests
                                              : MemoryPool::WaitingRequests;
}

// The part of those steps that exceeds a usual iteration. It is an estimate, since a simulation
// must be deterministic (journal/network/fair-queue.md).
inline std::uint64_t estimate_stall_nanoseconds(Operations operations, std::size_t byte_count) {
  constexpr std::uint64_t nanoseconds_per_operation = 100;
  constexpr std::uint64_t nanoseconds_per_record = 1200;
  constexpr std::uint64_t nanoseconds_per_byte = 6;
  if (!causes_stall(operations.size(), byte_count)) {
    return 0;
  }
  std::uint64_t nanoseconds =
      (byte_count - std::min(byte_count, max_unpaced_bytes)) * nanoseconds_per_byte;
  std::string_view previous_key;
  for (const Operation& operation : operations) {
    nanoseconds += nanoseconds_per_operation;
    nanoseconds += operation.key != previous_key ? nanoseconds_per_record : 0;
    previous_key = operation.key;
  }
  return nanoseconds;
}

}  // namespace tandemkv
