#include "gateway/resend_matcher.h"

#include <algorithm>
#include <utility>

#include "common/check.h"

namespace tandemkv::gateway {

ResendMatcher::ResendMatcher(const Predecessors& predecessors, Fingerprint first_fingerprint) {
  for (const std::shared_ptr<StoredHistory>& history : predecessors) {
    CHECK_INVARIANT(history->is_loaded() && !history->is_empty(),
                    "history {} has {} of {} fingerprints", history->id,
                    history->fingerprints.size(), history->get_write_count());
    predecessors_.push_back({history, history->end_index, history->fingerprints.back()});
    absl::flat_hash_map<Fingerprint, std::uint64_t> occurrence_counts;
    for (const Fingerprint fingerprint : history->fingerprints) {
      if (Counts& counts = counts_[fingerprint]; ++occurrence_counts[fingerprint] > counts.limit) {
        ++counts.limit;
        ++remaining_count_;
      }
    }
    if (history->overflow_fingerprint == first_fingerprint) {
      overflow_count_ = std::max(overflow_count_, history->overflow_count);
    }
  }
}

bool ResendMatcher::match_write(Fingerprint fingerprint) {
  if (matched_count_ >= overflow_count_) {
    const auto entry = counts_.find(fingerprint);
    if (entry == counts_.end() || entry->second.matched == entry->second.limit) {
      return false;
    }
    ++entry->second.matched;
    --remaining_count_;
  }
  ++matched_count_;
  return true;
}

bool ResendMatcher::has_matched_last_write(const Predecessor& predecessor) const {
  return counts_.at(predecessor.last_fingerprint).matched > 0;
}

bool ResendMatcher::may_be_complete() const {
  return std::any_of(
      predecessors_.begin(), predecessors_.end(),
      [&](const Predecessor& predecessor) { return has_matched_last_write(predecessor); });
}

std::shared_ptr<StoredHistory> ResendMatcher::consume_predecessor(Instant time) {
  // The longest history that the resend covers, or else the shortest, which leaves the longer ones
  // to the longer resends.
  const auto get_distance = [&](const WriteHistory& history) {
    const std::uint64_t write_count = history.get_write_count();
    return write_count <= matched_count_ ? matched_count_ - write_count : write_count;
  };
  // Another connection has consumed these, or their own has continued.
  std::erase_if(predecessors_, [](const Predecessor& predecessor) {
    return predecessor.history->is_empty() ||
           predecessor.history->end_index > predecessor.end_index;
  });
  std::shared_ptr<StoredHistory> best;
  for (const Predecessor& predecessor : predecessors_) {
    if (has_matched_last_write(predecessor) &&
        (!best || get_distance(*predecessor.history) < get_distance(*best))) {
      best = predecessor.history;
    }
  }
  if (best) {
    best->remove_all_writes();
    return best;
  }
  for (const Predecessor& predecessor : predecessors_) {
    Instant& max_expiry_time = predecessor.history->max_expiry_time;
    max_expiry_time = std::min(max_expiry_time, time + short_history_lifetime);
  }
  return nullptr;
}

}  // namespace tandemkv::gateway
