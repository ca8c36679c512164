#include <absl/strings/str_split.h>

#include <algorithm>
#include <limits>

#include "common/keys.h"
#include "gateway/collections.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

// Expiry conditions compare a record without a deadline as if it had this one.
constexpr std::int64_t no_deadline = std::numeric_limits<std::int64_t>::max();

// Counts the first of every operation_count results if its is_skipped equals counts_skipped.
template <std::size_t operation_count, bool counts_skipped>
void write_key_count(Results results, RespWriter& writer) {
  std::int64_t key_count = 0;
  for (std::size_t index = 0; index < results.size(); index += operation_count) {
    key_count += results[index].is_skipped == counts_skipped ? 1 : 0;
  }
  writer.write_integer(key_count);
}

// Deletes a record that has a field, or else a deadline, which a native client can leave. Any other
// deletion would count as a write for WATCH and for subscribers.
void translate_del(Command& command) {
  for (const std::string_view key : command.arguments.subspan(1)) {
    command.add_operation({.kind = RequireNoPrefix, .key = key, .skip_count = 1});
    command.add_conditional(make_deadline_condition(key), [&] {
      command.add_operation({DeleteRecord, key});
    });
  }
  command.plan.format_reply = write_key_count<3, /*counts_skipped=*/true>;
}

void translate_exists(Command& command) {
  for (const std::string_view key : command.arguments.subspan(1)) {
    add_existence_read(command, key);
  }
  command.plan.format_reply = write_key_count<2, /*counts_skipped=*/false>;
}

void translate_type(Command& command) {
  const std::string_view key = command.arguments[1];
  command.add_conditional({RequirePrefix, key}, [&] {
    command.add_conditional({RequireExists, key, content_field}, [&] {
      command.add_operation({Get, key, marker_field});
    });
  });
  command.plan.format_reply = [](Results results, RespWriter& writer) {
    if (!results[1].is_skipped) {
      const std::string marker = results[2].value.value_or("string");
      writer.write_status(marker.ends_with("_first") ? "list" : marker);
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
  add_stale_deadline_removal(command, command.arguments[1]);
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

// How RENAME copies a type.
struct CopyMethod {
  std::string_view type;
  const char* size_command;  // Null for a string.
  const char* read_command;  // Words, of which the key becomes the second.
  const char* write_command;
  std::int64_t field_count;  // Of the record, or 0 if any.
};

constexpr std::array copy_methods{CopyMethod{"string", nullptr, "mget", "set", 1},
                                  CopyMethod{"hash", "hlen", "hgetall", "hmset", 0},
                                  CopyMethod{"list", "llen", "lrange 0 -1", "rpush", 2},
                                  CopyMethod{"set", "scard", "smembers", "sadd", 2},
                                  CopyMethod{"zset", "zcard", "zrange 0 -1 withscores", "zadd", 2}};

// Returns the command that creates target with the contents of source.
Task<Words> make_copy_command(Transaction& transaction, const std::string& source,
                              const std::string& type, const std::string& target) {
  constexpr const char* native_error =
      "ERR RENAME cannot copy the lists, sets or other fields that a native client has added";
  const auto* method = std::ranges::find(copy_methods, type, &CopyMethod::type);
  const std::function<void(Command&)> count_fields = [&](Command& command) {
    command.reply_with_integer(command.add_operation({CountPrefix, source}));
  };
  const RespValue field_count = co_await transaction.run_handler({}, count_fields);
  if (method == copy_methods.end() ||
      (method->field_count != 0 && method->field_count != field_count.get_integer())) {
    throw CommandError{native_error};
  }
  if (method->size_command != nullptr) {
    const RespValue size = co_await transaction.run_command(method->size_command, source);
    if (size.get_integer() > max_copied_item_count) {
      throw CommandError{fmt::format("ERR RENAME would copy {} items; it copies at most {}",
                                     size.text, max_copied_item_count)};
    }
  }
  Words read = absl::StrSplit(method->read_command, ' ');
  read.insert(read.begin() + 1, source);
  RespValue contents = co_await transaction.run_command(std::move(read));
  if (type == "zset") {
    std::ranges::reverse(contents.elements);  // Each score then precedes its member.
  }
  Words write{method->write_command, target};
  for (RespValue& item : contents.elements) {
    if (item.type != RespValue::Type::Bulk) {
      throw CommandError{native_error};
    }
    write.push_back(std::move(item.text));
  }
  co_return write;
}

// The keys may be on different shards, so the contents are copied.
template <bool requires_new_key>
Task<> rename_key(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const std::string& source = arguments[1];
  const std::string& target = arguments[2];
  const RespValue type = co_await transaction.run_command("type", source);
  if (type.text == "none") {
    throw CommandError{"ERR no such key"};
  }
  bool is_moved = source != target;
  if (requires_new_key) {
    const RespValue count = co_await transaction.run_command("exists", target);
    is_moved = count.get_integer() == 0;
  }
  if (is_moved) {
    const RespValue deadline = co_await transaction.run_command("pexpiretime", source);
    co_await transaction.run_command("del", target);
    // The copy has no reservation until it is a write, so no wait may lie between these two.
    Words write = co_await make_copy_command(transaction, source, type.text, target);
    co_await transaction.run_command(std::move(write));
    co_await transaction.run_command("del", source);
    if (deadline.get_integer() > 0) {
      co_await copy_deadline(transaction, target, deadline.get_integer());
    }
  }
  requires_new_key ? writer.write_integer(is_moved ? 1 : 0) : writer.write_status("OK");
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
      {"rename", 3, Write, two_keys, translate_write_procedure<rename_key<false>, 2>},
      {"renamenx", 3, Write, two_keys, translate_write_procedure<rename_key<true>, 2>},
  };
}

}  // namespace tandemkv::gateway
