#pragma once

#include <vector>

#include "common/config.h"
#include "tandemkv/request.h"
#include "tandemkv/status.h"
#include "wire/messages.h"

namespace tandemkv {

inline bool has_operations(RequestKind kind) {
  return kind <= RequestKind::Witness || kind == RequestKind::Prepare;
}

// Decodes the request's operations, if its kind has any, and returns InvalidArgument unless it is
// well-formed. It reads no state, so a leader and its witnesses agree.
Status validate_request(const ClientRequest& request, const ClusterConfig& config,
                        std::vector<Operation>& operations);

}  // namespace tandemkv
