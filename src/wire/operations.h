#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/request.h"
#include "tandemkv/status.h"

namespace tandemkv {

using Operations = std::span<const Operation>;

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
