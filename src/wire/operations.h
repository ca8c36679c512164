#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/request.h"
#include "tandemkv/status.h"

namespace tandemkv {

using Operations = std::span<const Operation>;

// Kinds that only the client library sends, for idempotency keys.
// A condition like RequireAbsent, which fails with Duplicate and the field's value (I1).
inline constexpr OperationKind require_unclaimed_kind{15};
// A mutation that sets the field to `value` followed by the outcome and the result of the later
// operations. If one of those fails, this and the earlier mutations still take effect (I2).
inline constexpr OperationKind store_outcome_kind{24};

inline bool is_internal_kind(OperationKind kind) {
  return kind == require_unclaimed_kind || kind == store_outcome_kind;
}

// An encoded operation list is the concatenation of its encoded operations.
void append_operation(std::string& encoded_operations, const Operation& operation);

// Replaces the contents of operations with views into encoded_operations. Returns InvalidArgument
// if the list is malformed or empty, or exceeds a limit in tandemkv/request.h.
Status decode_operations(std::string_view encoded_operations, std::vector<Operation>& operations);

// The same for a list that has been validated before. An error terminates the process.
void decode_trusted_operations(std::string_view encoded_operations,
                               std::vector<Operation>& operations);

// For a list that append_operation built in this process. It may exceed the limits.
std::vector<Operation> decode_unchecked_operations(std::string_view encoded_operations);

bool has_mutation(Operations operations);

}  // namespace tandemkv
