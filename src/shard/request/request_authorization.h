#pragma once

#include "common/config.h"
#include "net/transport.h"
#include "tandemkv/status.h"
#include "wire/messages.h"
#include "wire/operations.h"

namespace tandemkv {

// Returns Unauthorized unless a connection with rights may send request. operations are the
// request's, and empty if its kind has none.
Status authorize_request(const ClientRequest& request, Operations operations, Rights rights,
                         const ClusterConfig& config);

}  // namespace tandemkv
