#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "backup/selection_transaction.h"
#include "common/keys.h"
#include "tandemkv/client.h"

namespace tandemkv {

inline std::string format_name(std::string_view bytes) { return quote_bytes(bytes, bytes.size()); }

struct RecordDifference {
  std::string_view key;
  bool is_oversized = false;       // No reply can hold the present record, so it may be equal.
  std::vector<std::string> lines;  // One for the record, and one for each of its differences.
};

// Passes, in the order of their keys, those of records that would change the present record. It
// does not compare the capacity of append_element. Its reads are no snapshot, and wait for no
// lease. client must have no I/O thread.
Status compare_records(Client& client, const RecordWrites& records,
                       const std::function<void(const RecordDifference&)>& handle_difference);

}  // namespace tandemkv
