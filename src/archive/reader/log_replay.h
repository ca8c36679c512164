#pragma once

#include <functional>
#include <vector>

#include "archive/catalog/catalog_pool.h"
#include "backup/record_stream.h"

namespace tandemkv {

// The entries of a shard from first_index to last_index. Those before a split are its ancestors'.
struct LogSpan {
  ShardId shard{};
  SegmentId segment;  // Has last_index.
  LogIndex first_index = 0;
  LogIndex last_index = 0;
};

struct ReplayedEntry {
  std::size_t job_index = 0;  // In the pool.
  std::size_t span_index = 0;
  ShardId shard{};  // Whose log has it.
  LogIndex index = 0;
  const Entry& entry;
};

// Passes each entry of spans, or fails. Those of one span are in order, and different spans can be
// in different threads. A span can start after a base, or after the cut that a reader has reached.
Status replay_logs(CatalogPool& pool, const std::vector<LogSpan>& spans,
                   const std::function<Status(const ReplayedEntry&)>& handle_entry,
                   const ProgressHandler& report_progress);

}  // namespace tandemkv
