#include <algorithm>

#include "client/client_core.h"
#include "common/keys.h"
#include "gateway/collections.h"
#include "wire/codec.h"
#include "wire/collection_arguments.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;
using enum Direction;

constexpr std::string_view oldest_first = "oldest_first";
// LPUSH creates such lists, which are stored in reverse, so that GetListTail returns the newest.
constexpr std::string_view newest_first = "newest_first";

// Calls add_operations(is_reversed) for both orders, and replies with write_result(result, writer)
// for the last operation of the one that runs. Neither runs if the list does not exist.
void add_list_operations(Command& command, const auto& add_operations, auto write_result) {
  std::array<std::size_t, 2> indexes{};
  for (const bool is_reversed : {false, true}) {
    command.add_conditional({RequireEqual, command.arguments[1], marker_field,
                             is_reversed ? newest_first : oldest_first},
                            [&] { indexes[is_reversed ? 1 : 0] = add_operations(is_reversed); });
  }
  command.plan.format_reply = [=](Results results, RespWriter& writer) {
    write_result(results[indexes[results[indexes[0]].is_skipped ? 1 : 0]], writer);
  };
}

void add_list_range(Command& command, OperationKind kind, Range range, auto write_result) {
  require_collection(command, FieldType::List);
  range.deletes_empty_list = true;
  const auto add_operation = [&, is_descending = range.direction == Descending](bool is_reversed) {
    range.set_direction(is_descending != is_reversed ? Descending : Ascending);
    return add_range_operation(command, kind, range);
  };
  add_list_operations(command, add_operation, write_result);
  if (kind != GetRange) {
    add_empty_record_deletion(command);
  }
}

void write_ok(const OperationResult& /*result*/, RespWriter& writer) { writer.write_status("OK"); }

void write_count(const OperationResult& result, RespWriter& writer) {
  writer.write_integer(result.get_integer().value_or(0));
}

void write_element(const OperationResult& result, RespWriter& writer) {
  result.items.empty() ? writer.write_null() : write_item_values(result, writer);
}

void write_elements(const OperationResult& result, RespWriter& writer) {
  writer.write_array_header(result.items.size());
  write_item_values(result, writer);
}

void write_popped_elements(const OperationResult& result, RespWriter& writer) {
  result.is_skipped ? writer.write_null_array() : write_elements(result, writer);
}

// Returns how many of the command's elements share one operation.
std::size_t get_push_batch_size(const Command& command) {
  const auto is_small = [](std::string_view element) {
    return element.size() + max_varint_bytes <= max_value_bytes / max_pushed_element_count;
  };
  return command.is_nested && std::ranges::all_of(command.arguments.subspan(2), is_small)
             ? max_pushed_element_count
             : 1;
}

// Omits the elements for the other order if is_known_reversed is set.
template <bool is_left, bool creates_list>
void add_push(Command& command, std::optional<bool> is_known_reversed) {
  require_collection(command, FieldType::List);
  if (creates_list) {
    add_type_marker(command, is_left ? newest_first : oldest_first);
  }
  const auto add_pushes = [&](bool is_reversed) {
    if (is_known_reversed == !is_reversed) {
      return add_item_operation(command, GetSize);  // A condition must skip an operation.
    }
    std::size_t index = 0;
    const bool is_front = is_left != is_reversed;
    const std::size_t batch_size = get_push_batch_size(command);
    for (Arguments elements = command.arguments.subspan(2); !elements.empty();) {
      const Arguments batch = elements.first(std::min(batch_size, elements.size()));
      index =
          batch.size() == 1
              ? add_item_operation(command, is_front ? PushFront : PushBack, batch[0])
              : add_item_operation(command, OperationKind::PushElements,
                                   command.store_bytes(encode_elements(batch)), is_front ? 1 : 0);
      elements = elements.subspan(batch.size());
    }
    return index;
  };
  add_list_operations(command, add_pushes, write_count);
}

template <bool is_left, bool creates_list>
Task<> push_in_stored_order(Transaction& transaction, const Words& words, RespWriter& writer) {
  const RespValue read = co_await transaction.run_command("apply", "get", words[1], marker_field);
  const RespValue& order = read.elements[0];
  const std::function<void(Command&)> translate = [&](Command& command) {
    add_push<is_left, creates_list>(command,
                                    order.is_null() ? is_left : order.text == newest_first);
  };
  const std::vector<std::string_view> arguments(words.begin(), words.end());
  const RespValue length = co_await transaction.run_handler(arguments, translate);
  writer.write_integer(length.get_integer());
}

// A push takes one round trip if a request can hold its elements for both orders.
template <bool is_left, bool creates_list>
void translate_push(Command& command) {
  constexpr std::size_t other_operation_count = 32;
  constexpr std::size_t operation_header_bytes = 32;
  const std::size_t operation_count = 2 * command.arguments.size() + other_operation_count;
  std::size_t byte_count = operation_count * (operation_header_bytes + command.arguments[1].size());
  for (const std::string_view argument : command.arguments) {
    byte_count += 2 * argument.size();
  }
  if (operation_count <= max_operation_count && byte_count <= max_request_bytes) {
    add_push<is_left, creates_list>(command, std::nullopt);
  } else {
    translate_write_procedure<push_in_stored_order<is_left, creates_list>>(command);
  }
}

template <Direction direction>
void translate_pop(Command& command) {
  const std::optional<std::int64_t> count = parse_pop_count(command);
  add_list_range(command, PopRange, Range::select_first(count.value_or(1), direction),
                 count ? write_popped_elements : write_element);
}

void translate_lrange(Command& command) {
  add_list_range(command, GetRange, parse_index_range(command), write_elements);
}

void translate_lindex(Command& command) {
  const std::int64_t index = command.parse_integer_argument(command.arguments[2]);
  add_list_range(command, GetRange, Range::select_indexes(index, index), write_element);
}

void translate_ltrim(Command& command) {
  add_list_range(command, KeepRange, parse_index_range(command), write_ok);
}

void translate_lset(Command& command) {
  const std::string_view key = command.arguments[1];
  const std::int64_t index = command.parse_integer_argument(command.arguments[2]);
  require_collection(command, FieldType::List);
  command.add_guard({RequireExists, key, content_field}, "ERR no such key");
  command.add_conditional(
      {RequireSizeAtMost, key, content_field, {}, std::max(index, -1 - index)}, [&] {
        command.add_guard({RequireAbsent, key, content_field}, "ERR index out of range");
      });
  const auto add_update = [&](bool is_reversed) {
    return add_item_operation(command, SetElement, command.arguments[3],
                              is_reversed ? -1 - index : index);
  };
  add_list_operations(command, add_update, write_ok);
}

void translate_lrem(Command& command) {
  const std::int64_t count =
      std::max(command.parse_integer_argument(command.arguments[2]), -INT64_MAX);
  require_collection(command, FieldType::List);
  const auto add_removal = [&](bool is_reversed) {
    const std::size_t index = add_item_operation(command, RemoveElements, command.arguments[3],
                                                 is_reversed ? -count : count);
    add_range_operation(command, RemoveRange, {.limit = 0, .deletes_empty_list = true});
    return index;
  };
  add_list_operations(command, add_removal, write_count);
  add_empty_record_deletion(command);
}

// LMOVE, or without the two ends, RPOPLPUSH.
Task<> move_element(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  std::array<bool, 2> is_left{false, true};
  for (std::size_t index = 3; index < arguments.size(); ++index) {
    is_left[index - 3] = is_keyword(arguments[index], "left");
    if (!is_left[index - 3] && !is_keyword(arguments[index], "right")) {
      throw CommandError{std::string(syntax_error)};
    }
  }
  // The pop may delete a list that is also the destination.
  RespValue deadline;
  if (arguments[1] == arguments[2]) {
    deadline = co_await transaction.run_command("pexpiretime", arguments[1]);
  }
  const RespValue element =
      co_await transaction.run_command(is_left[0] ? "lpop" : "rpop", arguments[1]);
  if (element.is_null()) {
    writer.write_null();
    co_return;
  }
  co_await transaction.run_command(is_left[1] ? "lpush" : "rpush", arguments[2], element.text);
  if (!deadline.is_null() && deadline.get_integer() > 0) {
    co_await copy_deadline(transaction, arguments[1], deadline.get_integer());
  }
  writer.write_bulk(element.text);
}

// The options of LPOS. A count or a length of 0 is unlimited.
struct Search {
  std::int64_t rank = 1;
  std::optional<std::int64_t> count;
  std::int64_t max_length = 0;
};

Search parse_search(const Words& arguments) {
  Search search;
  for (std::size_t index = 3; index < arguments.size(); index += 2) {
    const std::string_view name = index + 1 < arguments.size() ? arguments[index].c_str() : "";
    const auto require_count = [&](std::string_view option) {
      const std::int64_t count = parse_integer(arguments[index + 1]).value_or(-1);
      return count >= 0 ? count
                        : throw CommandError{fmt::format("ERR {} can't be negative", option)};
    };
    if (is_keyword(name, "count")) {
      search.count = require_count("COUNT");
    } else if (is_keyword(name, "maxlen")) {
      search.max_length = require_count("MAXLEN");
    } else if (!is_keyword(name, "rank")) {
      throw CommandError{std::string(syntax_error)};
    } else if (search.rank = require_integer(arguments[index + 1]); search.rank == 0) {
      throw CommandError{
          "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or "
          "use negative to start from the end of the list"};
    }
  }
  return search;
}

Task<std::vector<std::int64_t>> find_indexes(Transaction& transaction, const std::string& key,
                                             const std::string& element, Search search) {
  constexpr std::int64_t page_size = 1000;
  const bool is_backward = search.rank < 0;
  std::int64_t length = INT64_MAX;
  if (is_backward) {
    const RespValue size = co_await transaction.run_command("llen", key);
    length = size.get_integer();
  }
  const std::int64_t end = search.max_length == 0 ? length : std::min(search.max_length, length);
  const auto get_index = [&](std::int64_t offset) {
    return is_backward ? length - 1 - offset : offset;
  };
  std::int64_t skip_count = is_backward ? -(search.rank + 1) : search.rank - 1;
  std::vector<std::int64_t> indexes;
  for (std::int64_t offset = 0; offset < end && offset % page_size == 0;) {
    const std::int64_t first = get_index(offset);
    const std::int64_t last = get_index(std::min(offset + page_size, end) - 1);
    RespValue page =
        co_await transaction.run_command("lrange", key, std::to_string(std::min(first, last)),
                                         std::to_string(std::max(first, last)));
    if (page.elements.empty()) {
      break;
    }
    if (is_backward) {
      std::ranges::reverse(page.elements);
    }
    for (const RespValue& candidate : page.elements) {
      if (candidate.text == element && skip_count-- <= 0) {
        indexes.push_back(get_index(offset));
        if (std::ssize(indexes) == search.count.value_or(1)) {
          co_return indexes;
        }
      }
      ++offset;
    }
  }
  co_return indexes;
}

Task<> find_element(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const Search search = parse_search(arguments);
  const auto indexes = co_await find_indexes(transaction, arguments[1], arguments[2], search);
  if (search.count) {
    writer.write_array_header(indexes.size());
  } else if (indexes.empty()) {
    writer.write_null();
  }
  for (const std::int64_t index : indexes) {
    writer.write_integer(index);
  }
}

// A stored list grows only at its ends, so the elements up to the nearer end are pushed again.
Task<> insert_element(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const std::string& key = arguments[1];
  const bool is_after = is_keyword(arguments[2], "after");
  if (!is_after && !is_keyword(arguments[2], "before")) {
    throw CommandError{std::string(syntax_error)};
  }
  const auto indexes = co_await find_indexes(transaction, key, arguments[3], Search());
  const RespValue size = co_await transaction.run_command("llen", key);
  const std::int64_t length = size.get_integer();
  if (indexes.empty()) {
    writer.write_integer(length == 0 ? 0 : -1);
    co_return;
  }
  const std::int64_t index = indexes[0] + (is_after ? 1 : 0);
  const std::int64_t moved_count = std::min(index, length - index);
  if (moved_count > max_copied_item_count) {
    throw CommandError{fmt::format("ERR LINSERT would move {} elements; it moves at most {}",
                                   moved_count, max_copied_item_count)};
  }
  const bool is_left = moved_count == index;
  const RespValue moved =
      co_await transaction.run_command(is_left ? "lpop" : "rpop", key, std::to_string(moved_count));
  Words push{is_left ? "lpush" : "rpush", key, arguments[4]};
  std::transform(moved.elements.rbegin(), moved.elements.rend(), std::back_inserter(push),
                 std::mem_fn(&RespValue::text));
  co_await transaction.run_command(std::move(push));
  writer.write_integer(length + 1);
}

}  // namespace

CommandDefinitions get_list_commands() {
  using enum CommandKind;
  return {
      {"llen", 2, Read, first_key, translate_size<FieldType::List>},
      {"lrange", 4, Read, first_key, translate_lrange},
      {"lindex", 3, Read, first_key, translate_lindex},
      {"lpos", -3, Read, first_key, translate_read_procedure<find_element>},
      {"lpush", -3, Write, first_key, translate_push<true, true>},
      {"rpush", -3, Write, first_key, translate_push<false, true>},
      {"lpushx", -3, Write, first_key, translate_push<true, false>},
      {"rpushx", -3, Write, first_key, translate_push<false, false>},
      {"lpop", -2, Write, first_key, translate_pop<Ascending>},
      {"rpop", -2, Write, first_key, translate_pop<Descending>},
      {"ltrim", 4, Write, first_key, translate_ltrim},
      {"lset", 4, Write, first_key, translate_lset},
      {"lrem", 4, Write, first_key, translate_lrem},
      {"linsert", 5, Write, first_key, translate_write_procedure<insert_element>},
      {"lmove", 5, Write, two_keys, translate_write_procedure<move_element, 2>},
      {"rpoplpush", 3, Write, two_keys, translate_write_procedure<move_element, 2>},
  };
}

}  // namespace tandemkv::gateway
