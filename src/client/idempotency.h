#pragma once

// The client's side of idempotency keys (I1 to I5). A request with keys is sent as:
//
//   RequireUnclaimed        on the record of each key
//   Set, ExpireAfter        on the record of the result key
//   StoreOutcome            on that record
//   Set, ExpireAfter        on the record of each further key
//   the request's own operations

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "client/shard_caller.h"
#include "tandemkv/request.h"

namespace tandemkv {

Status validate_idempotency_keys(const std::vector<IdempotencyKey>& keys);

// Adds the operations that test and claim the idempotency keys of a request.
class IdempotencyPlanner {
 public:
  // Inserts them before operations, which are those of request. They are valid until the next call.
  // Returns InvalidArgument if request cannot have its keys.
  Status insert_operations(const Request& request, std::vector<Operation>& operations);

 private:
  std::deque<std::string> record_keys_;
};

// Returns the key whose record stores the results: the first of those that live longest, so that a
// repeat gets them for as long as any of its keys is in use. Precondition: keys is not empty.
const IdempotencyKey& find_result_key(const std::vector<IdempotencyKey>& keys);

// Identifies the operations and the idempotency keys of request, in any process and release.
std::uint64_t compute_fingerprint(const Request& request);

}  // namespace tandemkv
