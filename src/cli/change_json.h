#pragma once

// docs/changes.md describes these lines, each of which ends with a line feed.

#include <string>

#include "cluster/change_query.h"

namespace tandemkv {

std::string format_notification(const Notification& notification);
std::string format_write(const LoggedWrite& write);
std::string format_gap(ShardId shard, const HistoryGap& gap);

}  // namespace tandemkv
