#include "shard/state/entry_changes.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "common/keys.h"
#include "data/changes.h"

namespace tandemkv {
namespace {

std::string_view get_overlapping_additions(const Entry& entry) {
  if (entry.kind == EntryKind::StrongWrite) {
    return decode_trusted<StrongWriteDetail>(entry.detail).overlapping_additions;
  }
  if (entry.kind == EntryKind::Decision) {
    return decode_trusted<DecisionDetail>(entry.detail).overlapping_additions;
  }
  return entry.kind == EntryKind::CausalWrite ? entry.detail : std::string_view();
}

// T13. A request that shares a record changes it only by additions, so each Set of such a field is
// a sum. See ChangeView for the form of an amount.
void replace_sums_by_amounts(std::string_view additions, std::string_view key,
                             std::vector<ChangeView>& changes) {
  if (additions.empty()) [[likely]] {
    return;
  }
  absl::flat_hash_map<std::string_view, std::string_view> sums;
  for (const ChangeView& change : changes) {
    if (change.kind == ChangeKind::Set) {
      sums[change.field] = change.value;
    }
  }
  absl::flat_hash_set<std::string_view> added_fields;
  visit_effects(additions, [&](const Effect& addition, bool /*is_new_record*/) {
    if (const std::string_view field = addition.get_field();
        addition.key == key && sums.contains(field)) {
      added_fields.insert(field);
      changes.push_back(
          {ChangeKind::Set, field, sums[field], parse_integer(addition.value).value_or(0)});
    }
  });
  std::erase_if(changes, [&](const ChangeView& change) {
    return change.kind == ChangeKind::Set && change.integer == 0 &&
           added_fields.contains(change.field);
  });
}

}  // namespace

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
      replace_sums_by_amounts(get_overlapping_additions(entry), first->key, changes_);
    }
    if (!changes_.empty()) {
      visit_record(first->key, changes_);
    }
    first = end;
  }
}

}  // namespace tandemkv
