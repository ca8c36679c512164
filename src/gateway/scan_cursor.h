#pragma once

// A Redis cursor is a 64-bit number, which cannot hold the key or member at which a scan continues.
// So that position is stored in the cluster for an hour, where every gateway finds it.

#include "gateway/procedure.h"

namespace tandemkv::gateway {

struct ScanOptions {
  std::string pattern = "*";
  std::string type;
  std::int64_t count = 100;
};

// Parses the arguments from first_index on. Throws CommandError.
ScanOptions parse_scan_options(const Words& arguments, std::size_t first_index, bool has_type);

// The cursor "0" stands for no position.
Task<std::optional<std::string>> load_position(ProcedureContext& context, std::string cursor);
Task<std::string> store_position(ProcedureContext& context, std::optional<std::string> position);

}  // namespace tandemkv::gateway
