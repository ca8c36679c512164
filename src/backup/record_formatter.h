#pragma once

// docs/backup.md describes the JSON form of a record.

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "backup/record_stream.h"

namespace tandemkv {

struct FormattedRecord {
  std::string key;
  std::vector<std::pair<std::string, std::string>> fields;  // Each name, and its value as JSON.
  std::optional<std::int64_t> deadline_ms;
  std::optional<std::int64_t> time_to_live_ms;  // X8: in place of an unassigned deadline.

  // Ends with a line feed.
  [[nodiscard]] std::string format_line() const;
};

class RecordFormatter final : public RecordSink {
 public:
  explicit RecordFormatter(std::function<Status(FormattedRecord)> handle_record)
      : handle_record_(std::move(handle_record)) {}

  Status add_operation(const Operation& operation) override;
  Status finish_records() override;

 private:
  // Starts the field of operation with opening, which ends with a '[', unless it is open.
  void open_collection(const Operation& operation, std::string_view opening);
  // Returns the value of the open collection, ready for its next item.
  std::string& begin_item();
  void add_list_operation(const Operation& operation);
  void close_field();

  std::function<Status(FormattedRecord)> handle_record_;
  FormattedRecord record_;
  bool is_collection_open_ = false;
  // Of an open list with sequence numbers.
  std::vector<std::int64_t> sequence_numbers_;
  std::optional<std::int64_t> next_sequence_number_;
};

}  // namespace tandemkv
