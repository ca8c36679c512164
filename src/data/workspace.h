#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "common/byte_buffer.h"
#include "data/pending_versions.h"

namespace tandemkv {

// The cells as one request sees them: a read point with the request's own writes on top. It
// collects those writes as effects. Records must be complete. One workspace serves a whole node.
class Workspace {
 public:
  void begin_request(PendingVersions& versions, ReadPoint point);
  // Removes the request's own writes from the versions. The effects stay until the next request.
  void end_request();
  // Declares that no later step of the request reads a cell that it writes from now on.
  void skip_tentative_versions() { is_tentative_ = false; }

  // Returns the value, or an empty view if cell is null or absent. The view is valid until
  // end_request. The request's result depends on the cell (S2, S5).
  std::string_view read_cell(const Cell* cell);
  // Like read_cell, but nothing that a client can observe depends on the cell.
  [[nodiscard]] std::string_view peek_cell(const Cell* cell) const;

  void write_cell(Record& record, std::string_view name, char value_tag, std::string_view value);
  void delete_cell(Record& record, std::string_view name);
  // Deletes every cell that exists at any read point, the deadline included.
  void delete_record(Record& record);
  // Deletes up to max_count of those cells, but not the deadline, from first_name on. Returns the
  // name of the next one, or an empty string if none is left.
  std::string delete_cells(Record& record, std::string_view first_name, std::size_t max_count);
  // Returns the number of cells that delete_record would visit, or max_count if that is less.
  [[nodiscard]] std::size_t count_cells(const Record& record, std::size_t max_count) const;

  // Discards the effects beyond an earlier size of get_effects(). No read may follow.
  void truncate_effects(std::size_t size) {
    effects_.set_size(size);
    last_written_record_ = nullptr;
  }
  [[nodiscard]] std::string_view get_effects() const { return effects_.get_view(); }
  // The last pending entry whose footprint writes a cell that was read, or 0.
  [[nodiscard]] LogIndex get_last_write_index() const { return last_write_index_; }

 private:
  struct TentativeWrite {
    Record* record = nullptr;
    std::string name;
    std::string value;
    VersionNumber previous = 0;
  };

  [[nodiscard]] bool needs_deletion(const Cell& cell) const;
  void begin_effect(Record& record, std::string_view name, std::size_t value_size);
  void end_effect(Record& record, std::string_view name, std::size_t value_size);

  PendingVersions* versions_ = nullptr;
  ReadPoint point_;
  bool is_tentative_ = true;
  LogIndex last_write_index_ = 0;
  ByteBuffer effects_;
  const Record* last_written_record_ = nullptr;
  std::deque<TentativeWrite> tentative_writes_;
  // The size of tentative_writes_ after the request last deleted the record.
  std::map<const Record*, std::size_t> record_deletions_;
};

}  // namespace tandemkv
