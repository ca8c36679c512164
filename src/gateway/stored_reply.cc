#include "gateway/stored_reply.h"

#include <stdexcept>

#include "client/idempotency.h"
#include "gateway/resp_value.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"

namespace tandemkv::gateway {
namespace {

// This name is a stored format.
std::string make_reply_field(const Plan& plan, Protocol protocol) {
  return fmt::format("resp{}:{:016x}", to_integer(protocol), plan.procedure->fingerprint);
}

// An import can store any bytes as reply.
std::string convert_reply(std::string_view reply, Protocol protocol) {
  ByteBuffer output;
  RespWriter writer(output, protocol);
  try {
    write_resp_value(parse_resp_value(reply), writer);
  } catch (const std::logic_error&) {
    throw RequestFailure{{ErrorCode::Indeterminate, "the stored reply is malformed"}};
  }
  return std::string(output.get_view());
}

bool was_applied(std::string_view outcome) {
  Decoder decoder(outcome);
  std::uint64_t fingerprint = 0;
  PartOutcome part;
  for (decoder(fingerprint); !decoder.is_at_end() && part.outcome == ErrorCode::Ok;) {
    decoder(part);
  }
  return part.outcome == ErrorCode::Ok;
}

}  // namespace

Task<std::optional<std::string>> find_stored_reply(ProcedureContext& context, const Plan& plan) {
  const std::vector<IdempotencyKey>& keys = plan.request.get_idempotency_keys();
  if (const Status status = validate_idempotency_keys(keys); !status.is_ok()) {
    throw RequestFailure{status};
  }
  for (const IdempotencyKey& key : keys) {
    const std::string record = make_idempotency_record_key(key.key);
    Request request;
    const Protocol other_protocol =
        plan.protocol == Protocol::Resp2 ? Protocol::Resp3 : Protocol::Resp2;
    request.get_field(record, outcome_field)
        .get_field(record, make_reply_field(plan, plan.protocol))
        .get_field(record, make_reply_field(plan, other_protocol));
    const Reply reply = co_await context.require_success(std::move(request));
    if (!reply.results[0].value) {
      continue;
    }
    if (reply.results[0].value == replaced_marker) {
      throw RequestFailure{{ErrorCode::Indeterminate, std::string(replaced_effects_message)}};
    }
    const bool is_applied = was_applied(*reply.results[0].value);
    if (!reply.results[1].value && !reply.results[2].value) {
      throw CommandError{
          fmt::format("{} the idempotency key belongs to a different command, which {}",
                      is_applied ? "DUPLICATE" : "ERR", is_applied ? "was applied" : "failed")};
    }
    if (is_applied && plan.refuses_repeat) {
      throw CommandError{"DUPLICATE this command was already applied"};
    }
    if (!reply.results[1].value) {
      co_return convert_reply(*reply.results[2].value, plan.protocol);
    }
    co_return reply.results[1].value;
  }
  co_return std::nullopt;
}

Request make_claim(const Plan& plan, std::string_view reply, bool has_failed) {
  Request claim;
  const std::vector<IdempotencyKey>& keys = plan.request.get_idempotency_keys();
  if (!keys.empty() && reply.size() > max_stored_outcome_bytes) {
    throw RequestFailure{{ErrorCode::InvalidArgument,
                          describe_outcome_limit(reply.size(), max_stored_outcome_bytes)}};
  }
  const std::string outcome =
      has_failed ? encode_to_string(plan.procedure->fingerprint,
                                    PartOutcome{.outcome = ErrorCode::InvalidArgument})
                 : std::string(applied_marker);
  for (const IdempotencyKey& key : keys) {
    claim.require_absent(make_idempotency_record_key(key.key), outcome_field);
  }
  for (const IdempotencyKey& key : keys) {
    const std::string record = make_idempotency_record_key(key.key);
    claim.set_field(record, outcome_field, outcome).set_expiry(record, key.time_to_live);
    if (&key == keys.data()) {
      claim.set_field(record, make_reply_field(plan, plan.protocol), reply);
    }
  }
  return claim;
}

}  // namespace tandemkv::gateway
