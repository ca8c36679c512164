#include "gateway/stored_reply.h"

#include <algorithm>
#include <stdexcept>

#include "client/idempotency.h"
#include "common/keys.h"
#include "gateway/resp_value.h"
#include "wire/codec.h"
#include "wire/idempotency_record.h"

namespace tandemkv::gateway {
namespace {

// These names and their values are a stored format.
constexpr std::string_view reply_field_prefix = "resp";
constexpr std::string_view key_list_field = "keys";    // Only with several keys.
constexpr std::string_view command_field = "command";  // Only if the fingerprints differ.

std::string format_hash(std::uint64_t hash) { return fmt::format("{:016x}", hash); }

std::string make_reply_field(Protocol protocol, std::uint64_t fingerprint) {
  return fmt::format("{}{}:{}", reply_field_prefix, to_integer(protocol), format_hash(fingerprint));
}

// The fingerprint omits the keys.
std::optional<std::string> hash_key_list(const std::vector<IdempotencyKey>& keys) {
  std::string names;
  for (const IdempotencyKey& key : keys) {
    names += encode_to_string(key.key);
  }
  return keys.size() > 1 ? std::optional(format_hash(hash_bytes(names))) : std::nullopt;
}

struct KeyRecord {
  KeyState state = KeyState::Unused;
  bool is_applied = false;
  Field reply;  // Only if state is Repeated.
};

Task<KeyRecord> read_key_record(ProcedureContext& context, const Plan& plan,
                                const IdempotencyKey& key) {
  const std::string record = make_idempotency_record_key(key.key);
  Request request;
  request.get_field(record, outcome_field)
      .get_prefix(record, reply_field_prefix)
      .get_field(record, command_field)
      .get_field(record, key_list_field);
  Reply reply = co_await context.require_success(std::move(request));
  if (!reply.results[0].value) {
    co_return KeyRecord();
  }
  if (!plan.procedure) {
    co_return KeyRecord{get_key_state(*reply.results[0].value, compute_fingerprint(plan.request))};
  }
  const KeyState state = get_key_state(*reply.results[0].value);
  if (state != KeyState::Replaced &&
      reply.results[3].value == hash_key_list(plan.request.get_idempotency_keys())) {
    const Fingerprint& fingerprint = plan.procedure->fingerprint;
    const std::string upper_case_hash = format_hash(fingerprint.upper_case);
    for (Field& field : reply.results[1].fields) {
      if (field.name.ends_with(format_hash(fingerprint.as_sent)) ||
          field.name.ends_with(upper_case_hash) || reply.results[2].value == upper_case_hash) {
        co_return KeyRecord{KeyState::Repeated, state == KeyState::OtherApplied, std::move(field)};
      }
    }
  }
  co_return KeyRecord{state};
}

// Returns the record with the highest state.
Task<KeyRecord> read_key_records(ProcedureContext& context, const Plan& plan) {
  KeyRecord best_record;
  // A request claims all of its keys at once, but may do so between two reads. So a second round
  // follows if the first has found a key in use.
  for (int round = 0; round < (best_record.state == KeyState::Unused ? 1 : 2); ++round) {
    for (const IdempotencyKey& key : plan.request.get_idempotency_keys()) {
      KeyRecord record = co_await read_key_record(context, plan, key);
      if (record.state == KeyState::Repeated || plan.request.get_idempotency_keys().size() == 1) {
        co_return record;
      }
      best_record.state = std::max(best_record.state, record.state);
    }
  }
  co_return best_record;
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

}  // namespace

Task<bool> has_stored_outcome(ProcedureContext& context, const Plan& plan) {
  if (!validate_idempotency_keys(plan.request.get_idempotency_keys()).is_ok()) {
    co_return false;
  }
  const KeyRecord record = co_await read_key_records(context, plan);
  co_return record.state == KeyState::Repeated;
}

Task<std::optional<std::string>> find_stored_reply(ProcedureContext& context, const Plan& plan) {
  const std::vector<IdempotencyKey>& keys = plan.request.get_idempotency_keys();
  if (const Status status = validate_idempotency_keys(keys); !status.is_ok()) {
    throw RequestFailure{status};
  }
  KeyRecord record = co_await read_key_records(context, plan);
  switch (record.state) {
    case KeyState::Unused:
      co_return std::nullopt;
    case KeyState::OtherFailed:
      throw CommandError{"ERR the idempotency key belongs to a different command, which failed"};
    case KeyState::OtherApplied:
      throw CommandError{
          "DUPLICATE the idempotency key belongs to a different command, which was applied"};
    case KeyState::Replaced:
      throw RequestFailure{{ErrorCode::Indeterminate, std::string(replaced_effects_message)}};
    case KeyState::Repeated:
      break;
  }
  if (record.is_applied && plan.refuses_repeat) {
    throw CommandError{"DUPLICATE this command was already applied"};
  }
  if (!record.reply.name.starts_with(
          fmt::format("{}{}", reply_field_prefix, to_integer(plan.protocol)))) {
    co_return convert_reply(record.reply.value, plan.protocol);
  }
  co_return std::move(record.reply.value);
}

Request make_claim(const Plan& plan, std::string_view reply, bool has_failed) {
  Request claim;
  const std::vector<IdempotencyKey>& keys = plan.request.get_idempotency_keys();
  const Fingerprint& fingerprint = plan.procedure->fingerprint;
  const std::string outcome =
      has_failed ? encode_to_string(fingerprint.as_sent,
                                    PartOutcome{.outcome = ErrorCode::InvalidArgument})
                 : std::string(applied_marker);
  const std::optional<std::string> key_list = hash_key_list(keys);
  const IdempotencyKey* const result_key = keys.empty() ? nullptr : &find_result_key(keys);
  for (const IdempotencyKey& key : keys) {
    claim.require_absent(make_idempotency_record_key(key.key), outcome_field);
  }
  for (const IdempotencyKey& key : keys) {
    const std::string record = make_idempotency_record_key(key.key);
    claim.set_field(record, outcome_field, outcome).set_expiry(record, key.time_to_live);
    if (&key == result_key) {
      claim.set_field(record, make_reply_field(plan.protocol, fingerprint.as_sent), reply);
      if (key_list) {
        claim.set_field(record, key_list_field, *key_list);
      }
      if (fingerprint.upper_case != fingerprint.as_sent) {
        claim.set_field(record, command_field, format_hash(fingerprint.upper_case));
      }
    }
  }
  return claim;
}

}  // namespace tandemkv::gateway
