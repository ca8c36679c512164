// As in Redis, these commands do not block inside a script or a MULTI block.

#include "gateway/blocking_commands.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/match.h>

#include "client/client_core.h"
#include "common/keys.h"
#include "gateway/command_table.h"
#include "gateway/database_prefix.h"
#include "gateway/record_layout.h"
#include "gateway/stored_reply.h"
#include "gateway/transaction.h"
#include "gateway/waiting_pops.h"

namespace tandemkv::gateway {

struct PopAttempt {
  WaitingPop* pop = nullptr;
  Words keys;  // Without any, the attempt needs no pop, and gives the reply of a timeout.
  Instant deadline;
  bool has_waited = false;
  Words* inverse_command = nullptr;  // Is set to the command that returns the popped item.
};

namespace {

constexpr auto reply_poll_interval = std::chrono::seconds(1);

// Ends an attempt without using its idempotency key.
struct NoItem {};

// An item that is taken for a client which has left is lost. A pop that need not wait runs even if
// its connection is not being read, since a long pipeline of such pops causes that.
bool may_client_have_left(const ProcedureContext& context, bool has_waited) {
  return context.is_abandoned || (has_waited && context.may_have_unseen_end());
}

RequestFailure make_absence_failure() {
  return {{ErrorCode::Unavailable,
           "the connection is closing, or has too many commands behind this one"}};
}

void require_present_client(const ProcedureContext& context, bool has_waited) {
  if (may_client_have_left(context, has_waited)) {
    throw make_absence_failure();
  }
}

// The commit follows directly. After the deadline, the client may be about to leave.
void require_timely_pop(const ProcedureContext& context) {
  if (const PopAttempt* attempt = context.pop_attempt) {
    require_present_client(context, attempt->has_waited);
    if (context.get_time() >= attempt->deadline) {
      throw NoItem();
    }
  }
}

// Runs words, which pop from words[1]. Returns nothing without an item.
Task<std::optional<RespValue>> pop_from_key(Transaction& transaction, Words words, bool is_move) {
  using ReadResult = WaitingPop::ReadResult;
  const std::string key = words[1];
  const PopAttempt* attempt = transaction.context.pop_attempt;
  if (attempt != nullptr && attempt->pop->has_wrong_type(key)) {
    throw CommandError{std::string(wrong_type_error)};
  }
  const WaitQueue::Ticket ticket = transaction.context.environment.wait_queue.draw_ticket();
  std::optional<RespValue> reply;
  try {
    reply = co_await transaction.run_command(std::move(words));
  } catch (const CommandError& error) {
    if (attempt == nullptr || error.text != wrong_type_error) {
      throw;
    }
  }
  if (!reply && is_move) {
    const RespValue source_type = co_await transaction.run_command("type", key);
    if (source_type.text == "list") {
      throw CommandError{std::string(wrong_type_error)};  // Of the destination.
    }
  }
  const bool has_item = reply && (reply->type == RespValue::Type::Bulk || !reply->elements.empty());
  if (attempt != nullptr) {
    const ReadResult absence = reply ? ReadResult::Empty : ReadResult::WrongType;
    attempt->pop->record_read(key, ticket, has_item ? ReadResult::HasItem : absence);
    if (!has_item && attempt->pop->has_wrong_type(key)) {
      throw CommandError{std::string(wrong_type_error)};
    }
  }
  if (!has_item) {
    co_return std::nullopt;
  }
  require_timely_pop(transaction.context);
  co_return reply;
}

// Returns the keys to try, of the command's key_count.
std::span<const std::string> get_tried_keys(const Transaction& transaction, const Words& arguments,
                                            std::size_t key_count) {
  const PopAttempt* attempt = transaction.context.pop_attempt;
  return attempt != nullptr ? std::span(attempt->keys) : std::span(arguments).subspan(1, key_count);
}

void reply_without_item(const Transaction& transaction, RespWriter& writer) {
  if (const PopAttempt* attempt = transaction.context.pop_attempt;
      attempt != nullptr && !attempt->keys.empty()) {
    throw NoItem();
  }
  writer.write_null_array();
}

Words make_inverse_command(std::string_view name, const std::string& key, const RespValue& item) {
  if (!item.elements.empty()) {
    return {"zadd", key, "nx", item.elements[1].text, item.elements[0].text};
  }
  return {is_keyword(name, "blpop") ? "lpush" : "rpush", key, item.text};
}

// The command without its first letter pops from one key.
Task<> pop_item(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  const PopAttempt* attempt = transaction.context.pop_attempt;
  Words* const inverse_command = attempt != nullptr ? attempt->inverse_command : nullptr;
  if (inverse_command != nullptr) {
    inverse_command->clear();
  }
  for (const std::string& key : get_tried_keys(transaction, arguments, arguments.size() - 2)) {
    Words words{arguments[0].substr(1), key};
    const std::optional<RespValue> item =
        co_await pop_from_key(transaction, std::move(words), /*is_move=*/false);
    if (item) {
      if (inverse_command != nullptr) {
        *inverse_command = make_inverse_command(arguments[0], key, *item);
      }
      const bool has_score = !item->elements.empty();
      writer.write_array_header(has_score ? 3 : 2);
      writer.write_bulk(remove_database_prefix(key));
      writer.write_bulk(has_score ? item->elements[0].text : item->text);
      if (has_score) {
        writer.write_double(parse_double(item->elements[1].text).value_or(0));
      }
      co_return;
    }
  }
  reply_without_item(transaction, writer);
}

Task<> move_item(Transaction& transaction, const Words& arguments, RespWriter& writer) {
  std::optional<RespValue> item;
  if (!get_tried_keys(transaction, arguments, 1).empty()) {
    Words words(arguments.begin(), arguments.end() - 1);
    words[0].erase(0, 1);
    item = co_await pop_from_key(transaction, std::move(words), /*is_move=*/true);
  }
  item ? writer.write_bulk(item->text) : reply_without_item(transaction, writer);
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
  // A pop that waits behind others would not run its LMOVE, which tests these.
  for (const std::string_view end :
       command.arguments.subspan(3, is_move ? command.arguments.size() - 4 : 0)) {
    if (!is_keyword(end, "left") && !is_keyword(end, "right")) {
      command.set_error(syntax_error);
    }
  }
  Procedure& procedure = add_procedure(command);
  procedure.body = is_move ? move_item : pop_item;
  const Arguments keys = command.arguments.subspan(1, is_move ? 1 : command.arguments.size() - 2);
  procedure.keys.assign(keys.begin(), keys.end());
  procedure.is_move = is_move;
  procedure.blocking_timeout = std::chrono::ceil<Duration>(std::chrono::duration<double>(
      *seconds == 0 ? unlimited_seconds : std::min(*seconds, unlimited_seconds)));
  command.plan.has_mutation = true;
}

Task<std::optional<std::string>> try_pop(ProcedureContext& context, const Plan& plan,
                                         const PopAttempt& attempt) {
  context.pop_attempt = &attempt;
  const absl::Cleanup reset_attempt = [&] { context.pop_attempt = nullptr; };
  try {
    std::string reply = co_await run_attempts(
        context, plan, attempt.keys, context.get_time() + context.environment.script_timeout);
    context.affected_keys.clear();  // The later pops of its source need not delay its reply.
    if (plan.procedure->is_move && !attempt.keys.empty()) {
      attempt.pop->record_move(context.affected_keys.emplace_back(plan.procedure->arguments[2]));
    }
    co_return reply;
  } catch (const NoItem&) {
  }
  co_return std::nullopt;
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

// Returns nothing at the pop's timeout.
Task<std::optional<std::string>> wait_for_item(ProcedureContext& context, const Plan& plan,
                                               PopAttempt& attempt) {
  const Instant start_time = context.get_time();
  const Duration timeout = *plan.procedure->blocking_timeout;
  // The reads that the reply of a timeout needs start early enough to be shared, and not delay it.
  const Instant read_time = start_time + timeout / 2;
  const Instant end_time = start_time + timeout;
  attempt.deadline = start_time + std::max(timeout, context.environment.request_timeout / 2);
  Instant poll_time = start_time;
  bool has_looked_up_key = !plan.has_idempotency_key;
  std::optional<std::string> reply;
  while (!reply) {
    const Instant now = context.get_time();
    require_present_client(context, /*has_waited=*/false);
    attempt.keys = attempt.pop->select_keys(/*needs_reads=*/now >= read_time);
    if ((now >= end_time && attempt.pop->has_found_no_item()) ||
        (now >= attempt.deadline && attempt.pop->has_confirmed_block())) {
      break;
    }
    // Null would say that its keys are empty. For later commands it is a timeout like any other, so
    // they may run.
    if (now >= attempt.deadline) {
      throw CommandError{
          format_status({ErrorCode::Overloaded,
                         "the pop could not read its keys before its timeout, since earlier pops "
                         "were being served or a shard was slow"},
                        /*has_mutation=*/true),
          /*is_final=*/false};
    }
    if (!attempt.keys.empty()) {
      has_looked_up_key = true;
      reply = co_await try_pop(context, plan, attempt);
    } else if (!std::exchange(has_looked_up_key, true)) {
      reply = co_await find_stored_reply(context, plan);
    } else if (now >= poll_time) {
      require_no_awaited_memory(context);
      poll_time = now + reply_poll_interval;
      // The write may be that of another send with this idempotency key.
      if (plan.has_idempotency_key && attempt.pop->take_notification()) {
        reply = co_await poll_stored_reply(context, plan);
      }
    } else {
      const Instant next_time = now < read_time ? read_time : end_time;
      co_await context.wait_until(
          std::min(poll_time, now < end_time ? next_time : attempt.deadline));
      attempt.has_waited = true;
    }
  }
  co_return reply;
}

Task<> run_arguments(Transaction& transaction, const Words& arguments, RespWriter& /*writer*/) {
  co_await transaction.run_command(arguments);
}

// Repeats inverse_command until it has run. It gives up only if the gateway stops, the cluster has
// been replaced, or the key now has another type.
Task<> return_item(ProcedureContext& context, Words inverse_command) {
  constexpr Duration retry_interval = std::chrono::milliseconds(100);
  const Words keys{inverse_command[1]};
  Plan plan(Consistency::Strong);
  plan.procedure = std::make_shared<Procedure>(
      Procedure{.body = run_arguments, .arguments = std::move(inverse_command)});
  for (bool is_transient = true; is_transient;) {
    try {
      co_await run_attempts(context, plan, keys,
                            context.get_time() + context.environment.script_timeout);
      co_return;
    } catch (const CommandError& error) {
      is_transient = error.is_transient;
    } catch (const RequestFailure& error) {
      is_transient = error.status.code != ErrorCode::InvalidArgument;
    }
    is_transient &=
        !context.is_shutting_down() && context.environment.client.get_cluster_status().is_ok();
    co_await context.wait_until(context.get_time() + retry_interval);
  }
  throw RequestFailure{{ErrorCode::Indeterminate, "the popped item could not be returned"}};
}

}  // namespace

Task<std::string> run_blocking_pop(ProcedureContext& context, const Plan& plan) {
  const Words& keys = plan.procedure->keys;
  const Reservation reservation = reserve_keys(context.environment.memory_budget, keys);
  std::optional<WaitingPop> pop(std::in_place, context,
                                absl::StartsWithIgnoreCase(plan.procedure->arguments[0], "bz")
                                    ? WaitQueue::ResourceKind::SortedSet
                                    : WaitQueue::ResourceKind::List,
                                keys);
  // Only the reply has the item, unless an idempotency key or the destination of a move keeps it.
  const bool can_lose_item = !plan.has_idempotency_key && !plan.procedure->is_move;
  context.awaits_resolutions = can_lose_item;
  // No attempt follows a resolution, and the later pops of the other keys must not wait for it.
  const auto await_resolution = context.await_resolution;
  context.await_resolution = [&] {
    pop.reset();
    return await_resolution();
  };
  const absl::Cleanup restore_callback = [&] { context.await_resolution = await_resolution; };
  Words inverse_command;
  PopAttempt attempt{.pop = &*pop, .inverse_command = can_lose_item ? &inverse_command : nullptr};
  std::optional<std::string> reply = co_await wait_for_item(context, plan, attempt);
  if (reply && !inverse_command.empty() && may_client_have_left(context, attempt.has_waited)) {
    pop.reset();
    co_await return_item(context, std::move(inverse_command));
    throw make_absence_failure();
  }
  if (!reply) {
    pop.reset();  // An idempotency key stores this reply, which the later pops need not wait for.
    attempt = {};
    reply = co_await try_pop(context, plan, attempt);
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
