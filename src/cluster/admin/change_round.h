#pragma once

#include <map>

#include "cluster/admin/admin_client.h"
#include "cluster/change_feed.h"

namespace tandemkv {

// Sends the queries of one round of feed, and passes it the replies. Returns Unauthorized, which no
// retry removes, and stores other errors in last_error. Test feed.find_replaced_shard() afterwards.
Status run_change_round(AdminClient& admin, ChangeFeed& feed,
                        std::map<NodeId, ChangeQuery>& queries, Status& last_error);

}  // namespace tandemkv
