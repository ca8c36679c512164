// A stored list grows at one end only. RPUSH creates a list that is presented oldest first, and
// LPUSH one that is presented newest first.

#include <algorithm>

#include "gateway/command_table.h"
#include "gateway/record_layout.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

constexpr std::string_view oldest_first = "oldest_first";
constexpr std::string_view newest_first = "newest_first";

// Inclusive indexes. A negative index counts from the end.
struct Range {
  std::int64_t start = 0;
  std::int64_t stop = 0;
};

std::int64_t parse_index(Command& command, std::size_t argument_index) {
  return std::clamp(command.parse_integer_argument(command.arguments[argument_index]),
                    -max_list_capacity - 1, max_list_capacity);
}

template <const std::string_view& order>
void translate_push(Command& command) {
  const std::string_view key = command.arguments[1];
  const Arguments elements = command.arguments.subspan(2);
  require_list(command, key);
  command.add_conditional({RequireAbsent, key, order_field}, [&] {
    command.add_operation({Set, key, order_field, order});
  });
  command.add_guard({RequireEqual, key, order_field, order},
                    "ERR a list grows at one end: LPUSH and RPUSH cannot be mixed on one key");
  static const std::string full_error =
      fmt::format("ERR the list would exceed {} elements; cap it with LTRIM", max_list_capacity);
  command.add_guard(
      {RequireSizeAtMost, key, content_field, {}, max_list_capacity - std::ssize(elements)},
      full_error);
  for (const std::string_view element : elements) {
    command.reply_with_integer(
        command.add_operation({Append, key, content_field, element, max_list_capacity}));
  }
}

void translate_ltrim(Command& command) {
  const std::string_view key = command.arguments[1];
  const std::int64_t start = parse_index(command, 2);
  const std::int64_t stop = parse_index(command, 3);
  const bool keeps_head = start == 0 && stop >= 0;
  const bool keeps_tail = start < 0 && stop == -1;
  constexpr std::string_view range_error =
      "ERR LTRIM can only keep the newest N elements: use 0 N-1 after LPUSH, and -N -1 after RPUSH";
  require_list(command, key);
  if (keeps_head || keeps_tail) {
    command.add_conditional({RequireExists, key, order_field}, [&] {
      command.add_guard({RequireEqual, key, order_field, keeps_head ? newest_first : oldest_first},
                        range_error);
      const std::int64_t kept_count = std::min(keeps_head ? stop + 1 : -start, max_list_capacity);
      command.add_operation({TrimList, key, content_field, {}, kept_count});
    });
  } else if (start != 0 || stop != -1) {
    command.set_error(range_error);
  }
  command.reply_ok();
}

void translate_llen(Command& command) {
  require_list(command, command.arguments[1]);
  command.reply_with_integer(command.add_operation({GetSize, command.arguments[1], content_field}));
}

// Reads the length, then for each order the shortest tail that contains range.
void add_range_read(Command& command, Range range) {
  const std::string_view key = command.arguments[1];
  const auto add_tail_read = [&](std::string_view order, std::int64_t element_count) {
    command.add_conditional({RequireEqual, key, order_field, order}, [&] {
      command.add_operation({GetListTail, key, content_field, {}, element_count});
    });
  };
  require_list(command, key);
  command.add_operation({GetSize, key, content_field});
  add_tail_read(oldest_first, range.start < 0 ? -range.start : max_list_capacity);
  add_tail_read(newest_first, range.stop >= 0 ? range.stop + 1 : max_list_capacity);
}

// results ends with those of add_range_read.
std::vector<std::string_view> select_range(Results results, Range range) {
  const Results reads = results.last(5);
  const std::int64_t length = reads[0].get_integer().value_or(0);
  const bool is_newest_first = reads[1].is_skipped;
  const std::vector<std::string>& tail = reads[is_newest_first ? 4 : 2].elements;
  const std::int64_t start = range.start < 0 ? range.start + length : range.start;
  const std::int64_t stop = range.stop < 0 ? range.stop + length : range.stop;
  std::vector<std::string_view> elements;
  for (std::int64_t index = std::max<std::int64_t>(start, 0); index <= std::min(stop, length - 1);
       ++index) {
    const auto newer_count = static_cast<std::size_t>(is_newest_first ? index : length - 1 - index);
    if (newer_count < tail.size()) {
      elements.emplace_back(tail[tail.size() - 1 - newer_count]);
    }
  }
  return elements;
}

void translate_lrange(Command& command) {
  const Range range{parse_index(command, 2), parse_index(command, 3)};
  add_range_read(command, range);
  command.plan.format_reply = [range](Results results, RespWriter& writer) {
    writer.write_bulk_array(select_range(results, range));
  };
}

void translate_lindex(Command& command) {
  const std::int64_t index = parse_index(command, 2);
  add_range_read(command, {index, index});
  command.plan.format_reply = [index](Results results, RespWriter& writer) {
    const std::vector<std::string_view> elements = select_range(results, {index, index});
    if (elements.empty()) {
      writer.write_null();
    } else {
      writer.write_bulk(elements[0]);
    }
  };
}

}  // namespace

CommandDefinitions get_list_commands() {
  using enum CommandKind;
  return {
      {"llen", 2, Read, first_key, translate_llen},
      {"lrange", 4, Read, first_key, translate_lrange},
      {"lindex", 3, Read, first_key, translate_lindex},
      {"lpush", -3, Write, first_key, translate_push<newest_first>},
      {"rpush", -3, Write, first_key, translate_push<oldest_first>},
      {"ltrim", 4, Write, first_key, translate_ltrim},
  };
}

}  // namespace tandemkv::gateway
