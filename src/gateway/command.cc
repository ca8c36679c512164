#include "gateway/command.h"

#include <absl/strings/ascii.h>

#include "common/keys.h"

namespace tandemkv::gateway {

void Command::set_error(std::string_view text) {
  if (error_.empty()) {
    error_ = text;
  }
}

void Command::set_arity_error() {
  set_error(fmt::format("ERR wrong number of arguments for '{}' command",
                        absl::AsciiStrToLower(std::string(arguments[0]))));
}

std::int64_t Command::parse_integer_argument(std::string_view text) {
  const std::optional<std::int64_t> value = parse_integer(text);
  if (!value) {
    set_error(integer_error);
  }
  return value.value_or(0);
}

std::size_t Command::add_operation(const Operation& operation) {
  constexpr std::size_t typical_operation_count = 8;
  operations_.reserve(typical_operation_count);
  operations_.push_back(operation);
  return operations_.size() - 1;
}

void Command::add_guard(const Operation& condition, std::string_view false_error,
                        std::string_view invalid_error) {
  plan.failure_rules.push_back({add_operation(condition), false_error, invalid_error});
}

void Command::reply_with_value(std::size_t index) {
  plan.format_reply = [index](Results results, RespWriter& writer) {
    write_value(results[index], writer);
  };
}

void Command::reply_with_integer(std::size_t index) {
  plan.format_reply = [index](Results results, RespWriter& writer) {
    writer.write_integer(results[index].get_integer().value_or(0));
  };
}

void Command::reply_with_condition(std::size_t index) {
  plan.format_reply = [index](Results results, RespWriter& writer) {
    writer.write_integer(results[index].is_skipped ? 0 : 1);
  };
}

void Command::finish_plan() {
  if (operations_.size() > max_operation_count) {
    set_error(fmt::format("ERR the command needs {} operations; the limit is {}",
                          operations_.size(), max_operation_count));
  }
  plan.byte_count += plan.encoded_reply.get_size();
  if (operations_.empty() || !error_.empty()) {
    return;
  }
  const std::uint32_t shard_count = environment.config.shard_count;
  const std::string_view first_key = operations_.front().key;
  plan.action = Plan::Action::SubmitRequest;
  plan.operation_count = operations_.size();
  plan.shard = get_key_shard(first_key, shard_count);
  for (const Operation& operation : operations_) {
    plan.request.add_operation(operation);
    plan.has_mutation |= operation.is_mutation();
    plan.is_idempotent &=
        operation.kind != OperationKind::Increment && operation.kind != OperationKind::Append;
    plan.spans_shards |=
        operation.key != first_key && get_key_shard(operation.key, shard_count) != plan.shard;
  }
  plan.byte_count += plan.request.get_encoded_operations().size();
}

void write_value(const OperationResult& result, RespWriter& writer) {
  if (result.value) {
    writer.write_bulk(*result.value);
  } else if (!result.elements.empty()) {
    writer.write_bulk_array(result.elements);
  } else {
    writer.write_null();
  }
}

void write_field_value(const Field& field, RespWriter& writer) {
  if (field.is_list) {
    writer.write_bulk_array(field.elements);
  } else {
    writer.write_bulk(field.value);
  }
}

void write_field_map(const std::vector<Field>& fields, RespWriter& writer) {
  writer.write_map_header(fields.size());
  for (const Field& field : fields) {
    writer.write_bulk(field.name);
    write_field_value(field, writer);
  }
}

}  // namespace tandemkv::gateway
