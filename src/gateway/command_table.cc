#include "gateway/command_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/keys.h"
#include "gateway/procedure.h"

namespace tandemkv::gateway {
namespace {

std::string format_unknown_command(std::string_view name) {
  const std::string_view advice =
      is_keyword(name, "cluster")
          ? "connect as to a standalone server; the gateway routes to shards"
          : "COMMAND LIST names the supported commands";
  return fmt::format("ERR unknown command {}; {}", quote_bytes(name), advice);
}

// Moves the plan of command into the open transaction, and replaces it with the reply QUEUED.
void queue_command(Command& command) {
  OpenTransaction& transaction = *command.state.transaction;
  transaction.operation_count += std::max<std::size_t>(command.plan.operation_count, 1);
  transaction.byte_count += command.plan.byte_count;
  MemoryBudget& budget = command.environment.memory_budget;
  const std::size_t overhead_bytes = transaction.plans.size() * sizeof(Plan);
  command.set_error(check_transaction_size(budget, transaction.operation_count,
                                           transaction.byte_count, overhead_bytes));
  if (!command.get_error().empty()) {
    return;
  }
  transaction.reservation =
      budget.reserve_bytes(MemoryPool::Transactions, transaction.byte_count + overhead_bytes);
  command.plan.protocol = command.state.protocol;
  transaction.plans.push_back(std::exchange(command.plan, Plan(Consistency::Strong)));
  command.get_writer().write_status("QUEUED");
}

bool has_valid_arity(const Command& command, const CommandDefinition& definition) {
  const auto count = static_cast<int>(command.arguments.size());
  return definition.arity >= 0 ? count == definition.arity : count >= -definition.arity;
}

Plan make_failure_plan(const Command& command, std::string_view error) {
  if (!command.has_transient_error) {
    return make_error_plan(error);
  }
  Plan plan(Consistency::Strong);
  plan.action = Plan::Action::SubmitRequest;
  plan.refusal = error;
  return plan;
}

void add_legacy_plan(Command& command, Arguments arguments, const CommandDefinition& definition) {
  Command legacy(arguments, command.plan.request.get_consistency(), command.state,
                 command.environment);
  legacy.is_legacy = true;
  run_definition(legacy, definition);
  legacy.finish_plan();
  if (legacy.get_error().empty()) {
    legacy.plan.protocol = command.state.protocol;
    command.plan.set_legacy_plan(std::move(legacy.plan));
  }
}

// As in Redis, an EXEC that is refused discards its block.
Plan refuse_exec(Command& command, std::string_view reason) {
  if (command.state.transaction) {
    command.state.transaction->has_error = true;
    find_command("exec")->translate(command);
  }
  return make_failure_plan(command,
                           fmt::format("EXECABORT Transaction discarded because of: {}", reason));
}

}  // namespace

std::span<const CommandDefinition> get_command_table() {
  static const CommandDefinitions table = [] {
    CommandDefinitions definitions;
    for (const CommandDefinitions& family :
         {get_string_commands(), get_hash_commands(), get_float_commands(), get_list_commands(),
          get_set_commands(), get_sorted_set_commands(), get_blocking_commands(),
          get_key_commands(), get_apply_commands(), get_script_commands(), get_channel_commands(),
          get_scan_commands(), get_transaction_commands(), get_session_commands(),
          get_server_commands()}) {
      definitions.insert(definitions.end(), family.begin(), family.end());
    }
    return definitions;
  }();
  return table;
}

const CommandDefinition* find_command(std::string_view name) {
  static const auto definitions = [] {
    absl::flat_hash_map<std::string_view, const CommandDefinition*> by_name;
    for (const CommandDefinition& definition : get_command_table()) {
      by_name[definition.name] = &definition;
    }
    return by_name;
  }();
  constexpr std::size_t max_name_bytes = 32;
  const std::string lower_name =
      absl::AsciiStrToLower({name.data(), std::min(name.size(), max_name_bytes)});
  const auto entry = definitions.find(lower_name);
  return entry == definitions.end() ? nullptr : entry->second;
}

std::optional<Consistency> parse_consistency(std::string_view text) {
  if (is_keyword(text, "causal")) {
    return Consistency::Causal;
  }
  return is_keyword(text, "strong") ? std::optional(Consistency::Strong) : std::nullopt;
}

void run_definition(Command& command, const CommandDefinition& definition) {
  if (!has_valid_arity(command, definition)) {
    command.set_arity_error();
  } else if (command.state.is_resp2_subscriber() && !definition.name.ends_with("subscribe") &&
             definition.name != "ping" && definition.name != "quit") {
    command.set_error(
        fmt::format("ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT "
                    "/ RESET are allowed in this context",
                    definition.name));
  } else if (command.state.transaction && definition.kind == CommandKind::Standalone) {
    command.set_error(standalone_error);
  } else {
    command.map_key_arguments(definition.keys);
    definition.translate(command);
  }
}

Plan translate_command(Arguments arguments, ConnectionState& state,
                       const Environment& environment) {
  Consistency consistency =
      state.transaction ? state.transaction->default_consistency : state.default_consistency;
  const std::optional<Consistency> prefix =
      arguments.size() > 1 ? parse_consistency(arguments[0]) : std::nullopt;
  if (prefix) {
    consistency = *prefix;
    arguments = arguments.subspan(1);
  }
  Command command(arguments, consistency, state, environment);
  command.follows_session_require = std::exchange(state.is_session_required, false);
  if (is_keyword(arguments[0], "exec") && (prefix || arguments.size() > 1)) {
    return refuse_exec(command, prefix ? "the consistency prefix belongs before MULTI, not EXEC"
                                       : "wrong number of arguments for 'exec' command");
  }
  const CommandDefinition* definition = find_command(arguments[0]);
  if (definition == nullptr) {
    command.set_error(format_unknown_command(arguments[0]));
  } else {
    run_definition(command, *definition);
    command.finish_plan();
    if (command.has_legacy_form && (state.transaction || command.plan.has_idempotency_key)) {
      add_legacy_plan(command, arguments, *definition);
    }
  }
  const bool is_queued = state.transaction && (definition == nullptr ||
                                               definition->kind != CommandKind::TransactionControl);
  if (state.is_read_only && command.plan.has_mutation) {
    command.set_error(reader_error);
  }
  if (is_queued && command.get_error().empty()) {
    queue_command(command);
  }
  if (command.plan.is_plain_write() && !environment.accepts_plain_writes) {
    command.set_error(missing_key_error);
  }
  if (!command.get_error().empty()) {
    // As in Redis, only a well-formed MULTI or WATCH fails without aborting the block.
    if (state.transaction && (is_queued || !has_valid_arity(command, *definition))) {
      state.transaction->has_error = true;
      state.transaction->has_transient_error |= command.get_error() == transaction_memory_error;
    }
    return make_failure_plan(command, command.get_error());
  }
  command.plan.protocol = state.protocol;
  // Whether a script writes is known only when it runs, and Transaction then applies these rules.
  command.plan.has_mutation |= command.plan.procedure && command.plan.procedure->body &&
                               definition->kind != CommandKind::Read &&
                               !definition->name.ends_with("_ro");
  return std::move(command.plan);
}

Plan translate_nested_command(Arguments arguments, ConnectionState& state,
                              const Environment& environment, bool is_read_only) {
  using enum CommandKind;
  const CommandDefinition* definition = find_command(arguments[0]);
  if (definition == nullptr) {
    return make_error_plan(format_unknown_command(arguments[0]));
  }
  if (definition->kind != Read && definition->kind != Write && definition->kind != Local) {
    return make_error_plan("ERR This Redis command is not allowed from script");
  }
  Command command(arguments, Consistency::Strong, state, environment);
  command.is_nested = true;
  run_definition(command, *definition);
  command.finish_plan();
  if (command.plan.has_mutation && (state.is_read_only || is_read_only)) {
    command.set_error(is_read_only ? "ERR Write commands are not allowed from read-only scripts."
                                   : reader_error);
  } else if (command.plan.has_idempotency_key ||
             command.plan.action == Plan::Action::FlushSession) {
    command.set_error("ERR This Redis command is not allowed from script");
  }
  command.plan.protocol = state.protocol;
  return command.get_error().empty() ? std::move(command.plan)
                                     : make_error_plan(command.get_error());
}

Plan make_error_plan(std::string_view error) {
  Plan plan(Consistency::Strong);
  RespWriter(plan.encoded_reply, plan.protocol).write_error(error);
  return plan;
}

}  // namespace tandemkv::gateway
