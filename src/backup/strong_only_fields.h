#pragma once

#include <string>
#include <vector>

#include "cluster/admin/admin_client.h"

namespace tandemkv {

// Adds the strong_only_fields of another cluster, prints any change, and waits until they are
// enforced. The file from which this one was created may predate a `config set` in the other.
Status add_strong_only_fields(AdminClient& admin, const std::vector<std::string>& fields);

}  // namespace tandemkv
