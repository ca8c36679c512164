#pragma once

#include <cstddef>
#include <cstdint>

#include "common/types.h"

namespace tandemkv {

// A small index that is unique among the open connections of one TcpStreams or Transport, for
// arrays of per-connection state.
inline std::size_t get_slot_index(ConnectionId connection) {
  return static_cast<std::uint32_t>(connection);
}

}  // namespace tandemkv
