#include "gateway/collections.h"

#include "common/keys.h"
#include "wire/collection_arguments.h"

namespace tandemkv::gateway {

using enum OperationKind;

void require_collection(Command& command, FieldType type) {
  const std::string_view key = command.arguments[1];
  command.add_conditional({RequireAbsent, key, content_field}, [&] {
    command.add_guard({RequireNoPrefix, key}, wrong_type_error);
  });
  command.add_guard({RequireType, key, content_field, {}, to_integer(type)}, wrong_type_error);
}

void add_type_marker(Command& command, std::string_view marker) {
  const std::string_view key = command.arguments[1];
  command.add_conditional({RequireAbsent, key, marker_field}, [&] {
    command.add_operation({Set, key, marker_field, marker});
  });
}

void add_empty_record_deletion(Command& command) {
  const std::string_view key = command.arguments[1];
  command.add_conditional({RequireAbsent, key, content_field}, [&] {
    command.add_conditional({RequireExists, key, marker_field}, [&] {
      command.add_operation({DeleteRecord, key});
    });
  });
}

std::size_t add_item_operation(Command& command, OperationKind kind, std::string_view value,
                               std::int64_t integer) {
  return command.add_operation({kind, command.arguments[1], content_field, value, integer});
}

std::size_t add_range_operation(Command& command, OperationKind kind, const Range& range) {
  return add_item_operation(command, kind, command.store_bytes(encode_range(range)));
}

void write_item_values(const OperationResult& result, RespWriter& writer) {
  for (const CollectionItem& item : result.items) {
    writer.write_bulk(item.value);
  }
}

Range parse_index_range(Command& command) {
  const std::int64_t first_index = command.parse_integer_argument(command.arguments[2]);
  return Range::select_indexes(first_index, command.parse_integer_argument(command.arguments[3]));
}

std::optional<std::int64_t> parse_pop_count(Command& command) {
  if (command.arguments.size() == 2) {
    return std::nullopt;
  }
  const std::int64_t count = parse_integer(command.arguments[2]).value_or(-1);
  if (command.arguments.size() > 3) {
    command.set_error(syntax_error);
  } else if (count < 0) {
    command.set_error("ERR value is out of range, must be positive");
  }
  return count;
}

void add_member_updates(Command& command, FieldType type, OperationKind kind) {
  require_collection(command, type);
  const Arguments members = command.arguments.subspan(2);
  std::size_t end_index = 0;
  for (const std::string_view member : members) {
    end_index = add_item_operation(command, kind, member) + 1;
  }
  command.plan.format_reply = [end_index, count = members.size()](Results results,
                                                                  RespWriter& writer) {
    std::int64_t sum = 0;
    for (const OperationResult& result : results.first(end_index).last(count)) {
      sum += result.get_integer().value_or(0);
    }
    writer.write_integer(sum);
  };
}

Task<std::vector<OperationResult>> read_ranges(Transaction& transaction, std::string_view key,
                                               FieldType type, std::span<const Range> ranges) {
  const std::array<std::string_view, 2> arguments{"", key};
  std::vector<OperationResult> range_results;
  const std::function<void(Command&)> translate = [&](Command& command) {
    const bool is_hash = type == FieldType::Bytes;
    is_hash ? require_hash(command, key) : require_collection(command, type);
    for (const Range& range : ranges) {
      add_range_operation(command, is_hash ? GetFieldRange : GetRange, range);
    }
    command.plan.format_reply = [&](Results results, RespWriter& writer) {
      range_results.assign(results.end() - std::ssize(ranges), results.end());
      writer.write_null();
    };
  };
  co_await transaction.run_handler(arguments, translate);
  co_return range_results;
}

Task<> copy_deadline(Transaction& transaction, std::string_view key, std::int64_t deadline_ms) {
  const std::function<void(Command&)> translate = [&](Command& command) {
    command.add_operation({OperationKind::ExpireAt, key, {}, {}, deadline_ms});
    command.reply_ok();
  };
  co_await transaction.run_handler({}, translate);
}

}  // namespace tandemkv::gateway
