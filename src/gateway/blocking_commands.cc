// As in Redis, these commands do not block inside a script or a MULTI block.

#include "gateway/blocking_commands.h"

#include <absl/strings/match.h>

#include <list>

#include "gateway/channel_hub.h"
#include "gateway/command_table.h"
#include "gateway/database_prefix.h"
#include "gateway/record_layout.h"
#include "gateway/stored_reply.h"
#include "gateway/transaction.h"
#include "wire/codec.h"

namespace tandemkv::gateway {
namespace {

constexpr auto reply_poll_interval = std::chrono::seconds(1);

// Ends an attempt without using its idempotency key.
struct NoItem {};

void reply_without_item(const Transaction& transaction, RespWriter& writer) {
  if (transaction.context.may_block) {
    throw NoItem();
  }
  writer.write_null_array();
}

// Returns nothing for a wrong type once the command has blocked, since it then continues to wait.
Task<std::optional<RespValue>> run_pop(Transaction& transaction, Words words) {
  try {
    co_return co_await transaction.run_command(std::move(words));
  } catch (const CommandError& error) {
    if (!transaction.context.has_blocked || error.text != wrong_type_error) {
      throw;
    }
  }
  co_return std::nullopt;
}

// The command without its first letter pops from one key.
Task<> pop_item(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  for (const std::string& key : std::span(arguments).subspan(1, arguments.size() - 2)) {
    Words words{arguments[0].substr(1), key};
    const std::optional<RespValue> reply = co_await run_pop(transaction, std::move(words));
    if (!reply) {
      continue;
    }
    const RespValue& item = *reply;
    const bool has_score = !item.elements.empty();
    if (has_score || item.type == RespValue::Type::Bulk) {
      writer.write_array_header(has_score ? 3 : 2);
      writer.write_bulk(remove_database_prefix(key));
      writer.write_bulk(has_score ? item.elements[0].text : item.text);
      if (has_score) {
        writer.write_double(parse_double(item.elements[1].text).value_or(0));
      }
      co_return;
    }
  }
  reply_without_item(transaction, writer);
}

Task<> move_item(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  Words words(arguments.begin(), arguments.end() - 1);
  words[0].erase(0, 1);
  const std::optional<RespValue> item = co_await run_pop(transaction, std::move(words));
  if (!item) {
    const RespValue source_type = co_await transaction.run_command("type", arguments[1]);
    if (source_type.text == "list") {
      throw CommandError{std::string(wrong_type_error)};  // Of the destination.
    }
  }
  item && !item->is_null() ? writer.write_bulk(item->text)
                           : reply_without_item(transaction, writer);
}

template <bool is_move>
void translate_blocking_pop(Command& command) {
  constexpr double unlimited_seconds = 1e9;
  const std::optional<double> seconds = parse_double(command.arguments.back());
  if (!seconds || *seconds < 0) {
    command.set_error(seconds ? "ERR timeout is negative"
                              : "ERR timeout is not a float or out of range");
    return;
  }
  Procedure& procedure = add_procedure(command);
  procedure.body = is_move ? move_item : pop_item;
  const Arguments keys = command.arguments.subspan(1, is_move ? 1 : command.arguments.size() - 2);
  procedure.keys.assign(keys.begin(), keys.end());
  procedure.blocking_timeout = std::chrono::ceil<Duration>(std::chrono::duration<double>(
      *seconds == 0 ? unlimited_seconds : std::min(*seconds, unlimited_seconds)));
  command.plan.has_mutation = true;
}

Task<std::optional<std::string>> try_pop(ProcedureContext& context, const Plan& plan) {
  try {
    co_return co_await run_transaction(context, plan);
  } catch (const NoItem&) {
  }
  co_return std::nullopt;
}

// An item that is taken for a client which has left is lost.
void require_present_client(const ProcedureContext& context) {
  if (context.is_abandoned || context.may_have_unseen_end()) {
    throw RequestFailure{{ErrorCode::Unavailable,
                          "the connection is closing, or has too many commands behind this one"}};
  }
}

// The push that would end this pop may be among the input that waits for memory.
void require_no_awaited_memory(const ProcedureContext& context) {
  if (context.holds_awaited_memory()) {
    throw RequestFailure{
        {ErrorCode::Overloaded, "the gateway needs the memory of the commands behind this one"}};
  }
}

// Returns the reply of another send with the idempotency key of plan, if there is one.
Task<std::optional<std::string>> poll_stored_reply(ProcedureContext& context, const Plan& plan) {
  try {
    co_return co_await find_stored_reply(context, plan);
  } catch (const RequestFailure&) {  // The next poll repeats the read.
  }
  co_return std::nullopt;
}

// The command, its queues and its subscriptions have about 8 copies of each key.
Reservation reserve_keys(MemoryBudget& budget, const Words& keys) {
  constexpr std::size_t subscription_bytes = 512;
  constexpr std::size_t max_unchecked_bytes = 4 * kibibyte;  // Bounded by the connections' number.
  std::size_t byte_count = 0;
  for (const std::string& key : keys) {
    byte_count += subscription_bytes + 8 * key.size();
  }
  if (byte_count > max_unchecked_bytes && budget.is_full(MemoryPool::Connections)) {
    throw CommandError{"OOM the gateway's memory for connections and subscriptions is full",
                       /*is_final=*/false, /*is_transient=*/true};
  }
  return budget.reserve_bytes(MemoryPool::Connections, byte_count);
}

// Of the connections that wait for the same keys and type, only the first subscribes to them.
Task<std::optional<std::string>> wait_for_item(ProcedureContext& context, const Plan& plan,
                                               Instant deadline) {
  const Words& keys = plan.procedure->keys;
  const Reservation reservation = reserve_keys(context.environment.memory_budget, keys);
  const bool is_sorted_set = absl::StartsWithIgnoreCase(plan.procedure->arguments[0], "bz");
  const KeyQueues::Entry entry(context, Words(1, std::string(gateway_record_prefix) +
                                                     encode_to_string(is_sorted_set, keys)));
  bool has_changed = false;
  Instant poll_time = context.get_time() + reply_poll_interval;
  Status failure;
  std::list<KeySubscription> subscriptions;
  std::optional<std::string> reply;
  while (!reply && !context.is_abandoned && context.get_time() < deadline) {
    while (entry.has_turn() && subscriptions.size() < keys.size()) {
      subscriptions.emplace_back(context.environment.client, keys[subscriptions.size()],
                                 [&](const Notification& notification) {
                                   has_changed = true;
                                   failure = failure.is_ok() ? notification.status : failure;
                                   context.wake_up();
                                 });
    }
    if (!failure.is_ok()) {
      throw RequestFailure{failure};
    }
    if (std::exchange(has_changed, false)) {
      require_present_client(context);
      reply = co_await try_pop(context, plan);
    } else {
      co_await context.wait_until(std::min(deadline, poll_time));
      if (context.get_time() < poll_time) {
        continue;
      }
      require_no_awaited_memory(context);
      // Another send can take an item or time out without a notification to this one.
      if (plan.has_idempotency_key) {
        reply = co_await poll_stored_reply(context, plan);
      }
      poll_time = context.get_time() + reply_poll_interval;
    }
  }
  co_return reply;
}

}  // namespace

Task<std::string> run_blocking_pop(ProcedureContext& context, const Plan& plan) {
  const Instant deadline = context.get_time() + *plan.procedure->blocking_timeout;
  context.may_block = true;
  std::optional<std::string> reply = co_await try_pop(context, plan);
  if (!reply) {
    context.has_blocked = true;
    require_no_awaited_memory(context);
    reply = co_await wait_for_item(context, plan, deadline);
  }
  if (!reply) {
    require_present_client(context);
    context.may_block = false;
    reply = co_await try_pop(context, plan);
  }
  co_return std::move(*reply);
}

CommandDefinitions get_blocking_commands() {
  using enum CommandKind;
  constexpr KeyRange keys{1, -2, 1};
  return {
      {"blpop", -3, Write, keys, translate_blocking_pop<false>},
      {"brpop", -3, Write, keys, translate_blocking_pop<false>},
      {"bzpopmin", -3, Write, keys, translate_blocking_pop<false>},
      {"bzpopmax", -3, Write, keys, translate_blocking_pop<false>},
      {"blmove", 6, Write, two_keys, translate_blocking_pop<true>},
      {"brpoplpush", 4, Write, two_keys, translate_blocking_pop<true>},
  };
}

}  // namespace tandemkv::gateway
