#include "gateway/plan.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace tandemkv::gateway {

// Stock clients retry TRYAGAIN, so it is used only for a request that certainly had no effect.
std::string format_status(const Status& status, bool has_mutation) {
  std::string_view message = status.message;
  // The operation index refers to the translated request, which the user never sees.
  if (const std::size_t end = message.find(": ");
      message.starts_with("operation ") && end != std::string_view::npos) {
    message.remove_prefix(end + 2);
  }
  // A read is Indeterminate only if it shared a request with a write.
  const ErrorCode code = status.code == ErrorCode::Indeterminate && !has_mutation
                             ? ErrorCode::Unavailable
                             : status.code;
  switch (code) {
    case ErrorCode::Conflict:
    case ErrorCode::Unavailable:
    case ErrorCode::Overloaded:
    case ErrorCode::RolledBack:
      return fmt::format("TRYAGAIN {}: {}", get_error_name(code), message);
    case ErrorCode::Indeterminate:
      return fmt::format("INDETERMINATE the command may have been applied: {}", message);
    case ErrorCode::Duplicate:
      return fmt::format("DUPLICATE {}", message);
    case ErrorCode::Unauthorized:
      return fmt::format("NOPERM {}", message);
    case ErrorCode::Ok:
    case ErrorCode::ConditionFailed:
    case ErrorCode::InvalidArgument:
    case ErrorCode::IoError:
      break;
  }
  return fmt::format("ERR {}", message);
}

namespace {

const FailureRule* find_failure_rule(const Plan& plan, const Reply& reply) {
  for (const FailureRule& rule : plan.failure_rules) {
    if (rule.operation_index == reply.failed_operation_index &&
        (reply.status.code == ErrorCode::ConditionFailed ||
         (reply.status.code == ErrorCode::InvalidArgument && !rule.invalid_error.empty()))) {
      return &rule;
    }
  }
  return nullptr;
}

}  // namespace

void Plan::write_success(Results results, RespWriter& writer) const {
  if (format_reply) {
    format_reply(results, writer);
  } else {
    writer.write_encoded(encoded_reply.get_view());
  }
}

void Plan::write_failure(const Reply& reply, RespWriter& writer) const {
  const bool is_condition_failed = reply.status.code == ErrorCode::ConditionFailed;
  std::string error;
  if (const FailureRule* rule = find_failure_rule(*this, reply)) {
    error = is_condition_failed ? rule->false_error : rule->invalid_error;
    if (error.empty()) {
      writer.write_integer(0);
      return;
    }
    if (rule->ordinal != 0) {
      error += fmt::format(" {}", rule->ordinal);
    }
  } else {
    error = format_status(reply.status, has_mutation);
  }
  const bool is_final = is_condition_failed || reply.status.code == ErrorCode::Duplicate ||
                        reply.status.code == ErrorCode::InvalidArgument;
  writer.write_error(is_final ? format_error(error) : error);
}

std::string Plan::format_error(std::string_view error) const {
  return fmt::format("{}{}", is_multi_block ? "EXECABORT Transaction discarded because of: " : "",
                     error);
}

void append_operations(Request& destination, const Request& source) {
  destination.add_operations(source);
  for (const IdempotencyKey& key : source.get_idempotency_keys()) {
    destination.add_idempotency_key(key);
  }
}

Plan combine_transaction(std::vector<Plan> plans) {
  const bool is_causal = std::all_of(plans.begin(), plans.end(), [](const Plan& plan) {
    return plan.is_causal() || plan.operation_count == 0;
  });
  Plan combined(is_causal ? Consistency::Causal : Consistency::Strong);
  combined.is_multi_block = true;
  for (Plan& plan : plans) {
    combined.byte_count += plan.byte_count;
    combined.has_idempotency_key |= plan.has_idempotency_key;
    combined.refuses_repeat |= plan.refuses_repeat;
    append_operations(combined.request, std::exchange(plan.request, Request()));
    if (plan.operation_count == 0) {
      continue;
    }
    if (combined.operation_count == 0) {
      combined.action = Plan::Action::SubmitRequest;
      combined.shard = plan.shard;
    }
    for (const FailureRule& rule : plan.failure_rules) {
      combined.failure_rules.emplace_back(rule).operation_index += combined.operation_count;
    }
    combined.publications.insert(combined.publications.end(), plan.publications.begin(),
                                 plan.publications.end());
    combined.operation_count += plan.operation_count;
    combined.spans_shards |= plan.spans_shards || plan.shard != combined.shard;
    combined.has_mutation |= plan.has_mutation;
  }
  combined.has_mutation |= combined.has_idempotency_key && combined.operation_count > 0;
  combined.format_reply = [parts = std::make_shared<std::vector<Plan>>(std::move(plans))](
                              Results results, RespWriter& writer) {
    writer.write_array_header(parts->size());
    for (const Plan& part : *parts) {
      part.write_success(results.first(part.operation_count), writer);
      results = results.subspan(part.operation_count);
    }
  };
  return combined;
}

}  // namespace tandemkv::gateway
