#include "gateway/stored_reply.h"

#include <stdexcept>

#include "client/idempotency.h"
#include "common/keys.h"
#include "gateway/resp_value.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"

namespace tandemkv::gateway {
namespace {

// This name is a stored format.
std::string make_reply_field(const Plan& plan, Protocol protocol) {
  return fmt::format("resp{}:{:016x}", to_integer(protocol), plan.procedure->fingerprint);
}

// This name and the value are a stored format. Only the first of several keys has the field.
constexpr std::string_view key_list_field = "keys";

std::string hash_key_list(const std::vector<IdempotencyKey>& keys) {
  std::string names;
  for (const IdempotencyKey& key : keys) {
    names += encode_to_string(key.key);
  }
  return fmt::format("{:016x}", hash_bytes(names));
}

// The results are the outcome, the replies in plan.protocol and in the other one, and the key list.
Task<Reply> read_key_record(ProcedureContext& context, const Plan& plan,
                            const IdempotencyKey& key) {
  const std::string record = make_idempotency_record_key(key.key);
  Request request;
  const Protocol other_protocol =
      plan.protocol == Protocol::Resp2 ? Protocol::Resp3 : Protocol::Resp2;
  request.get_field(record, outcome_field)
      .get_field(record, make_reply_field(plan, plan.protocol))
      .get_field(record, make_reply_field(plan, other_protocol))
      .get_field(record, key_list_field);
  co_return co_await context.require_success(std::move(request));
}

// The fingerprint omits the keys. A record without a key list is that of a single key, or of a
// release before 0.3.3, so a repeat must find each of its keys in use.
Task<bool> has_same_keys(ProcedureContext& context, const Plan& plan, const Reply& record) {
  const std::vector<IdempotencyKey>& keys = plan.request.get_idempotency_keys();
  if (record.results[3].value) {
    co_return record.results[3].value == hash_key_list(keys);
  }
  for (std::size_t index = 0; keys.size() > 1 && index < keys.size(); ++index) {
    const Reply reply = co_await read_key_record(context, plan, keys[index]);
    if (!reply.results[0].value) {
      co_return false;
    }
  }
  co_return true;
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
    Reply reply = co_await read_key_record(context, plan, key);
    if (!reply.results[0].value) {
      continue;
    }
    // Another send may have committed since the read of the first key, which has its reply.
    if (&key != keys.data()) {
      Reply first_reply = co_await read_key_record(context, plan, keys.front());
      if (first_reply.results[0].value) {
        reply = std::move(first_reply);
      }
    }
    if (reply.results[0].value == replaced_marker) {
      throw RequestFailure{{ErrorCode::Indeterminate, std::string(replaced_effects_message)}};
    }
    const bool is_applied = was_applied(*reply.results[0].value);
    bool is_repeat = reply.results[1].value || reply.results[2].value;
    if (is_repeat) {
      is_repeat = co_await has_same_keys(context, plan, reply);
    }
    if (!is_repeat) {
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
      if (keys.size() > 1) {
        claim.set_field(record, key_list_field, hash_key_list(keys));
      }
    }
  }
  return claim;
}

}  // namespace tandemkv::gateway
