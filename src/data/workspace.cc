#include "data/workspace.h"

#include <algorithm>

#include "wire/codec.h"

namespace tandemkv {

void Workspace::begin_request(PendingVersions& versions, ReadPoint point) {
  versions_ = &versions;
  point_ = point;
  is_tentative_ = true;
  last_write_index_ = 0;
  effects_.clear_contents();
  last_written_record_ = nullptr;
}

void Workspace::end_request() {
  record_deletions_.clear();
  for (; !tentative_writes_.empty(); tentative_writes_.pop_back()) {
    const TentativeWrite& write = tentative_writes_.back();
    versions_->pop_tentative_version(*write.record, write.name, write.previous);
  }
}

std::string_view Workspace::read_cell(const Cell* cell) {
  if (cell != nullptr) {
    last_write_index_ = std::max(last_write_index_, versions_->get_last_write_index(*cell));
  }
  return peek_cell(cell);
}

std::string_view Workspace::peek_cell(const Cell* cell) const {
  return cell != nullptr ? versions_->read_cell(*cell, point_) : std::string_view();
}

// Encodes an Effect up to the bytes of its value.
void Workspace::begin_effect(Record& record, std::string_view name, std::size_t value_size) {
  const std::string_view key =
      &record == last_written_record_ ? std::string_view() : record.get_key();
  last_written_record_ = &record;
  encode_fields(effects_, key, name, value_size);
}

void Workspace::end_effect(Record& record, std::string_view name, std::size_t value_size) {
  if (is_tentative_) {
    TentativeWrite& write = tentative_writes_.emplace_back();
    write.record = &record;
    write.name = name;
    write.value = get_effects().substr(effects_.get_size() - value_size);
    write.previous = versions_->push_tentative_version(record, write.name, write.value);
  }
}

void Workspace::write_cell(Record& record, std::string_view name, char value_tag,
                           std::string_view value) {
  begin_effect(record, name, value.size() + 1);
  effects_.append_byte(value_tag);
  effects_.append_bytes(value);
  end_effect(record, name, value.size() + 1);
}

void Workspace::delete_cell(Record& record, std::string_view name) {
  begin_effect(record, name, 0);
  end_effect(record, name, 0);
}

bool Workspace::needs_deletion(const Cell& cell) const {
  return cell.get_name() != deadline_cell_name &&
         (!cell.get_value().empty() || !peek_cell(&cell).empty() ||
          versions_->get_last_write_index(cell) != 0);
}

std::size_t Workspace::count_cells(const Record& record, std::size_t max_count) const {
  std::size_t count = 0;
  if (!record_deletions_.contains(&record)) {
    record.cells.visit_cells(
        "", [&](const Cell& cell) { return !needs_deletion(cell) || ++count < max_count; });
  }
  return count;
}

std::string Workspace::delete_cells(Record& record, std::string_view first_name,
                                    std::size_t max_count) {
  std::string next_name;
  // These cells exist, so no tentative version inserts one during the loop.
  record.cells.visit_cells(first_name, [&](const Cell& cell) {
    if (!needs_deletion(cell)) {
      return true;
    }
    if (max_count-- == 0) {
      next_name = cell.get_name();
      return false;
    }
    delete_cell(record, cell.get_name());
    return true;
  });
  return next_name;
}

void Workspace::delete_record(Record& record) {
  delete_cell(record, deadline_cell_name);
  if (const auto deletion = record_deletions_.find(&record); deletion != record_deletions_.end()) {
    // Only the request's own later writes remain, however large the record was.
    for (std::size_t index = deletion->second, end = tentative_writes_.size(); index < end;
         ++index) {
      if (const TentativeWrite& write = tentative_writes_[index];
          write.record == &record && !write.value.empty()) {
        delete_cell(record, write.name);
      }
    }
  } else {
    delete_cells(record, "", SIZE_MAX);
  }
  if (is_tentative_) {
    record_deletions_[&record] = tentative_writes_.size();
  }
}

}  // namespace tandemkv
