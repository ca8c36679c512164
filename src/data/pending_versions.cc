#include "data/pending_versions.h"

#include <algorithm>
#include <utility>

#include "data/cells.h"
#include "data/collection_cells.h"
#include "data/effects.h"
#include "data/footprint.h"
#include "store/prefetcher.h"
#include "wire/key_scan.h"

namespace tandemkv {

PendingVersions::Version& PendingVersions::add_version(Record& record, std::string_view name,
                                                       LogIndex index) {
  if (record.newest_version >= cache_.first_live_version) {
    Version& previous = versions_[record.newest_version - cache_.first_live_version];
    pinned_bytes_ -= std::exchange(previous.record_bytes, 0);
  }
  record.newest_version = cache_.first_live_version + versions_.size();
  Version& version = versions_.emplace_back();
  version.index = index;
  version.record = &record;
  version.name_size = static_cast<std::uint16_t>(name.size());
  // The writes to one very large record must not fill the backlog.
  version.record_bytes = static_cast<std::uint32_t>(
      std::min({record.memory_bytes, cache_.get_max_record_bytes() / 2, std::size_t{UINT32_MAX}}));
  pinned_bytes_ += version.get_pinned_bytes();
  // A read that sees the entry also sees its list header, which no longer covers those slots.
  if (name.starts_with(slot_range_tag)) [[unlikely]] {
    return version;
  }
  Cell& cell = cache_.get_cell(record, name);
  const Version* newest = find_version(cell.newest_version);
  version.older = newest != nullptr && !newest->has_effect() ? newest->older : cell.newest_version;
  version.follows_collection = newest != nullptr && newest->follows_collection;
  version.skip = version.older;
  if (const Version* older = find_version(version.older)) {
    if (const Version* target = find_version(older->skip);
        target != nullptr && target->skip_level == older->skip_level) {
      version.skip = target->skip;
      version.skip_level = older->skip_level + 1;
    }
  }
  cell.newest_version = record.newest_version;
  if (!record.cells.has_several_chunks()) {
    version.cell_index = static_cast<std::uint16_t>(&cell - record.cells.get_first_chunk().data());
  }
  version.cell_address = &cell;
  version.block_address = cell.get_block().data();
  watched_version_count_ += record.is_watched ? 1 : 0;
  return version;
}

void PendingVersions::add_effects(std::string_view effects, LogIndex index, bool is_expiry) {
  Record* record = nullptr;
  visit_effects(effects, [&](const Effect& effect, bool is_new_record) {
    if (is_new_record) {
      record = &cache_.get_record(effect.key);
      record_versions_.record_write(effect.key, index, is_expiry);
    }
    Version& version = add_version(*record, effect.cell_name, index);
    version.name = effect.cell_name.data();
    version.value = effect.value.data();
    version.value_size = static_cast<std::uint32_t>(effect.value.size());
    version.follows_collection |= is_collection(effect.value);
  });
}

bool PendingVersions::may_be_collection(const Cell& cell) const {
  const Version* const version = find_version(cell.newest_version);
  return is_collection(cell.get_value()) || (version != nullptr && version->follows_collection);
}

std::string PendingVersions::read_record_version(const Record& record) const {
  return encode_to_string(term_, record_versions_.read_version(record.get_key()));
}

std::string PendingVersions::read_key_prefix_version(std::string_view key_prefix) const {
  return encode_to_string(
      KeyPrefixVersion{term_, record_versions_.read_prefix_version(key_prefix), split_count_});
}

void PendingVersions::mark_mutations(Operations operations, LogIndex index) {
  std::string buffer;
  for (const Operation& operation : operations) {
    if (operation.is_mutation()) {
      add_version(cache_.get_record(operation.key),
                  is_record_mutation(operation) ? deadline_cell_name
                                                : make_field_cell_name(buffer, operation.field),
                  index);
    }
  }
}

void PendingVersions::mark_records(Operations operations, LogIndex index) {
  for (const Operation& operation : operations) {
    add_version(cache_.get_record(operation.key), deadline_cell_name, index);
  }
}

void PendingVersions::prefetch_oldest(std::size_t entry_count, PrefetchList& list) const {
  std::for_each_n(versions_.begin(), std::min(versions_.size(), 2 * entry_count),
                  [&](const Version& version) { list.add_object(version); });
}

void PendingVersions::prefetch_commits(LogIndex last_index, PrefetchList& list) const {
  std::size_t count = 0;
  for (const Version& version : versions_) {
    if (version.index > last_index || ++count > 2 * Prefetcher::capacity) {
      break;
    }
    list.add_object(*version.record);
    list.add_bytes(version.cell_address, sizeof(Cell));
    list.add_bytes(version.block_address,
                   version.block_address != nullptr
                       ? std::min<std::size_t>(version.value_size, max_prefetched_value_bytes)
                       : 0);
  }
}

void PendingVersions::apply_version(const Version& version) {
  Record& record = *version.record;
  if (Cell* const cell = record.cells.find_cell_at(version.cell_index, version.get_name()))
      [[likely]] {
    cache_.write_cell(record, *cell, version.get_value());
  } else {
    apply_effect({{}, version.get_name(), version.get_value()}, record, cache_);
  }
}

void PendingVersions::pop_oldest_version() {
  pinned_bytes_ -= versions_.front().get_pinned_bytes();
  versions_.pop_front();
  ++cache_.first_live_version;
}

void PendingVersions::commit_entry(LogIndex index) {
  for (; !versions_.empty() && versions_.front().index <= index; pop_oldest_version()) {
    if (const Version& version = versions_.front();
        version.index == index && version.has_effect()) {
      apply_version(version);
    }
  }
}

void PendingVersions::release_versions(LogIndex commit_index) {
  while (!versions_.empty() && versions_.front().index <= commit_index) {
    pop_oldest_version();
  }
}

const PendingVersions::Version* PendingVersions::find_older_version(const Version* version,
                                                                    LogIndex max_index) const {
  while (version != nullptr && version->index > max_index) {
    ++search_step_count_;
    const Version* const target = find_version(version->skip);
    version =
        target != nullptr && target->index > max_index ? target : find_version(version->older);
  }
  return version;
}

std::string_view PendingVersions::read_cell(const Cell& cell, const ReadPoint& point) const {
  const Version* version = find_version(cell.newest_version);
  const std::span<const LogIndex> completed = point.completed_indexes;
  // A read at the commit index skips the chain, which is long for a hot cell.
  if (version == nullptr || (completed.empty() && point.snapshot_index < versions_.front().index)) {
    return cell.get_value();
  }
  version = version->has_effect() ? version : find_version(version->older);
  while (version != nullptr) {
    // The highest index up to that of version which the read sees.
    LogIndex max_index = point.snapshot_index;
    for (const LogIndex index : completed) {
      max_index = index <= version->index ? std::max(max_index, index) : max_index;
    }
    if (version->index <= max_index) {
      return version->get_value();
    }
    version = find_older_version(version, max_index);
  }
  return cell.get_value();
}

}  // namespace tandemkv
