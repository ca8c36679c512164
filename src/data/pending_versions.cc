#include "data/pending_versions.h"

#include <algorithm>

#include "data/cells.h"
#include "data/effects.h"
#include "data/footprint.h"

namespace tandemkv {

void PendingVersions::add_version(Record& record, std::string_view name, Version version) {
  Cell& cell = cache_.get_cell(record, name);
  const Version* newest = find_version(cell.newest_version);
  version.older = newest != nullptr && !newest->has_effect ? newest->older : cell.newest_version;
  cell.newest_version = cache_.first_live_version + versions_.size();
  versions_.push_back(version);
  watched_version_count_ += record.is_watched ? 1 : 0;
  record.newest_version = cell.newest_version;
}

void PendingVersions::add_effects(std::string_view effects, LogIndex index) {
  Record* record = nullptr;
  visit_effects(effects, [&](const Effect& effect, bool is_new_record) {
    record = is_new_record ? &cache_.get_record(effect.key) : record;
    // A read that sees the entry also sees its list header, which no longer covers those slots.
    if (!effect.is_slot_range()) {
      add_version(*record, effect.cell_name, {.index = index, .value = effect.value});
    }
  });
}

void PendingVersions::mark_mutations(Operations operations, LogIndex index) {
  std::string buffer;
  for (const Operation& operation : operations) {
    if (operation.is_mutation()) {
      add_version(cache_.get_record(operation.key),
                  is_record_mutation(operation) ? deadline_cell_name
                                                : make_field_cell_name(buffer, operation.field),
                  {.index = index, .has_effect = false});
    }
  }
}

void PendingVersions::mark_records(Operations operations, LogIndex index) {
  for (const Operation& operation : operations) {
    add_version(cache_.get_record(operation.key), deadline_cell_name,
                {.index = index, .has_effect = false});
  }
}

void PendingVersions::release_versions(LogIndex commit_index) {
  for (; !versions_.empty() && versions_.front().index <= commit_index; versions_.pop_front()) {
    ++cache_.first_live_version;
  }
}

std::string_view PendingVersions::read_cell(const Cell& cell, const ReadPoint& point) const {
  const Version* version = find_version(cell.newest_version);
  const std::span<const LogIndex> completed = point.completed_indexes;
  // A read at the commit index skips the chain, which is long for a hot cell.
  if (version == nullptr || (completed.empty() && point.snapshot_index < versions_.front().index)) {
    return cell.get_value();
  }
  for (; version != nullptr; version = find_version(version->older)) {
    if (version->has_effect &&
        (version->index <= point.snapshot_index ||
         std::find(completed.begin(), completed.end(), version->index) != completed.end())) {
      return version->value;
    }
  }
  return cell.get_value();
}

}  // namespace tandemkv
