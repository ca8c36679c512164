#include "gateway/command.h"

#include <absl/strings/ascii.h>

#include <cerrno>
#include <cmath>
#include <cstdlib>

#include "client/client_core.h"
#include "common/keys.h"
#include "gateway/database_prefix.h"

namespace tandemkv::gateway {

ShardId Environment::get_key_shard(std::string_view key) const {
  return client.get_shard_table().get_key_shard(key);
}

std::uint32_t Environment::get_data_shard_count() const {
  return client.get_shard_table().get_data_shard_count();
}

bool Environment::has_ready_leader(std::string_view key) const {
  return client.has_ready_leader(get_key_shard(key));
}

std::string check_transaction_size(const MemoryBudget& budget, std::size_t operation_count,
                                   std::size_t byte_count, std::size_t overhead_bytes) {
  if (operation_count > max_operation_count || byte_count > max_request_bytes) {
    return fmt::format("ERR the transaction exceeds {} operations or {} bytes", max_operation_count,
                       max_request_bytes);
  }
  return budget.is_full_for(MemoryPool::Transactions, byte_count + overhead_bytes)
             ? std::string(transaction_memory_error)
             : "";
}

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

std::string_view Command::get_record_key(std::string_view key) {
  return state.database == 0 ? key : store_bytes(get_database_prefix(state.database).append(key));
}

void Command::map_key_arguments(KeyRange keys) {
  if (state.database == 0 || keys.step == 0) {
    return;
  }
  mapped_arguments_.assign(arguments.begin(), arguments.end());
  arguments = mapped_arguments_;
  const std::int64_t last_index = keys.last + (keys.last < 0 ? std::ssize(arguments) : 0);
  for (std::int64_t index = keys.first; index <= last_index; index += keys.step) {
    mapped_arguments_[index] = get_record_key(arguments[index]);
  }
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
  const std::string_view first_key = operations_.front().key;
  plan.action = Plan::Action::SubmitRequest;
  plan.operation_count = operations_.size();
  plan.shard = environment.get_key_shard(first_key);
  for (const Operation& operation : operations_) {
    plan.request.add_operation(operation);
    plan.has_mutation |= operation.is_mutation();
    plan.spans_shards |=
        operation.key != first_key && environment.get_key_shard(operation.key) != plan.shard;
  }
  plan.byte_count += plan.request.get_encoded_operations().size();
}

std::optional<double> parse_double(std::string_view text, bool is_range_bound) {
  const std::string terminated_text(text);
  char* end = nullptr;
  errno = 0;
  const double value = std::strtod(terminated_text.c_str(), &end);
  const bool is_exact = !text.empty() && !absl::ascii_isspace(text[0]) &&
                        (errno != ERANGE || std::fpclassify(value) == FP_SUBNORMAL);
  return end == terminated_text.c_str() + text.size() && !std::isnan(value) &&
                 (is_exact || is_range_bound)
             ? std::optional(value)
             : std::nullopt;
}

void write_value(const OperationResult& result, RespWriter& writer) {
  if (result.value) {
    writer.write_bulk(*result.value);
  } else if (!result.elements.empty()) {
    writer.write_bulk_array(result.elements);
  } else if (!result.items.empty()) {
    writer.write_integer(std::ssize(result.items));
  } else {
    writer.write_null();
  }
}

void write_field_value(const Field& field, RespWriter& writer) {
  if (field.is_list) {
    writer.write_bulk_array(field.elements);
  } else if (field.type != FieldType::Bytes) {
    writer.write_integer(parse_integer(field.value).value_or(0));  // The size of a set.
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
