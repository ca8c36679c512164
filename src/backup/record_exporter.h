#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "backup/record_stream.h"
#include "data/collection_cells.h"

namespace tandemkv {

// Turns the stored cells of one shard into the operations that recreate its records, in key order.
// Of a record it keeps in memory only the elements in slots, which precede their headers.
class RecordExporter {
 public:
  explicit RecordExporter(OperationHandler handle_operation)
      : handle_operation_(std::move(handle_operation)) {}

  // Encoded Effects that override the stored cells or add to them (T11), as far as their keys start
  // with key_prefix. Call before add_pairs.
  void add_effects(std::string_view effects, std::string_view key_prefix);
  // Encoded StorePairs, in key order over all calls.
  Status add_pairs(std::string_view pairs);
  Status finish_shard();

 private:
  using Cells = std::map<std::string, std::string, std::less<>>;
  struct Override {
    std::string value;                 // If it is empty, and there is no amount, a deletion.
    std::vector<std::string> amounts;  // If there are any, they are added to the stored value.
  };
  using Overrides = std::map<std::string, Override, std::less<>>;
  struct Collection {
    std::string field;
    FieldType type = FieldType::Absent;
    CollectionHeader header;
    std::uint64_t item_count = 0;  // Of those that were exported.
    // Of a list: the number that a PushBack would assign, and the first unvisited one in a slot.
    std::int64_t next_number = 1;
    std::uint32_t next_ring_number = 1;
  };
  struct CurrentRecord {
    std::string key;
    Overrides overrides;  // Those that add_cell has not had yet.
    Cells elements;
    std::map<std::string, Collection> collections;  // The unfinished ones, by their items' prefix.
    std::optional<std::int64_t> deadline;
    std::string replacement;  // X4: the effects that take the place of all other cells.
    bool has_field = false;
  };

  // Finishes the current record, and exports those before key that have only overrides. An empty
  // key follows all others.
  void start_record(std::string key);
  void load_overrides(std::string key);
  void finish_record();
  // Adds the overrides up to name. Returns true if name has one.
  bool apply_overrides(std::string_view name, std::string_view stored_value = {});
  void add_cell(std::string_view name, std::string_view value);
  void export_list(std::string_view field, std::string_view header_cell);
  void add_item(std::string_view name, std::string_view value);
  void push_element(Collection& list, std::int64_t number, std::string_view cell_value);
  // Exports the elements in slots whose numbers are below end_number.
  void push_ring_elements(Collection& list, std::int64_t end_number);
  void finish_first_collection();
  void emit_operation(const Operation& operation);

  OperationHandler handle_operation_;
  std::map<std::string, Overrides> overrides_;  // By key.
  std::string store_prefix_;                    // Of record_, without the generation.
  CurrentRecord record_;
  Status status_;  // The first error.
};

}  // namespace tandemkv
