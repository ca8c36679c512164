#pragma once

#include <cstddef>
#include <span>
#include <string>

#include "tandemkv/request.h"

namespace tandemkv::gateway {

// Inserts conditions before the operations of request, and returns their count. One is false if
// request names a field that matches one of patterns in a mutation, or if it deletes, or sets the
// deadline of, a record that has such a field. Precondition: request has default options.
std::size_t insert_strong_only_guard(Request& request, std::span<const std::string> patterns);

}  // namespace tandemkv::gateway
