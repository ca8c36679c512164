#pragma once

#include <string_view>

#include "tandemkv/request.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Returns the operations that recreate the record on one line of JSON, as in record_stream.h. Each
// is valid, but together they may exceed the limits of a request.
Result<Request> parse_record(std::string_view line);

}  // namespace tandemkv
