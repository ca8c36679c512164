#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "backup/selection_transaction.h"
#include "common/keys.h"
#include "tandemkv/client.h"

namespace tandemkv {

inline std::string format_name(std::string_view bytes) { return quote_bytes(bytes, bytes.size()); }

using FieldNames = std::set<std::string, std::less<>>;

struct RecordDifference {
  std::string_view key;
  bool is_oversized = false;       // No reply can hold one present field, so it may be equal.
  std::vector<std::string> lines;  // One for the record, and one for each of its differences.
  // The names of the fields that differ. Unset if the record must be replaced as a whole.
  std::optional<FieldNames> fields;
  bool may_expire = false;  // The present record has a deadline.
};

// Passes, in the order of their keys, those of records that would change the present record. It
// does not compare the capacity of append_element. Its reads are no snapshot, and wait for no
// lease. client must have no I/O thread.
Status compare_records(Client& client, const RecordWrites& records,
                       const std::function<void(const RecordDifference&)>& handle_difference);

}  // namespace tandemkv
