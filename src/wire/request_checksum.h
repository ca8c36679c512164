#pragma once

// S7: a replay turns one witness's copy of a request into a new entry for all replicas, so that
// copy needs the checksum of its author too.

#include <algorithm>
#include <cstdint>

#include "common/checksum.h"
#include "wire/messages.h"

namespace tandemkv {

// Covers the id and the operations. It is never 0.
inline std::uint32_t compute_request_checksum(const ClientRequest& request) {
  const ClientId& client = request.id.client;
  const std::uint64_t seed = client.creation_time_us + client.random_bits + request.id.sequence;
  return std::max(static_cast<std::uint32_t>(compute_checksum(request.operations, seed)), 1U);
}

// True also if request has no checksum.
inline bool is_request_intact(const ClientRequest& request) {
  return request.checksum == 0 || request.checksum == compute_request_checksum(request);
}

}  // namespace tandemkv
