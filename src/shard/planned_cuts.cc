#include "shard/planned_cuts.h"

namespace tandemkv {

void PlannedCuts::plan_cut(const std::string& label, Epoch epoch) {
  if (epoch > leader_.get_served_epoch()) {
    unmarked_cuts_.emplace(label, epoch);
    leader_.propose_epoch(epoch);
  }
}

void PlannedCuts::forget_cut(const std::string& label) {
  unmarked_cuts_.erase(label);
  marker_indexes_.erase(label);
}

bool PlannedCuts::is_unconfirmed(const std::string& label) const {
  const auto cut = unmarked_cuts_.find(label);
  return cut != unmarked_cuts_.end() && cut->second > leader_.get_confirmed_epoch();
}

std::optional<LogIndex> PlannedCuts::finish_cut(const std::string& label) {
  if (const auto cut = unmarked_cuts_.find(label); cut != unmarked_cuts_.end()) {
    append_markers(cut->second);
  }
  const auto marker = marker_indexes_.find(label);
  return marker != marker_indexes_.end() ? std::optional(marker->second) : std::nullopt;
}

// Every later reply may show an entry behind the marker, so it carries the cut's epoch (E6).
void PlannedCuts::append_markers(Epoch max_epoch) {
  for (auto cut = unmarked_cuts_.begin(); cut != unmarked_cuts_.end();) {
    if (cut->second > max_epoch) {
      ++cut;
      continue;
    }
    marker_indexes_.emplace(cut->first, append_marker(cut->first));
    logged_cuts_.raise_served_epoch(cut->second);
    cut = unmarked_cuts_.erase(cut);
  }
}

LogIndex PlannedCuts::append_marker(std::string_view label) {
  executor_.append_entry({.kind = EntryKind::Marker, .detail = label});
  leader_.expedite_commit(raft_.get_log().get_last_index());
  return raft_.get_log().get_last_index();
}

}  // namespace tandemkv
