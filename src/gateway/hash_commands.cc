#include <algorithm>

#include "gateway/command_table.h"
#include "gateway/record_layout.h"
#include "wire/names_only_mode.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

// Adds the type check, which is the plan's first operation, and returns the key.
std::string_view open_hash(Command& command) {
  require_hash(command, command.arguments[1]);
  return command.arguments[1];
}

std::string_view parse_field(Command& command, std::size_t argument_index) {
  const std::string_view field = command.arguments[argument_index];
  if (field == content_field) {
    command.set_error("ERR the empty field name is reserved for strings and lists");
  }
  return field;
}

std::size_t add_field_read(Command& command, OperationKind kind) {
  const std::string_view key = open_hash(command);
  return command.add_operation({kind, key, parse_field(command, 2)});
}

std::int64_t count_values(Results results) {
  return std::count_if(results.begin(), results.end(),
                       [](const OperationResult& result) { return result.value.has_value(); });
}

void write_value_count(Results results, RespWriter& writer) {
  writer.write_integer(count_values(results));
}

// HMSET does not count new fields, so unlike HSET it does not read them.
template <bool counts_new_fields>
void translate_hset(Command& command) {
  if (command.arguments.size() % 2 != 0) {
    command.set_arity_error();
    return;
  }
  const std::string_view key = open_hash(command);
  for (std::size_t index = 2; index < command.arguments.size(); index += 2) {
    const std::string_view field = parse_field(command, index);
    if (counts_new_fields) {
      command.add_operation({GetSize, key, field});
    }
    command.add_operation({Set, key, field, command.arguments[index + 1]});
  }
  if (counts_new_fields) {
    command.plan.format_reply = [](Results results, RespWriter& writer) {
      writer.write_integer(std::ssize(results) / 2 - count_values(results));
    };
  } else {
    command.reply_ok();
  }
}

void translate_hsetnx(Command& command) {
  const std::string_view key = open_hash(command);
  const std::string_view field = parse_field(command, 2);
  command.reply_with_condition(command.add_conditional({RequireAbsent, key, field}, [&] {
    command.add_operation({Set, key, field, command.arguments[3]});
  }));
}

void translate_hdel(Command& command) {
  const std::string_view key = open_hash(command);
  for (std::size_t index = 2; index < command.arguments.size(); ++index) {
    const std::string_view field = parse_field(command, index);
    command.add_conditional({RequireExists, key, field}, [&] {
      command.add_operation({DeleteField, key, field});
    });
  }
  add_stale_deadline_removal(command, key);
  command.plan.format_reply = [field_count = command.arguments.size() - 2](Results results,
                                                                           RespWriter& writer) {
    writer.write_integer(std::ranges::count(results.subspan(1, 2 * field_count), false,
                                            &OperationResult::is_skipped) /
                         2);
  };
}

void translate_hincrby(Command& command) {
  const std::string_view key = open_hash(command);
  const std::int64_t amount = command.parse_integer_argument(command.arguments[3]);
  command.reply_with_integer(add_increment(command, key, parse_field(command, 2), amount,
                                           "ERR hash value is not an integer"));
}

void translate_hget(Command& command) { command.reply_with_value(add_field_read(command, Get)); }

void translate_hstrlen(Command& command) {
  command.reply_with_integer(add_field_read(command, GetSize));
}

void translate_hexists(Command& command) {
  add_field_read(command, GetSize);
  command.plan.format_reply = write_value_count;
}

void translate_hmget(Command& command) {
  const std::string_view key = open_hash(command);
  for (std::size_t index = 2; index < command.arguments.size(); ++index) {
    command.add_operation({Get, key, parse_field(command, index)});
  }
  command.plan.format_reply = [](Results results, RespWriter& writer) {
    writer.write_array_header(results.size() - 1);
    for (const OperationResult& result : results.subspan(1)) {
      write_value(result, writer);
    }
  };
}

void translate_hlen(Command& command) {
  command.reply_with_integer(command.add_operation({CountPrefix, open_hash(command)}));
}

void translate_hgetall(Command& command) {
  command.add_operation({GetPrefix, open_hash(command)});
  command.plan.format_reply = [](Results results, RespWriter& writer) {
    write_field_map(results.back().fields, writer);
  };
}

void write_field_name(const Field& field, RespWriter& writer) { writer.write_bulk(field.name); }

template <auto write_field, std::int64_t mode = 0>
void translate_field_listing(Command& command) {
  command.add_operation({.kind = GetPrefix, .key = open_hash(command), .integer = mode});
  command.plan.format_reply = [](Results results, RespWriter& writer) {
    writer.write_array_header(results.back().fields.size());
    for (const Field& field : results.back().fields) {
      write_field(field, writer);
    }
  };
}

}  // namespace

CommandDefinitions get_hash_commands() {
  using enum CommandKind;
  return {
      {"hget", 3, Read, first_key, translate_hget},
      {"hmget", -3, Read, first_key, translate_hmget},
      {"hexists", 3, Read, first_key, translate_hexists},
      {"hstrlen", 3, Read, first_key, translate_hstrlen},
      {"hlen", 2, Read, first_key, translate_hlen},
      {"hgetall", 2, Read, first_key, translate_hgetall},
      {"hkeys", 2, Read, first_key, translate_field_listing<write_field_name, names_only_mode>},
      {"hvals", 2, Read, first_key, translate_field_listing<write_field_value>},
      {"hset", -4, Write, first_key, translate_hset<true>},
      {"hmset", -4, Write, first_key, translate_hset<false>},
      {"hsetnx", 4, Write, first_key, translate_hsetnx},
      {"hdel", -3, Write, first_key, translate_hdel},
      {"hincrby", 4, Write, first_key, translate_hincrby},
  };
}

}  // namespace tandemkv::gateway
