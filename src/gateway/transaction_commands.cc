// A MULTI block is one request, unless it follows WATCH or has a procedure.

#include <algorithm>
#include <utility>

#include "gateway/command_table.h"
#include "gateway/transaction.h"

namespace tandemkv::gateway {
namespace {

void translate_multi(Command& command) {
  if (command.state.transaction) {
    command.set_error("ERR MULTI calls can not be nested");
    return;
  }
  command.state.transaction =
      OpenTransaction{command.plan.request.get_consistency(), command.state.database};
  command.reply_ok();
}

Task<> run_parts(Transaction& transaction, const std::vector<Plan>& parts, bool is_combined,
                 RespWriter& writer) {
  if (!is_combined) {
    writer.write_array_header(parts.size());
  }
  std::size_t byte_count = 0;
  for (const Plan& part : parts) {
    const Reservation reservation = transaction.context.reserve_bytes(byte_count);
    const std::string reply = co_await transaction.run_plan(part);
    byte_count += reply.size();
    if (reply.starts_with('-')) {
      throw CommandError{parse_resp_value(reply).text};
    }
    writer.write_encoded(reply);
  }
}

bool has_procedure(const std::vector<Plan>& plans) {
  return std::ranges::any_of(plans, [](const Plan& plan) { return plan.procedure != nullptr; });
}

void add_block_procedure(Command& command, std::vector<Plan> parts) {
  Procedure& procedure = add_procedure(command);
  Plan& block = command.plan;
  block.is_multi_block = true;
  for (const Plan& part : parts) {
    block.byte_count += part.byte_count;
    block.has_mutation |= part.has_mutation;
    block.has_idempotency_key |= part.has_idempotency_key;
    block.refuses_repeat |= part.refuses_repeat;
    for (const IdempotencyKey& key : part.request.get_idempotency_keys()) {
      block.request.add_idempotency_key(key);
    }
    if (part.procedure) {
      std::ranges::copy(part.procedure->keys, std::back_inserter(procedure.keys));
    }
    for (const Operation& operation : part.request.get_operations()) {
      if (operation.is_mutation()) {
        procedure.keys.emplace_back(operation.key);
      }
    }
    procedure.fingerprint.add_command(part.procedure ? part.procedure->fingerprint : Fingerprint(),
                                      part.request.get_encoded_operations());
  }
  const bool is_combined = !has_procedure(parts);
  const auto plans = std::make_shared<std::vector<Plan>>();
  if (is_combined) {
    Plan& combined = plans->emplace_back(combine_transaction(std::move(parts)));
    combined.is_multi_block = false;
    combined.protocol = command.state.protocol;
  } else {
    *plans = std::move(parts);
  }
  procedure.body = [plans, is_combined](Transaction& transaction, const Words& /*arguments*/,
                                        RespWriter& writer) {
    return run_parts(transaction, *plans, is_combined, writer);
  };
}

void translate_block(Command& command, std::vector<Plan> parts,
                     const std::shared_ptr<WatchedKeys>& watched_keys) {
  if (watched_keys || has_procedure(parts)) {
    add_block_procedure(command, std::move(parts));
    command.plan.procedure->watched_keys = watched_keys;
  } else {
    command.plan = combine_transaction(std::move(parts));
  }
}

// See Plan::legacy_plan.
std::optional<Plan> make_legacy_block(const Command& command, const std::vector<Plan>& parts,
                                      const std::shared_ptr<WatchedKeys>& watched_keys) {
  if (std::ranges::none_of(parts, &Plan::has_idempotency_key) ||
      std::ranges::none_of(parts, [](const Plan& part) { return part.legacy_plan != nullptr; })) {
    return std::nullopt;
  }
  std::vector<Plan> legacy_parts;
  legacy_parts.reserve(parts.size());
  for (const Plan& part : parts) {
    legacy_parts.push_back(part.legacy_plan ? *part.legacy_plan : part);
  }
  Command legacy(command.arguments, Consistency::Strong, command.state, command.environment);
  translate_block(legacy, std::move(legacy_parts), watched_keys);
  legacy.plan.protocol = command.state.protocol;
  return std::move(legacy.plan);
}

void translate_exec(Command& command) {
  std::optional<OpenTransaction> transaction = std::exchange(command.state.transaction, {});
  if (!transaction) {
    command.set_error("ERR EXEC without MULTI");
    return;
  }
  const std::shared_ptr<WatchedKeys> watched_keys = std::exchange(command.state.watched_keys, {});
  const int database = std::exchange(command.state.database, transaction->earlier_database);
  if (transaction->has_error) {
    command.has_transient_error = transaction->has_transient_error;
    command.set_error("EXECABORT Transaction discarded because of previous errors.");
  } else {
    std::optional<Plan> legacy_plan = make_legacy_block(command, transaction->plans, watched_keys);
    translate_block(command, std::move(transaction->plans), watched_keys);
    if (legacy_plan) {
      command.plan.set_legacy_plan(std::move(*legacy_plan));
    }
  }
  if (database != transaction->earlier_database) {
    command.plan.selected_database = database;
  }
}

void translate_unwatch(Command& command) {
  if (!command.state.transaction) {
    command.state.watched_keys.reset();
  }
  command.reply_ok();
}

void translate_discard(Command& command) {
  if (const auto transaction = std::exchange(command.state.transaction, {})) {
    command.state.database = transaction->earlier_database;
    translate_unwatch(command);
  } else {
    command.set_error("ERR DISCARD without MULTI");
  }
}

Task<> read_versions(ProcedureContext& context, const Words& keys, WatchedKeys& watched_keys,
                     RespWriter& writer) {
  Request request;
  request.permit_reserved_keys();
  for (const std::string& key : keys) {
    request.add_operation({OperationKind::GetVersion, key});
  }
  const Reply reply = co_await context.read_without_locks(std::move(request));
  if (!reply.is_ok()) {
    throw RequestFailure{reply.status};
  }
  for (std::size_t index = 0; index < keys.size(); ++index) {
    watched_keys.versions[keys[index]] = reply.results[index].value.value_or("");
  }
  writer.write_status("OK");
}

void translate_watch(Command& command) {
  if (command.state.transaction) {
    command.set_error("ERR WATCH inside MULTI is not allowed");
    return;
  }
  MemoryBudget& budget = command.environment.memory_budget;
  std::shared_ptr<WatchedKeys>& watched_keys = command.state.watched_keys;
  if (!watched_keys) {
    watched_keys = std::make_shared<WatchedKeys>(
        WatchedKeys{budget.reserve_bytes(MemoryPool::Transactions, 0)});
  }
  constexpr std::size_t entry_bytes = 128;
  Reservation& reservation = watched_keys->reservation;
  Words new_keys;
  for (const std::string_view key : command.arguments.subspan(1)) {
    const std::size_t byte_count = reservation.get_byte_count() + entry_bytes + key.size();
    command.set_error(
        check_transaction_size(budget, watched_keys->versions.size() + 1, byte_count));
    if (!command.get_error().empty()) {
      watched_keys->versions[""];  // EXEC then fails.
      return;
    }
    if (watched_keys->versions.try_emplace(std::string(key)).second) {
      new_keys.emplace_back(key);
      reservation.set_byte_count(byte_count);
    }
  }
  command.reply_ok();
  if (!new_keys.empty()) {
    Procedure& procedure = add_procedure(command);
    command.plan.is_watch = true;
    procedure.arguments = std::move(new_keys);
    procedure.run = [watched_keys](ProcedureContext& context, const Words& keys,
                                   RespWriter& writer) {
      return read_versions(context, keys, *watched_keys, writer);
    };
  }
}

}  // namespace

CommandDefinitions get_transaction_commands() {
  using enum CommandKind;
  return {
      {"multi", 1, TransactionControl, {}, translate_multi},
      {"exec", 1, TransactionControl, {}, translate_exec},
      {"discard", 1, TransactionControl, {}, translate_discard},
      {"watch", -2, TransactionControl, all_keys, translate_watch},
      {"unwatch", 1, Local, {}, translate_unwatch},
  };
}

}  // namespace tandemkv::gateway
