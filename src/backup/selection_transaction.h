#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/selection_lease.h"
#include "tandemkv/client.h"

namespace tandemkv {

// By key, the operations that replace or delete a record.
using RecordWrites = std::map<std::string, Request, std::less<>>;

// Returns keys that a deletion of key_prefixes includes and records lacks. It stops once it has
// more than one request can delete.
Result<std::set<std::string>> find_other_keys(Client& client,
                                              const std::vector<std::string>& key_prefixes,
                                              const RecordWrites& records);

// Executes transaction, followed by records. InvalidArgument means that one request cannot hold
// them, or that a present record is too large for one request to replace it.
Status execute_writes(Session& session, Request transaction, const RecordWrites& records);

// In one transaction, applies records and deletes every other record that selection includes at
// the instant of that transaction (K3, K4). Returns the keys of those others. Returns nothing, and
// has no effect, if one request cannot hold all that. client must have no I/O thread.
// Precondition: fence_ended_commands has covered the selection.
Result<std::optional<std::set<std::string>>> replace_selection(Client& client,
                                                               const KeySelection& selection,
                                                               const RecordWrites& records);

}  // namespace tandemkv
