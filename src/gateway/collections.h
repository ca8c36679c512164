#pragma once

// What the commands for lists, sets and sorted sets share. Their key is the first argument.

#include "gateway/command_table.h"
#include "gateway/record_layout.h"
#include "gateway/transaction.h"
#include "tandemkv/range.h"

namespace tandemkv::gateway {

// Of a procedure that writes each item again, with one operation.
inline constexpr std::int64_t max_copied_item_count = 4000;
static_assert(max_copied_item_count < max_operation_count);

// Fails the command with WRONGTYPE if its key exists with another type.
void require_collection(Command& command, FieldType type);
// These two follow the operations that may create a collection, or remove its last item.
void add_type_marker(Command& command, std::string_view marker);
void add_empty_record_deletion(Command& command);

// These return the index of the result.
std::size_t add_item_operation(Command& command, OperationKind kind, std::string_view value = {},
                               std::int64_t integer = 0);
std::size_t add_range_operation(Command& command, OperationKind kind, const Range& range);

// Replies with write_result(result, writer) for the result at index.
void reply_with_result(Command& command, std::size_t index, auto write_result) {
  command.plan.format_reply = [=](Results results, RespWriter& writer) {
    write_result(results[index], writer);
  };
}

void write_item_values(const OperationResult& result, RespWriter& writer);  // Without a header.
// Parses the arguments 2 and 3.
Range parse_index_range(Command& command);
// Parses the optional argument 2.
std::optional<std::int64_t> parse_pop_count(Command& command);

template <FieldType type>
void translate_size(Command& command) {
  require_collection(command, type);
  command.reply_with_integer(add_item_operation(command, OperationKind::GetSize));
}

// Runs kind for each argument after the key, and replies with the sum of the results.
void add_member_updates(Command& command, FieldType type, OperationKind kind);

template <FieldType type>
void translate_member_removal(Command& command) {
  add_member_updates(command, type, OperationKind::RemoveMember);
  add_empty_record_deletion(command);
}

template <FieldType type, auto write_member, bool is_array>
void translate_member_lookup(Command& command) {
  require_collection(command, type);
  const Arguments members = command.arguments.subspan(2);
  for (const std::string_view member : members) {
    add_item_operation(command, OperationKind::GetMember, member);
  }
  command.plan.format_reply = [count = members.size()](Results results, RespWriter& writer) {
    if (is_array) {
      writer.write_array_header(count);
    }
    for (const OperationResult& result : results.last(count)) {
      write_member(result, writer);
    }
  };
}

// Returns the result for each of ranges. The type Bytes stands for the fields of a hash.
Task<std::vector<OperationResult>> read_ranges(Transaction& transaction, std::string_view key,
                                               FieldType type, std::span<const Range> ranges);

// Gives a copy the deadline of its source. Unlike PEXPIREAT, it keeps the record for the rest of
// the transaction if that deadline has passed meanwhile.
Task<> copy_deadline(Transaction& transaction, std::string_view key, std::int64_t deadline_ms);

}  // namespace tandemkv::gateway
