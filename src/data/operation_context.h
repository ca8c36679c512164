#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/evaluation_limits.h"
#include "data/additions.h"
#include "data/cells.h"
#include "data/order_tree.h"
#include "data/result_builder.h"
#include "data/workspace.h"

namespace tandemkv {

// What earlier operations of the request have used or found.
struct RequestTotals {
  std::size_t scanned_field_count = 0;
  std::size_t absent_field_count = 0;
  std::size_t deleted_field_count = 0;  // By effects of this request's entry.
  std::size_t replaced_cell_count = 0;  // Of deleted records that the request uses again.
  std::size_t removed_item_count = 0;
  std::size_t removed_item_bytes = 0;  // Of their cell names.
  bool has_set_time_to_live = false;
  bool has_descending_scan = false;
  // See Evaluation.
  bool has_ineffective_mutation = false;
  bool has_reached_size_limit = false;
  bool depends_on_time = false;
  bool awaits_additions = false;
  bool exceeds_outcome_limit = false;
};

// The first byte of Range::cursor, before the name of a field or the key of an item.
inline constexpr char cursor_tag = 'c';

// Ascending ranks of items, without end.
struct RankRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  [[nodiscard]] std::uint64_t get_size() const { return end - begin; }
};

// What a Range selects in one collection.
struct RangeSelection {
  RankRange ranks;
  Direction direction = Direction::Ascending;
  bool has_next_page = false;
  bool deletes_empty_list = false;
};

struct CollectionProgress {
  CollectionHeader header;  // With the changes of the operation so far.
  std::uint64_t old_item_count = 0;
  std::uint64_t visited_count = 0;
  bool lacks_tree = false;  // A list of Append, whose elements do not all have numbers yet.
  std::optional<RangeSelection> selection;
};

// Where an interrupted operation continues. It holds no view, since cells move between slices.
struct OperationCursor {
  std::string next_name;
  std::optional<std::uint32_t> next_element_index;
  std::int64_t field_count = 0;
  std::size_t copied_bytes = 0;  // Of a value that is read in parts.
  bool has_undeleted_field = false;
  std::optional<CollectionProgress> collection;
  std::string last_field;  // That a field range has returned, if field_count exceeds its offset.

  void reset_position() {
    next_name.clear();
    next_element_index.reset();
    field_count = 0;
    copied_bytes = 0;
    has_undeleted_field = false;
    collection.reset();
  }
};

// X10: the searches for a field in records with a deadline.
struct FieldSearch {
  std::string next_name;                 // Where an interrupted one continues.
  const Record* last_record = nullptr;   // Of the last complete search before an operation.
  bool is_last_record_empty = false;     // Without the request's own writes.
  std::vector<Record*> reduced_records;  // The request has deleted a field of each.

  void reset_state() {
    next_name.clear();
    last_record = nullptr;
    reduced_records.clear();
  }
};

// The argument of the functions of each data type, which run `operation` on `record`. One that
// interrupts the workspace is called again in a later slice, and its return value is ignored.
struct OperationContext {
  Workspace workspace;
  ResultBuilder result;
  RequestTotals totals;
  const EvaluationLimits* limits = nullptr;
  std::int64_t time_ms = 0;  // A time to live counts from it.
  // F2: a replay fails at no limit on cells that the result does not depend on, since its first
  // execution may have found fewer of them.
  bool is_replay = false;
  const PendingAdditions* pending_additions = nullptr;  // T11. Null stands for none.
  ByteBuffer additions;                                 // See Evaluation.

  const Operation* operation = nullptr;
  Record* record = nullptr;
  OperationCursor cursor;
  FieldSearch field_search;
  bool has_stale_deadline = false;  // X10: the operation reads the deadline of an empty record.
  std::string field_cell_name;      // Of the operation's field or prefix.
  std::string_view field_value;     // Of that cell, if the footprint is a field.
  std::string name_buffer;
  ByteBuffer value_buffer;
  NodeBuffer nodes;

  void fail_field(std::string_view reason) {
    result.fail_request(ErrorCode::InvalidArgument,
                        fmt::format("field {} of key {} {}", quote_bytes(operation->field),
                                    quote_bytes(operation->key), reason));
  }
  void fail_at_size_limit(std::string_view message) {
    totals.has_reached_size_limit = true;
    result.fail_request(ErrorCode::InvalidArgument, message);
  }
};

}  // namespace tandemkv
