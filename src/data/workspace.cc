#include "data/workspace.h"

#include "common/instrumentation.h"
#include "wire/codec.h"

namespace tandemkv {

void Workspace::begin_request(const PendingVersions& versions, ReadPoint point) {
  versions_ = &versions;
  point_ = point;
  keeps_own_writes_ = true;
  has_read_large_value_ = false;
  last_write_index_ = 0;
  truncate_effects(0);
  if (!own_bytes_.empty()) {
    own_cells_.clear();
    own_bytes_.clear();
  }
}

void Workspace::end_request() {
  for (const auto& [key, cleared] : cleared_records_) {
    if (!cleared.replacement.is_empty()) {
      COVER_BRANCH("X4_replacement_stored");
      encode_fields(effects_, key, replacement_cell_name, cleared.replacement.get_view());
    }
  }
}

void Workspace::begin_slice(WorkLimit limit) {
  limit_ = limit;
  slice_end_ = SliceEnd::Complete;
  slice_work_ = 0;
}

void Workspace::require_load(Record& record, std::string_view first_name,
                             std::size_t max_cell_count) {
  slice_end_ = SliceEnd::MissingCells;
  missing_cells_ = {&record, std::string(first_name), max_cell_count};
  added_loads_.clear();
}

// The store reads only forwards. Each load either finds a later cell, or shows that the names from
// its first on are unused, so the range shrinks by one or a few rounds per byte of a name.
void Workspace::search_last_cells(Record& record, const KeyRange& names) {
  constexpr std::size_t probe_cell_count = 256;
  require_load(record, names.begin, probe_cell_count);
  missing_cells_.needs_large_values = false;
  for (std::size_t index = 0; index < names.begin.size(); ++index) {
    const std::string prefix = names.begin.substr(0, index);
    const int next_byte = static_cast<std::uint8_t>(names.begin[index]) + 1;
    if (next_byte <= UINT8_MAX && prefix + static_cast<char>(next_byte) < names.end) {
      const int end_byte =
          names.end.starts_with(prefix) ? static_cast<std::uint8_t>(names.end[index]) : UINT8_MAX;
      for (const int byte : {next_byte, (next_byte + end_byte) / 2}) {
        add_load({&record, prefix + static_cast<char>(byte), probe_cell_count,
                  /*needs_large_values=*/false});
      }
      return;
    }
  }
}

bool Workspace::find_previous_name(Record& record, std::string_view first_name,
                                   std::string_view end_name, std::string_view& name) {
  name = {};
  if (const auto next = own_cells_.lower_bound({&record, end_name});
      next != own_cells_.begin() && std::prev(next)->first.first == &record) {
    name = std::prev(next)->first.second;
  }
  if (!is_cleared(record)) {
    if (const Cell* const cell = record.cells.find_previous_cell(end_name)) {
      name = std::max(name, cell->get_name());
    }
    const std::string_view needed_name = std::max(name, first_name);
    if (const KeyRange gap = versions_->get_cache().find_unloaded_names(record, end_name);
        gap.end > needed_name) {
      if (gap.begin < needed_name) {
        require_load(record, needed_name, SIZE_MAX);
      } else {
        search_last_cells(record, gap);
      }
      return false;
    }
  }
  name = name < first_name ? "" : name;
  return true;
}

bool Workspace::find_value(Record& record, std::string_view name, const Cell* cell,
                           bool needs_value, std::size_t readahead_count, std::string_view& value) {
  value = {};
  if (!own_cells_.empty()) {
    if (const auto own_cell = own_cells_.find({&record, name}); own_cell != own_cells_.end()) {
      value = own_cell->second;
      return true;
    }
  }
  if (is_cleared(record)) {
    return true;
  }
  if (!versions_->get_cache().is_loaded(record, name) ||
      (needs_value && cell != nullptr && cell->is_truncated)) {
    require_load(record, name, readahead_count);
    return false;
  }
  if (cell != nullptr) {
    has_read_large_value_ |= needs_value && cell->is_large;
    value = get_shared_value(*cell);
  }
  return true;
}

bool Workspace::read_cell(Record& record, std::string_view name, std::string_view& value) {
  const Cell* const cell = record.cells.find_cell(name);
  add_dependency(cell);
  return find_value(record, name, cell, /*needs_value=*/true, 1, value);
}

bool Workspace::peek_cell(Record& record, std::string_view name, std::string_view& value,
                          std::size_t readahead_count) {
  return find_value(record, name, record.cells.find_cell(name), /*needs_value=*/false,
                    readahead_count, value);
}

bool Workspace::peek_field(Record& record, std::string_view name, std::string_view& value) {
  const Cell* const cell = record.cells.find_cell(name);
  if (cell != nullptr && versions_->may_be_collection(*cell)) [[unlikely]] {
    add_dependency(cell);
  }
  return find_value(record, name, cell, /*needs_value=*/false, 1, value);
}

// Encodes an Effect up to the bytes of its value, and returns the buffer that takes them.
ByteBuffer& Workspace::begin_effect(Record& record, std::string_view name, std::size_t value_size) {
  if (const auto cleared = cleared_records_.find(record.get_key());
      cleared != cleared_records_.end() && cleared->second.is_removed_in_steps) [[unlikely]] {
    ByteBuffer& replacement = cleared->second.replacement;
    encode_fields(replacement, replacement.is_empty() ? record.get_key() : "", name, value_size);
    return replacement;
  }
  const bool is_same_record = std::exchange(last_written_record_, &record) == &record;
  encode_fields(effects_, is_same_record ? "" : record.get_key(), name, value_size);
  return effects_;
}

void Workspace::keep_own_write(Record& record, std::string_view name, std::string_view value) {
  if (keeps_own_writes_) {
    std::string& bytes = own_bytes_.emplace_back();
    bytes.reserve(name.size() + value.size());
    const std::string_view copy = bytes.append(name).append(value);
    own_cells_[{&record, copy.substr(0, name.size())}] = copy.substr(name.size());
  }
}

void Workspace::write_cell(Record& record, std::string_view name, char value_tag,
                           std::string_view value) {
  ByteBuffer& effects = begin_effect(record, name, value.size() + 1);
  const std::size_t value_offset = effects.get_size();
  effects.append_byte(value_tag);
  effects.append_bytes(value);
  keep_own_write(record, name, effects.get_view().substr(value_offset));
}

void Workspace::delete_cell(Record& record, std::string_view name) {
  add_effect(record, name, {});
  keep_own_write(record, name, {});
}

void Workspace::add_effect(Record& record, std::string_view name, std::string_view value) {
  begin_effect(record, name, value.size()).append_bytes(value);
}

void Workspace::clear_record(Record& record, bool is_removed_in_steps) {
  ClearedRecord& cleared = cleared_records_[record.get_key()];
  cleared.is_removed_in_steps |= is_removed_in_steps;
  for (auto own_cell = own_cells_.lower_bound({&record, ""});
       own_cell != own_cells_.end() && own_cell->first.first == &record;
       own_cell = own_cells_.erase(own_cell)) {
    add_effect(record, own_cell->first.second, {});
  }
  cleared.replacement.clear_contents();
}

void Workspace::truncate_effects(std::size_t size) {
  effects_.set_size(size);
  last_written_record_ = nullptr;
  cleared_records_.clear();
}

}  // namespace tandemkv
