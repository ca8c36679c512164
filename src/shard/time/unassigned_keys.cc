#include "shard/time/unassigned_keys.h"

#include "data/cells.h"
#include "wire/key_deadline.h"

namespace tandemkv {
namespace {

// A key waits for about 100 ms. During an outage of clocks, all shards of a node fill their queues.
constexpr std::size_t max_unassigned_key_count = 65536;
constexpr std::size_t max_unassigned_key_count_in_outage = 1024;

}  // namespace

// The effects of a yes vote enter the log with its decision.
void UnassignedKeys::add_entry(const Entry& entry) {
  if (entry.kind != EntryKind::StrongWrite && entry.kind != EntryKind::Prepare &&
      entry.kind != EntryKind::Decision) {
    return;
  }
  visit_effects(entry.effects, [&](const Effect& effect, bool /*is_new_record*/) {
    if (effect.cell_name != deadline_cell_name ||
        !find_unassigned_time_to_live(effect.key, parse_deadline(effect.value))) {
      return;
    }
    // A queued key may have been replaced, and an earlier confirmation says nothing of this write.
    if (const auto item = sequences_.find(effect.key); item != sequences_.end()) {
      item->second = cluster_clock_.allocate_sequence();
    } else {
      add_key(effect.key);
    }
  });
}

void UnassignedKeys::add_key(std::string_view key) {
  if (queue_.size() >= max_unassigned_key_count_in_outage &&
      (queue_.size() >= max_unassigned_key_count || !cluster_clock_.get_bounds().is_precise)) {
    return;
  }
  if (const auto [item, is_new] = sequences_.try_emplace(key, cluster_clock_.allocate_sequence());
      is_new) {
    queue_.push_back(&*item);
  }
}

std::vector<std::string_view> UnassignedKeys::list_confirmed_keys(std::int64_t latest_ms,
                                                                  std::size_t max_count) const {
  std::vector<std::string_view> keys;
  for (const auto* item : queue_) {
    if (keys.size() == max_count || !cluster_clock_.is_time_confirmed(latest_ms, item->second)) {
      break;
    }
    keys.emplace_back(item->first);
  }
  return keys;
}

void UnassignedKeys::erase_oldest_keys(std::size_t count) {
  for (; count > 0; --count) {
    sequences_.erase(sequences_.find(queue_.front()->first));
    queue_.pop_front();
  }
}

}  // namespace tandemkv
