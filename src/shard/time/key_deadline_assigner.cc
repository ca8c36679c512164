#include "shard/time/key_deadline_assigner.h"

#include <algorithm>
#include <string>
#include <vector>

#include "common/instrumentation.h"
#include "wire/key_deadline.h"

namespace tandemkv {
namespace {

// With usual keys, an entry stays below the size at which replicas apply its effects in slices.
constexpr std::size_t max_assignments_per_entry = 64;
constexpr std::size_t max_assignment_entries_per_tick = 64;
constexpr std::size_t max_visited_records_per_tick = 256;

}  // namespace

// The keys that an earlier leader has left are among the newest dirty records. The expiry scan
// would find them only after the next checkpoint.
void KeyDeadlineAssigner::queue_inherited_keys() {
  const std::deque<Record*>& records = executor_.get_cache().get_dirty_records();
  unvisited_count_ = std::min(unvisited_count_, records.size());
  for (std::size_t count = std::min(unvisited_count_, max_visited_records_per_tick); count > 0;
       --count) {
    executor_.queue_unassigned_key(*records[--unvisited_count_]);
  }
}

void KeyDeadlineAssigner::assign_deadlines() {
  queue_inherited_keys();
  if (executor_.get_unassigned_keys().is_empty() || is_loading_) {
    return;
  }
  const TimeBounds time = environment_.cluster_clock.get_bounds();
  bool has_more_keys = time.is_precise;
  for (std::size_t count = 0; has_more_keys && count < max_assignment_entries_per_tick; ++count) {
    has_more_keys =
        gate_.has_backlog_capacity(AdmissionClass::Strong) && append_assignments(time.latest_ms);
  }
}

bool KeyDeadlineAssigner::append_assignments(std::int64_t latest_ms) {
  UnassignedKeys& keys = executor_.get_unassigned_keys();
  CellCache& cache = executor_.get_cache();
  std::vector<Record*> records;
  for (const std::string_view key :
       keys.list_confirmed_keys(latest_ms, max_assignments_per_entry)) {
    records.push_back(&cache.get_record(key));
  }
  pins_.release_records();
  if (std::ranges::any_of(records, [&](const Record* record) {
        return !cache.is_loaded(*record, deadline_cell_name);
      })) {
    is_loading_ = true;
    executor_.load_records(records, {}, pins_, [this, count = records.size()](bool is_loaded) {
      is_loading_ = false;
      if (!is_loaded) {  // D1: an unreadable record must not block the queue.
        executor_.get_unassigned_keys().erase_oldest_keys(count);
        pins_.release_records();
      }
    });
    return false;
  }
  keys.erase_oldest_keys(records.size());
  ByteBuffer effects;
  for (const Record* record : records) {
    const std::optional<std::int64_t> time_to_live_ms = executor_.find_key_time_to_live(*record);
    if (time_to_live_ms && executor_.find_lock(*record) != nullptr) {
      keys.add_key(record->get_key());  // The lock's transaction has voted on the present value.
    } else if (time_to_live_ms) {
      const std::string value =
          bytes_value_tag + std::to_string(make_assigned_deadline(latest_ms, *time_to_live_ms));
      encode_fields(effects, Effect{record->get_key(), deadline_cell_name, value});
    }
  }
  if (effects.get_size() > 0) {
    COVER_BRANCH("X8_deadlines_assigned");
    executor_.append_entry({.kind = EntryKind::AssignDeadlines, .effects = effects.get_view()});
  }
  return records.size() == max_assignments_per_entry;
}

}  // namespace tandemkv
