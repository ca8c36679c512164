#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/request.h"
#include "tandemkv/status.h"

namespace tandemkv {

using Operations = std::span<const Operation>;

// U7: a busy node paces requests with more operations.
inline constexpr std::size_t max_unpaced_operation_count = 512;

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

// G3: the mutations of a preview are evaluated and discarded.
inline bool is_preview(Operations operations) {
  return !operations.empty() && operations.front().kind == OperationKind::Preview;
}
// False for a preview.
bool has_mutation(Operations operations);
inline bool is_addition(const Operation& operation) {
  return operation.kind == OperationKind::AddToField;
}
// T8: a client adds this to the parts of a confirmation. Its result depends on no cell.
inline bool is_false_condition(const Operation& operation) {
  return operation.kind == OperationKind::RequireSizeAtMost && operation.integer < 0;
}
bool has_addition(Operations operations);
// K3 to K5: true if they can lease or lock all records with a key prefix.
bool names_key_prefix(Operations operations);

}  // namespace tandemkv
