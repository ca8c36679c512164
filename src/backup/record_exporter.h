#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "tandemkv/request.h"

namespace tandemkv {

// Turns the stored cells of one shard into the operations that recreate its records. The operations
// of a record are adjacent: a DeleteRecord, its fields, and then its deadline.
class RecordExporter {
 public:
  explicit RecordExporter(std::function<void(const Operation&)> handle_operation)
      : handle_operation_(std::move(handle_operation)) {}

  // Encoded Effects that override the stored cells. Call before add_pairs.
  void add_effects(std::string_view effects);
  // Encoded StorePairs, in key order over all calls.
  void add_pairs(std::string_view pairs);
  void finish_shard();

 private:
  using Cells = std::map<std::string, std::string, std::less<>>;  // An empty value is a deletion.

  void apply_overrides();
  void export_record();
  void export_list(std::string_view field, std::string_view encoded_header);

  std::function<void(const Operation&)> handle_operation_;
  std::map<std::string, Cells> overrides_;  // By key.
  std::string key_;
  Cells cells_;  // Of key_.
};

}  // namespace tandemkv
