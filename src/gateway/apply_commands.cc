// APPLY [ID idempotency-key [PX milliseconds] [NX]] operation...: one native request.
// A key may also precede a Redis command, or stand alone inside MULTI.

#include <algorithm>
#include <array>
#include <set>

#include "common/check.h"
#include "common/keys.h"
#include "gateway/command_table.h"
#include "gateway/procedure.h"
#include "gateway/record_layout.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;

constexpr std::string_view block_advice =
    "for a Redis command, send MULTI, APPLY ID <unique key>, that command and EXEC";

struct OperationSyntax {
  std::string_view keyword;
  OperationKind kind;
  // After the key, in this order.
  bool has_field = false;
  bool has_integer = false;
  bool has_value = false;

  [[nodiscard]] std::size_t get_word_count() const {
    return 2U + (has_field ? 1U : 0U) + (has_integer ? 1U : 0U) + (has_value ? 1U : 0U);
  }
};

constexpr std::array operation_syntaxes{
    OperationSyntax{"IFEXISTS", RequireExists, true},
    OperationSyntax{"IFABSENT", RequireAbsent, true},
    OperationSyntax{"IFEQUAL", RequireEqual, true, false, true},
    OperationSyntax{"IFATLEAST", RequireAtLeast, true, true},
    OperationSyntax{"IFATMOST", RequireAtMost, true, true},
    OperationSyntax{"IFRECORD", RequirePrefix},
    OperationSyntax{"IFNORECORD", RequireNoPrefix},
    OperationSyntax{"SET", Set, true, false, true},
    OperationSyntax{"DELETE", DeleteField, true},
    OperationSyntax{"INCREMENT", Increment, true, true},
    OperationSyntax{"APPEND", Append, true, true, true},
    OperationSyntax{"DELETERECORD", DeleteRecord},
    OperationSyntax{"PEXPIRE", ExpireAfter, false, true},
    OperationSyntax{"GET", Get, true},
    OperationSyntax{"GETPREFIX", GetPrefix, true},
    OperationSyntax{"GETTAIL", GetListTail, true, true},
};

const OperationSyntax* find_syntax(std::string_view keyword) {
  return std::find_if(
      operation_syntaxes.begin(), operation_syntaxes.end(),
      [&](const OperationSyntax& candidate) { return is_keyword(keyword, candidate.keyword); });
}

// Removes one operation from the start of words.
std::optional<Operation> take_operation(Command& command, Arguments& words) {
  const OperationSyntax* syntax = find_syntax(words[0]);
  if (syntax == operation_syntaxes.end()) {
    command.set_error(
        fmt::format("ERR unknown APPLY operation {}; {}", quote_bytes(words[0]), block_advice));
    return std::nullopt;
  }
  if (words.size() < syntax->get_word_count()) {
    command.set_error(fmt::format("ERR APPLY operation {} takes {} arguments, got {}",
                                  syntax->keyword, syntax->get_word_count() - 1, words.size() - 1));
    return std::nullopt;
  }
  Operation operation{syntax->kind, command.get_record_key(words[1])};
  std::size_t index = 2;
  operation.field = syntax->has_field ? words[index++] : "";
  operation.integer = syntax->has_integer ? command.parse_integer_argument(words[index++]) : 0;
  operation.value = syntax->has_value ? words[index++] : "";
  words = words.subspan(index);
  return operation;
}

// Later operations must not write into a record whose deadline has passed.
Operation replace_passed_deadline(const Operation& operation) {
  return operation.kind == OperationKind::ExpireAfter && operation.integer == 0
             ? Operation{OperationKind::DeleteRecord, operation.key}
             : operation;
}

void write_result(OperationKind kind, const OperationResult& result, RespWriter& writer) {
  if (kind == Increment || kind == Append) {
    writer.write_integer(result.get_integer().value_or(0));
  } else if (kind == Get) {
    write_value(result, writer);
  } else if (kind == GetPrefix) {
    write_field_map(result.fields, writer);
  } else if (kind == GetListTail) {
    writer.write_bulk_array(result.elements);
  } else {
    CHECK_INVARIANT(get_traits(kind).role != OperationTraits::Role::Read,
                    "APPLY has no reply format for kind={}", kind);
    writer.write_status("OK");
  }
}

// Removes ID, the key and its options from the start of words. Returns false if too few remain.
bool take_idempotency_key(Command& command, Arguments& words) {
  IdempotencyKey key{std::string(words[1])};
  for (words = words.subspan(2); !words.empty();) {
    if (words.size() >= 2 && is_keyword(words[0], "px")) {
      key.time_to_live = std::chrono::milliseconds(command.parse_integer_argument(words[1]));
      words = words.subspan(2);
    } else if (is_keyword(words[0], "nx")) {
      command.plan.refuses_repeat = true;
      words = words.subspan(1);
    } else {
      break;
    }
  }
  if (words.size() == 1 || (words.empty() && !command.state.transaction)) {
    return false;
  }
  command.plan.byte_count += key.key.size();
  command.plan.request.add_idempotency_key(std::move(key));
  command.plan.has_idempotency_key = true;
  command.plan.has_mutation = true;
  return true;
}

// As a procedure it looks up the idempotency key first, since release 0.3.3 applied such a command.
Task<> refuse_ambiguous_set(Transaction& /*transaction*/, const Words& /*arguments*/,
                            RespWriter& /*writer*/) {
  throw CommandError{
      fmt::format("ERR SET after APPLY ID is the operation SET key field value, but its arguments "
                  "are those of the Redis command; {}. To write a field, use APPLY ID <unique key> "
                  "HSET",
                  block_advice),
      /*is_final=*/false};
}

// The operations SET and PEXPIRE have the names of Redis writes, which a key may precede too.
// Returns false unless words, which follow such a key, are one of those commands.
bool translate_shared_name(Command& command, Arguments words) {
  // SET key value NX is also the operation SET key field value. Either reading could do harm: one
  // gives a lock to every caller, and the other replaces a record.
  if (is_keyword(words[0], "set") && words.size() >= 3 &&
      are_set_options(command, words.subspan(3)) && !command.select_legacy_form()) {
    add_procedure(command).body = refuse_ambiguous_set;
    return true;
  }
  // Both readings have the same effect, but the renewal of an expired lock must not get OK.
  if (is_keyword(words[0], "pexpire") && words.size() == 3 && !command.select_legacy_form()) {
    const Operation operation = take_operation(command, words).value();
    command.add_conditional({OperationKind::RequirePrefix, operation.key},
                            [&] { command.add_operation(replace_passed_deadline(operation)); });
    command.plan.format_reply = [](Results results, RespWriter& writer) {
      if (results[0].is_skipped) {
        writer.write_integer(0);
      } else {
        writer.write_array_header(1);
        writer.write_status("OK");
      }
    };
    return true;
  }
  return false;
}

void translate_apply(Command& command) {
  Arguments words = command.arguments.subspan(1);
  if (is_keyword(words[0], "id")) {
    if (!take_idempotency_key(command, words)) {
      command.set_arity_error();
      return;
    }
    if (command.plan.is_causal()) {
      command.set_error("ERR an idempotency key requires strong consistency; use STRONG APPLY");
    }
    const bool has_operation = words.empty() || find_syntax(words[0]) != operation_syntaxes.end();
    if (const CommandDefinition* definition = has_operation ? nullptr : find_command(words[0]);
        definition != nullptr && definition->translate != translate_apply &&
        (definition->kind == CommandKind::Write || definition->kind == CommandKind::Script)) {
      command.arguments = words;
      run_definition(command, *definition);
      return;
    }
    if (!words.empty() && translate_shared_name(command, words)) {
      return;
    }
  }
  std::vector<OperationKind> kinds;
  std::set<std::string_view> deletion_keys;
  while (!words.empty()) {
    const std::optional<Operation> operation = take_operation(command, words);
    if (!operation) {
      return;
    }
    kinds.push_back(operation->kind);
    const std::size_t index = command.add_operation(replace_passed_deadline(*operation));
    if (operation->is_condition()) {
      command.plan.failure_rules.push_back({index, "CONDITIONFAILED operation", {}, kinds.size()});
    } else if (operation->kind == DeleteField) {
      deletion_keys.insert(operation->key);
    }
  }
  for (const std::string_view key : deletion_keys) {
    add_stale_deadline_removal(command, key);
  }
  command.plan.format_reply = [kinds = std::move(kinds)](Results results, RespWriter& writer) {
    writer.write_array_header(kinds.size());
    for (std::size_t index = 0; index < kinds.size(); ++index) {
      write_result(kinds[index], results[index], writer);
    }
  };
}

}  // namespace

CommandDefinitions get_apply_commands() {
  return {{"apply", -3, CommandKind::Write, {}, translate_apply}};
}

}  // namespace tandemkv::gateway
