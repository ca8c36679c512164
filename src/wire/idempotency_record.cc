#include "wire/idempotency_record.h"

#include <fmt/format.h>

#include "common/check.h"
#include "common/keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::size_t hash_digit_count = 16;

}  // namespace

KeyState get_key_state(std::string_view outcome, std::optional<std::uint64_t> fingerprint) {
  if (outcome == replaced_marker) {
    return KeyState::Replaced;
  }
  Decoder decoder(outcome);
  std::uint64_t stored_fingerprint = 0;
  if (decoder(stored_fingerprint); stored_fingerprint == fingerprint) {
    return KeyState::Repeated;
  }
  PartOutcome part;
  while (!decoder.is_at_end() && part.outcome == ErrorCode::Ok) {
    decoder(part);
  }
  return part.outcome == ErrorCode::Ok ? KeyState::OtherApplied : KeyState::OtherFailed;
}

Status check_key_writable(std::string_view key) {
  return is_idempotency_record(key) || is_internal_record(key)
             ? make_error(ErrorCode::InvalidArgument,
                          "key {} is read-only, since its prefix is reserved", quote_bytes(key))
             : Status();
}

std::string make_idempotency_record_key(std::string_view idempotency_key) {
  return std::string(idempotency_record_prefix).append(idempotency_key);
}

std::string describe_outcome_limit(std::size_t result_bytes, std::size_t max_bytes) {
  return fmt::format("the results have {} bytes; the limit with an idempotency key is {}",
                     result_bytes, max_bytes);
}

std::optional<std::string_view> parse_version_1_record_key(std::string_view record_key) {
  if (!record_key.starts_with(version_1_prefix)) {
    return std::nullopt;
  }
  const std::size_t tag_end = record_key.find("}:");
  const std::size_t hash_end = tag_end + 2 + hash_digit_count;
  if (tag_end == std::string_view::npos || record_key.find(':', tag_end + 2) != hash_end) {
    return std::nullopt;
  }
  return record_key.substr(hash_end + 1);
}

std::vector<Operation> make_claim_operations(std::string_view record_key, std::string_view marker,
                                             std::int64_t deadline_ms) {
  using enum OperationKind;
  const Operation set_deadline{.kind = ExpireAt, .key = record_key, .integer = deadline_ms};
  return {{.kind = RequireNoPrefix, .key = record_key, .skip_count = 2},
          {Set, record_key, outcome_field, marker},
          set_deadline,
          {.kind = RequireExpiryAtMost, .key = record_key, .integer = deadline_ms, .skip_count = 1},
          set_deadline};
}

}  // namespace tandemkv
