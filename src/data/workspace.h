#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "common/byte_buffer.h"
#include "data/pending_versions.h"
#include "data/work_units.h"

namespace tandemkv {

struct WorkLimit {
  std::size_t max_work = SIZE_MAX;
  bool must_progress = true;  // The first step runs even if it exceeds max_work.
};

enum class SliceEnd : std::uint8_t { Complete, WorkLimit, MissingCells };

// The cells as one request sees them: a read point with the request's own writes on top. It
// collects those writes as effects, and changes no cell. A step that exceeds the work limit, or
// needs a cell that is not cached, interrupts the slice. Returned views are valid until then.
class Workspace {
 public:
  void begin_request(const PendingVersions& versions, ReadPoint point);
  // Adds the replacements of records that are removed in steps to the effects.
  void end_request();
  // Declares that no later step of the request reads a cell that it writes from now on.
  void skip_own_writes() { keeps_own_writes_ = false; }
  void keep_own_writes() { keeps_own_writes_ = true; }
  // True if the request has written the cell, or deleted its record.
  [[nodiscard]] bool has_own_value(const Record& record, std::string_view name) const {
    return own_cells_.contains({&record, name}) || is_cleared(record);
  }

  void begin_slice(WorkLimit limit);
  [[nodiscard]] bool is_interrupted() const { return slice_end_ != SliceEnd::Complete; }
  [[nodiscard]] SliceEnd get_slice_end() const { return slice_end_; }
  [[nodiscard]] std::size_t get_slice_work() const { return slice_work_; }
  [[nodiscard]] const CellLoad& get_missing_cells() const { return missing_cells_; }
  // Loads that accompany that of the missing cells. Only a descending read has any.
  [[nodiscard]] const std::vector<CellLoad>& get_added_loads() const { return added_loads_; }
  void add_load(CellLoad load) { added_loads_.push_back(std::move(load)); }

  // These return false if they interrupt the slice.
  // The caller then completes a step, which no later slice repeats.
  bool reserve_work(std::size_t work) {
    if (slice_work_ + work > limit_.max_work && !limit_.must_progress) {
      slice_end_ = SliceEnd::WorkLimit;
      return false;
    }
    limit_.must_progress = false;
    slice_work_ += work;
    return true;
  }
  // Sets value, which is empty for an absent cell. The result depends on the cell (S2, S5).
  bool read_cell(Record& record, std::string_view name, std::string_view& value);
  // The same without the dependency. Of a large field it may return only the tag. A load reads up
  // to readahead_count cells.
  bool peek_cell(Record& record, std::string_view name, std::string_view& value,
                 std::size_t readahead_count = 1);
  // For a blind write. Its result depends on a field only if a replay could find a collection
  // there, whose removal has limits (S2).
  bool peek_field(Record& record, std::string_view name, std::string_view& value);
  // Sets name to that of the last cell, which may be absent, from first_name to before end_name.
  // name is empty if there is none.
  bool find_previous_name(Record& record, std::string_view first_name, std::string_view end_name,
                          std::string_view& name);

  void record_work(std::size_t work) { slice_work_ += work; }
  // The result depends on cell, which may be null.
  void add_dependency(const Cell* cell) {
    if (cell != nullptr) {
      last_write_index_ = std::max(last_write_index_, versions_->get_last_write_index(*cell));
    }
  }
  // The result depends on every cell of record.
  std::string read_version(const Record& record) {
    last_write_index_ = std::max(last_write_index_, versions_->get_last_write_index(record));
    return versions_->read_record_version(record);
  }
  [[nodiscard]] std::string read_key_prefix_version(std::string_view key_prefix) const {
    return versions_->read_key_prefix_version(key_prefix);
  }
  // The last pending entry whose footprint writes a cell on which the result depends, or 0.
  [[nodiscard]] LogIndex get_last_write_index() const { return last_write_index_; }
  // Returns true once after any number of reads of large values.
  bool take_large_read() { return std::exchange(has_read_large_value_, false); }

  // These two scan the cells whose names start with prefix, in order, from next_name on if that is
  // not empty, until visit_cell returns false. visit_cell must reserve work, and return false after
  // an interruption. next_name is then the name at which a later slice continues.
  // Calls visit_cell(cell), and ignores the request's own writes.
  void scan_shared_cells(Record& record, std::string_view prefix, std::string& next_name,
                         const auto& visit_cell);
  // Calls visit_cell(name, value), also for some absent cells. Without needs_values, a large value
  // may be only its tag.
  void scan_cells(Record& record, std::string_view prefix, std::string& next_name,
                  bool needs_values, const auto& visit_cell);
  [[nodiscard]] std::string_view get_shared_value(const Cell& cell) const {
    return versions_->read_cell(cell, point_);
  }
  // True if the cell may exist at some read point. C3 can show a deletion without earlier entries.
  [[nodiscard]] bool needs_deletion(const Cell& cell) const {
    return !cell.get_value().empty() || versions_->get_last_write_index(cell) != 0;
  }

  void write_cell(Record& record, std::string_view name, char value_tag, std::string_view value);
  void delete_cell(Record& record, std::string_view name);
  // Adds an effect that the request's own reads do not see.
  void add_effect(Record& record, std::string_view name, std::string_view value);

  // Deletes the request's own cells of record, and hides the shared ones from its later reads. With
  // is_removed_in_steps, its later writes take effect after the last step (X4).
  void clear_record(Record& record, bool is_removed_in_steps);
  [[nodiscard]] bool is_cleared(const Record& record) const {
    return !cleared_records_.empty() && cleared_records_.contains(record.get_key());
  }

  // Discards the effects beyond an earlier size of get_effects(). No read may follow.
  void truncate_effects(std::size_t size);
  [[nodiscard]] std::string_view get_effects() const { return effects_.get_view(); }

 private:
  struct ClearedRecord {
    bool is_removed_in_steps = false;
    ByteBuffer replacement;  // Effects.
  };
  // The names and values are views into own_bytes_.
  using OwnCells = absl::btree_map<std::pair<const Record*, std::string_view>, std::string_view>;

  bool find_value(Record& record, std::string_view name, const Cell* cell, bool needs_value,
                  std::size_t readahead_count, std::string_view& value);
  void require_load(Record& record, std::string_view first_name, std::size_t max_cell_count);
  void search_last_cells(Record& record, const KeyRange& names);
  ByteBuffer& begin_effect(Record& record, std::string_view name, std::size_t value_size);
  void keep_own_write(Record& record, std::string_view name, std::string_view value);

  const PendingVersions* versions_ = nullptr;
  ReadPoint point_;
  WorkLimit limit_;
  SliceEnd slice_end_ = SliceEnd::Complete;
  std::size_t slice_work_ = 0;
  CellLoad missing_cells_;
  std::vector<CellLoad> added_loads_;
  bool keeps_own_writes_ = true;
  bool has_read_large_value_ = false;
  LogIndex last_write_index_ = 0;
  ByteBuffer effects_;
  const Record* last_written_record_ = nullptr;
  std::deque<std::string> own_bytes_;
  OwnCells own_cells_;
  std::map<std::string_view, ClearedRecord> cleared_records_;  // By key.
};

void Workspace::scan_shared_cells(Record& record, std::string_view prefix, std::string& next_name,
                                  const auto& visit_cell) {
  const std::string_view first_name = next_name.empty() ? prefix : next_name;
  const std::string_view loaded_end = versions_->get_cache().get_loaded_end(record, first_name);
  const bool is_partial = loaded_end != cell_name_end && loaded_end.starts_with(prefix);
  const Cell* last_cell = nullptr;
  record.cells.visit_cells(first_name, [&](const Cell& cell) {
    if (is_partial ? cell.get_name() >= loaded_end : !cell.get_name().starts_with(prefix)) {
      return false;
    }
    last_cell = visit_cell(cell) ? nullptr : &cell;
    return last_cell == nullptr;
  });
  if (last_cell != nullptr && is_interrupted()) {
    next_name = last_cell->get_name();
  } else if (last_cell == nullptr && is_partial) {
    require_load(record, loaded_end, SIZE_MAX);
    next_name = missing_cells_.first_name;
  }
}

void Workspace::scan_cells(Record& record, std::string_view prefix, std::string& next_name,
                           bool needs_values, const auto& visit_cell) {
  auto own_cell = own_cells_.lower_bound({&record, next_name.empty() ? prefix : next_name});
  const auto get_own_name = [&] {
    const bool is_in_range = own_cell != own_cells_.end() && own_cell->first.first == &record &&
                             own_cell->first.second.starts_with(prefix);
    return is_in_range ? own_cell->first.second : cell_name_end;
  };
  const bool has_own_cells = get_own_name() != cell_name_end;
  bool has_stopped_at_own_cell = false;
  const auto visit_own_cells = [&](std::string_view end_name) {
    for (; get_own_name() < end_name; ++own_cell) {
      if (!visit_cell(get_own_name(), own_cell->second)) {
        has_stopped_at_own_cell = true;
        return false;
      }
    }
    return true;
  };
  const auto visit_shared_cell = [&](const Cell& cell) {
    if (has_own_cells && !visit_own_cells(cell.get_name())) {
      return false;
    }
    add_dependency(&cell);
    if (has_own_cells && get_own_name() == cell.get_name()) {
      return true;
    }
    if (needs_values && cell.is_truncated) {
      require_load(record, cell.get_name(), SIZE_MAX);
      return false;
    }
    has_read_large_value_ |= needs_values && cell.is_large;
    return visit_cell(cell.get_name(), get_shared_value(cell));
  };
  bool is_scanning = true;
  if (!is_cleared(record)) {
    scan_shared_cells(record, prefix, next_name,
                      [&](const Cell& cell) { return is_scanning = visit_shared_cell(cell); });
  }
  if (is_scanning && !is_interrupted()) {
    visit_own_cells(cell_name_end);
  }
  // The next slice continues at the first cell of either kind that has not been visited.
  if (is_interrupted() && (has_stopped_at_own_cell || get_own_name() < next_name)) {
    next_name = get_own_name();
  }
}

}  // namespace tandemkv
