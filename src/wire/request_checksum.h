#pragma once

// S7: a replay turns one witness's copy of a request into a new entry for all replicas, so that
// copy needs the checksum of its author too. The same holds for the leader's copy.

#include <cstdint>

#include "wire/messages.h"

namespace tandemkv {

// Covers the fields that a replay reads, and that are the same in all copies. It is never 0.
std::uint32_t compute_request_checksum(const ClientRequest& request);

// True also if request has no checksum.
inline bool is_request_intact(const ClientRequest& request) {
  return request.checksum == 0 || request.checksum == compute_request_checksum(request);
}

}  // namespace tandemkv
