#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <limits>

#include "gateway/command_table.h"
#include "gateway/record_layout.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

// The options of SET and GETEX.
struct SetOptions {
  std::optional<OperationKind> condition;
  bool returns_old_value = false;
  bool keeps_deadline = false;
  bool removes_deadline = false;
  std::optional<Deadline> deadline;
};

std::optional<TimeFormat> find_time_format(std::string_view option) {
  constexpr std::array formats{
      std::pair{"ex", relative_seconds}, std::pair{"px", relative_milliseconds},
      std::pair{"exat", absolute_seconds}, std::pair{"pxat", absolute_milliseconds}};
  for (const auto& [name, format] : formats) {
    if (is_keyword(option, name)) {
      return format;
    }
  }
  return std::nullopt;
}

SetOptions parse_set_options(Command& command, Arguments words, bool is_set) {
  SetOptions options;
  std::optional<TimeFormat> time_format;
  std::string_view time_text;
  std::string deadline_option;  // It may be repeated, and the last time counts.
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::string_view word = words[index];
    const bool permits_deadline = deadline_option.empty() || is_keyword(word, deadline_option);
    if (is_set && is_keyword(word, "nx") && options.condition != RequirePrefix) {
      options.condition = RequireNoPrefix;
    } else if (is_set && is_keyword(word, "xx") && options.condition != RequireNoPrefix) {
      options.condition = RequirePrefix;
    } else if (is_set && is_keyword(word, "get")) {
      options.returns_old_value = true;
    } else if (permits_deadline && is_keyword(word, is_set ? "keepttl" : "persist")) {
      deadline_option = absl::AsciiStrToLower(std::string(word));
      (is_set ? options.keeps_deadline : options.removes_deadline) = true;
    } else if (permits_deadline && index + 1 < words.size() && find_time_format(word)) {
      deadline_option = absl::AsciiStrToLower(std::string(word));
      time_format = find_time_format(word);
      time_text = words[++index];
    } else {
      command.set_error(syntax_error);
    }
  }
  if (time_format) {
    options.deadline = parse_deadline(command, time_text, *time_format, true);
  }
  return options;
}

std::size_t add_string_read(Command& command, OperationKind kind = Get) {
  require_string(command, command.arguments[1]);
  return command.add_operation({kind, command.arguments[1], content_field});
}

// Replaces a record of any type, but with KEEPTTL only a string.
void add_string_write(Command& command, std::string_view key, std::string_view value,
                      const SetOptions& options = {}) {
  if (options.keeps_deadline) {
    require_string(command, key);
  } else {
    command.add_operation({DeleteRecord, key});
  }
  command.add_operation({Set, key, content_field, value});
  if (options.deadline) {
    add_deadline(command, key, *options.deadline);
  }
}

void translate_set(Command& command) {
  const std::string_view key = command.arguments[1];
  const SetOptions options = parse_set_options(command, command.arguments.subspan(3), true);
  const auto add_write = [&] { add_string_write(command, key, command.arguments[2], options); };
  if (options.returns_old_value) {
    command.reply_with_value(add_string_read(command));
  } else {
    command.plan.format_reply = [is_conditional = options.condition.has_value()](
                                    Results results, RespWriter& writer) {
      if (is_conditional && results[0].is_skipped) {
        writer.write_null();
      } else {
        writer.write_status("OK");
      }
    };
  }
  if (options.condition) {
    command.add_conditional({*options.condition, key}, add_write);
  } else {
    add_write();
  }
}

void translate_setnx(Command& command) {
  const std::string_view key = command.arguments[1];
  command.reply_with_condition(command.add_conditional(
      {RequireNoPrefix, key}, [&] { add_string_write(command, key, command.arguments[2]); }));
}

template <const TimeFormat& format>
void translate_setex(Command& command) {
  add_string_write(command, command.arguments[1], command.arguments[3],
                   {.deadline = parse_deadline(command, command.arguments[2], format, true)});
  command.reply_ok();
}

void translate_get(Command& command) { command.reply_with_value(add_string_read(command)); }

void translate_getset(Command& command) {
  translate_get(command);
  add_string_write(command, command.arguments[1], command.arguments[2]);
}

void translate_getdel(Command& command) {
  translate_get(command);
  command.add_conditional({RequireExists, command.arguments[1], content_field}, [&] {
    command.add_operation({DeleteRecord, command.arguments[1]});
  });
}

void translate_getex(Command& command) {
  const SetOptions options = parse_set_options(command, command.arguments.subspan(2), false);
  translate_get(command);
  if (options.deadline) {
    add_deadline(command, command.arguments[1], *options.deadline);
  } else if (options.removes_deadline) {
    command.add_conditional(make_deadline_condition(command.arguments[1]),
                            [&] { add_deadline_removal(command, command.arguments[1]); });
  }
}

void translate_strlen(Command& command) {
  command.reply_with_integer(add_string_read(command, GetSize));
}

void translate_mget(Command& command) {
  for (const std::string_view key : command.arguments.subspan(1)) {
    command.add_conditional({RequireAbsent, key, marker_field}, [&] {
      command.add_operation({Get, key, content_field});
    });
  }
  command.plan.format_reply = [](Results results, RespWriter& writer) {
    writer.write_array_header(results.size() / 2);
    for (std::size_t index = 1; index < results.size(); index += 2) {
      write_value(results[index], writer);
    }
  };
}

template <bool requires_new_keys>
void translate_mset(Command& command) {
  const Arguments arguments = command.arguments;
  // The reply 0 is a failed request, which would abort the block.
  if (requires_new_keys && command.state.transaction) {
    command.set_error(standalone_error);
  }
  if (arguments.size() % 2 == 0) {
    command.set_arity_error();
    return;
  }
  for (std::size_t index = 1; requires_new_keys && index < arguments.size(); index += 2) {
    command.add_guard({RequireNoPrefix, arguments[index]}, {});
  }
  for (std::size_t index = 1; index < arguments.size(); index += 2) {
    add_string_write(command, arguments[index], arguments[index + 1]);
  }
  if (requires_new_keys) {
    command.get_writer().write_integer(1);
  } else {
    command.reply_ok();
  }
}

template <int sign>
void translate_increment(Command& command) {
  const std::string_view key = command.arguments[1];
  const std::int64_t amount =
      command.arguments.size() > 2 ? command.parse_integer_argument(command.arguments[2]) : 1;
  if (sign < 0 && amount == std::numeric_limits<std::int64_t>::min()) {
    command.set_error("ERR decrement would overflow");
    return;
  }
  require_string(command, key);
  command.reply_with_integer(
      add_increment(command, key, content_field, sign * amount, integer_error));
}

}  // namespace

bool are_set_options(const Command& command, Arguments words) {
  Command trial(command.arguments, Consistency::Strong, command.state, command.environment);
  parse_set_options(trial, words, /*is_set=*/true);
  return trial.get_error() != syntax_error;
}

CommandDefinitions get_string_commands() {
  using enum CommandKind;
  constexpr KeyRange key_value_pairs{1, -1, 2};
  return {
      {"get", 2, Read, first_key, translate_get},
      {"mget", -2, Read, all_keys, translate_mget},
      {"strlen", 2, Read, first_key, translate_strlen},
      {"set", -3, Write, first_key, translate_set},
      {"setnx", 3, Write, first_key, translate_setnx},
      {"setex", 4, Write, first_key, translate_setex<relative_seconds>},
      {"psetex", 4, Write, first_key, translate_setex<relative_milliseconds>},
      {"getset", 3, Write, first_key, translate_getset},
      {"getdel", 2, Write, first_key, translate_getdel},
      {"getex", -2, Write, first_key, translate_getex},
      {"mset", -3, Write, key_value_pairs, translate_mset<false>},
      {"msetnx", -3, Write, key_value_pairs, translate_mset<true>},
      {"incr", 2, Write, first_key, translate_increment<1>},
      {"incrby", 3, Write, first_key, translate_increment<1>},
      {"decr", 2, Write, first_key, translate_increment<-1>},
      {"decrby", 3, Write, first_key, translate_increment<-1>},
  };
}

}  // namespace tandemkv::gateway
