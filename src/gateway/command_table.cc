#include "gateway/command_table.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/keys.h"

namespace tandemkv::gateway {
namespace {

struct Alternative {
  std::string_view name;
  std::string_view advice;
};

constexpr std::string_view use_apply = "use APPLY for a conditional write";
constexpr std::array alternatives{
    Alternative{"watch", use_apply},
    Alternative{"eval", use_apply},
    Alternative{"evalsha", use_apply},
    Alternative{"cluster", "connect as to a standalone server; the gateway routes to shards"},
    Alternative{"keys", "use the command `tandemkv scan`"},
    Alternative{"scan", "use the command `tandemkv scan`"},
};

std::string format_unknown_command(std::string_view name) {
  std::string_view advice = "COMMAND LIST names the supported commands";
  for (const Alternative& alternative : alternatives) {
    if (is_keyword(name, alternative.name)) {
      advice = alternative.advice;
    }
  }
  return fmt::format("ERR unknown command {}; {}", quote_bytes(name), advice);
}

void run_definition(Command& command, const CommandDefinition& definition) {
  const auto count = static_cast<int>(command.arguments.size());
  if (definition.arity >= 0 ? count != definition.arity : count < -definition.arity) {
    command.set_arity_error();
  } else if (command.state.transaction && definition.kind == CommandKind::Standalone) {
    command.set_error(standalone_error);
  } else {
    definition.translate(command);
    command.finish_plan();
  }
}

// Moves the plan of command into the open transaction, and replaces it with the reply QUEUED.
void queue_command(Command& command) {
  OpenTransaction& transaction = *command.state.transaction;
  transaction.operation_count += std::max<std::size_t>(command.plan.operation_count, 1);
  transaction.byte_count += command.plan.byte_count;
  if (transaction.operation_count > max_operation_count ||
      transaction.byte_count > max_request_bytes) {
    command.set_error(fmt::format("ERR the transaction exceeds {} operations or {} bytes",
                                  max_operation_count, max_request_bytes));
    return;
  }
  MemoryBudget& budget = command.environment.memory_budget;
  const std::size_t memory_bytes = transaction.byte_count + transaction.plans.size() * sizeof(Plan);
  if (budget.is_full_for(MemoryPool::Transactions, memory_bytes)) {
    command.set_error("OOM the gateway's memory for open transactions is full");
    return;
  }
  transaction.reservation = budget.reserve_bytes(MemoryPool::Transactions, memory_bytes);
  transaction.plans.push_back(std::exchange(command.plan, Plan(Consistency::Strong)));
  command.get_writer().write_status("QUEUED");
}

}  // namespace

std::span<const CommandDefinition> get_command_table() {
  static const CommandDefinitions table = [] {
    CommandDefinitions definitions;
    for (const CommandDefinitions& family :
         {get_string_commands(), get_hash_commands(), get_list_commands(), get_key_commands(),
          get_apply_commands(), get_session_commands(), get_server_commands()}) {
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

Plan translate_command(Arguments arguments, ConnectionState& state,
                       const Environment& environment) {
  Consistency consistency =
      state.transaction ? state.transaction->default_consistency : state.default_consistency;
  if (const auto prefix = parse_consistency(arguments[0]); prefix && arguments.size() > 1) {
    if (is_keyword(arguments[1], "exec")) {
      return make_error_plan("ERR the consistency prefix belongs before MULTI, not EXEC");
    }
    consistency = *prefix;
    arguments = arguments.subspan(1);
  }
  Command command(arguments, consistency, state, environment);
  const CommandDefinition* definition = find_command(arguments[0]);
  if (definition == nullptr) {
    command.set_error(format_unknown_command(arguments[0]));
  } else {
    run_definition(command, *definition);
  }
  const bool is_queued = state.transaction && (definition == nullptr ||
                                               definition->kind != CommandKind::TransactionControl);
  if (state.is_read_only && command.plan.has_mutation) {
    command.set_error("NOPERM reader credentials do not permit a write");
  }
  if (is_queued && command.get_error().empty()) {
    queue_command(command);
  }
  if (environment.requires_idempotency_key && command.plan.is_unsafe_to_resend()) {
    command.set_error(
        "ERR this gateway requires an idempotency key for a write that a resend would repeat; "
        "use APPLY ID");
  }
  if (!command.get_error().empty()) {
    if (is_queued) {
      state.transaction->has_error = true;
    }
    return make_error_plan(command.get_error());
  }
  command.plan.protocol = state.protocol;
  state.has_application_command |= command.plan.is_from_application();
  return std::move(command.plan);
}

Plan make_error_plan(std::string_view error) {
  Plan plan(Consistency::Strong);
  RespWriter(plan.encoded_reply, plan.protocol).write_error(error);
  return plan;
}

}  // namespace tandemkv::gateway
