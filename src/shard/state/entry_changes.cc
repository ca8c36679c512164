#include "shard/state/entry_changes.h"

#include <algorithm>

#include "data/changes.h"

namespace tandemkv {

void EntryChangeReader::visit_changes(const Entry& entry, KeyFilter is_selected,
                                      Visitor visit_record) {
  const bool is_expiry = entry.kind == EntryKind::ExpireRecord;
  // X4: no request has seen the record since the entry that began its removal.
  if (is_expiry && entry.detail == continued_removal_detail) {
    return;
  }
  // A standby's entry can have any part of a write's effects.
  if (entry.kind == EntryKind::SetRole) {
    return;
  }
  effects_.clear();
  bool is_record_selected = false;
  visit_effects(entry.effects, [&](const Effect& effect, bool is_new_record) {
    is_record_selected = is_new_record ? is_selected(effect.key) : is_record_selected;
    if (is_record_selected) {
      effects_.push_back(effect);
    }
  });
  if (!std::ranges::is_sorted(effects_, {}, &Effect::key)) {
    std::ranges::stable_sort(effects_, {}, &Effect::key);
  }
  for (auto first = effects_.begin(); first != effects_.end();) {
    const auto end = std::ranges::upper_bound(first, effects_.end(), first->key, {}, &Effect::key);
    changes_.clear();
    if (is_expiry) {
      changes_.push_back({ChangeKind::ExpireRecord});
    } else {
      describe_effects({first, end}, changes_);
    }
    if (!changes_.empty()) {
      visit_record(first->key, changes_);
    }
    first = end;
  }
}

}  // namespace tandemkv
