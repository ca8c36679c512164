#include <algorithm>
#include <limits>

#include "common/keys.h"
#include "gateway/command_table.h"
#include "gateway/record_layout.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

// Expiry conditions compare a record without a deadline as if it had this one.
constexpr std::int64_t no_deadline = std::numeric_limits<std::int64_t>::max();

// results holds a condition and one operation for each key.
void write_key_count(Results results, RespWriter& writer) {
  writer.write_integer(
      std::count_if(results.begin(), results.end(),
                    [](const OperationResult& result) { return !result.is_skipped; }) /
      2);
}

void translate_del(Command& command) {
  for (const std::string_view key : command.arguments.subspan(1)) {
    command.add_conditional({RequirePrefix, key}, [&] {
      command.add_operation({DeleteRecord, key});
    });
  }
  command.plan.format_reply = write_key_count;
}

void translate_exists(Command& command) {
  for (const std::string_view key : command.arguments.subspan(1)) {
    add_existence_read(command, key);
  }
  command.plan.format_reply = write_key_count;
}

void translate_type(Command& command) {
  const std::string_view key = command.arguments[1];
  command.add_conditional({RequirePrefix, key}, [&] {
    command.add_operation({GetSize, key, content_field});
    command.add_operation({GetSize, key, order_field});
  });
  command.plan.format_reply = [](Results results, RespWriter& writer) {
    if (results[1].value) {
      writer.write_status(results[2].value ? "list" : "string");
    } else {
      writer.write_status(results[0].is_skipped ? "none" : "hash");
    }
  };
}

// Calls add_body under the condition that key exists with a deadline in the inclusive range, and
// replies whether that held. Unless is_absolute, the range is of times to live.
void add_deadline_change(Command& command, bool is_absolute, std::int64_t min_deadline_ms,
                         std::int64_t max_deadline_ms, const auto& add_body) {
  const OperationKind at_least = is_absolute ? RequireExpiryAtLeast : RequireTimeToLiveAtLeast;
  const OperationKind at_most = is_absolute ? RequireExpiryAtMost : RequireTimeToLiveAtMost;
  const std::string_view key = command.arguments[1];
  command.add_conditional({RequirePrefix, key}, [&] {
    command.add_conditional({at_least, key, {}, {}, min_deadline_ms}, [&] {
      command.reply_with_condition(
          command.add_conditional({at_most, key, {}, {}, max_deadline_ms}, add_body));
    });
  });
}

template <const TimeFormat& format>
void translate_expire(Command& command) {
  const Arguments options = command.arguments.subspan(3);
  const auto has_option = [&](std::string_view keyword) {
    return std::any_of(options.begin(), options.end(),
                       [&](std::string_view option) { return is_keyword(option, keyword); });
  };
  for (const std::string_view option : options) {
    if (!is_keyword(option, "nx") && !is_keyword(option, "xx") && !is_keyword(option, "gt") &&
        !is_keyword(option, "lt")) {
      command.set_error(fmt::format("ERR Unsupported option {}", quote_bytes(option)));
    }
  }
  if (has_option("nx") && (has_option("xx") || has_option("gt") || has_option("lt"))) {
    command.set_error("ERR NX and XX, GT or LT options at the same time are not compatible");
  }
  if (has_option("gt") && has_option("lt")) {
    command.set_error("ERR GT and LT options at the same time are not compatible");
  }
  const Deadline deadline = parse_deadline(command, command.arguments[2], format, false);
  std::int64_t min_deadline_ms = has_option("nx") ? no_deadline : 0;
  std::int64_t max_deadline_ms = has_option("xx") ? no_deadline - 1 : no_deadline;
  if (has_option("gt")) {
    max_deadline_ms = deadline.time_ms - 1;
  } else if (has_option("lt")) {
    min_deadline_ms = deadline.time_ms + 1;
  }
  add_deadline_change(command, deadline.is_absolute, min_deadline_ms, max_deadline_ms,
                      [&] { add_deadline(command, command.arguments[1], deadline); });
}

void translate_persist(Command& command) {
  add_deadline_change(command, /*is_absolute=*/true, 0, no_deadline - 1,
                      [&] { add_deadline_removal(command, command.arguments[1]); });
}

template <const TimeFormat& format>
void translate_ttl(Command& command) {
  add_existence_read(command, command.arguments[1], format.is_absolute ? GetExpiry : GetTimeToLive);
  command.plan.format_reply = [](Results results, RespWriter& writer) {
    const std::optional<std::int64_t> time_ms = results[1].get_integer();
    if (!time_ms) {
      writer.write_integer(results[0].is_skipped ? -2 : -1);
      return;
    }
    const bool rounds_up = 2 * (*time_ms % format.unit_ms) >= format.unit_ms;
    writer.write_integer(*time_ms / format.unit_ms + (rounds_up ? 1 : 0));
  };
}

}  // namespace

CommandDefinitions get_key_commands() {
  using enum CommandKind;
  return {
      {"exists", -2, Read, all_keys, translate_exists},
      {"type", 2, Read, first_key, translate_type},
      {"ttl", 2, Read, first_key, translate_ttl<relative_seconds>},
      {"pttl", 2, Read, first_key, translate_ttl<relative_milliseconds>},
      {"expiretime", 2, Read, first_key, translate_ttl<absolute_seconds>},
      {"pexpiretime", 2, Read, first_key, translate_ttl<absolute_milliseconds>},
      {"del", -2, Write, all_keys, translate_del},
      {"unlink", -2, Write, all_keys, translate_del},
      {"expire", -3, Write, first_key, translate_expire<relative_seconds>},
      {"pexpire", -3, Write, first_key, translate_expire<relative_milliseconds>},
      {"expireat", -3, Write, first_key, translate_expire<absolute_seconds>},
      {"pexpireat", -3, Write, first_key, translate_expire<absolute_milliseconds>},
      {"persist", 2, Write, first_key, translate_persist},
  };
}

}  // namespace tandemkv::gateway
