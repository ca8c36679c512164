#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace tandemkv {

// The values are part of the wire format and of the C API.
enum class ErrorCode : std::uint8_t {
  Ok = 0,
  ConditionFailed = 1,  // A condition did not hold. Nothing was applied.
  Conflict = 2,         // A transaction met locks until its deadline. Nothing was applied.
  RolledBack = 3,       // Earlier causal writes of the session were lost. Nothing was applied.
  Unavailable = 4,      // Certainly not applied.
  Overloaded = 5,       // Certainly not applied.
  Indeterminate = 6,    // May have been applied, or may be applied later.
  InvalidArgument = 7,  // Certainly not applied.
  Unauthorized = 8,     // Certainly not applied.
  IoError = 9,          // A local file or socket operation failed. Never the result of a request.
  // Another request with the idempotency key was applied. It had other operations, or its results
  // are not stored. This one was not applied.
  Duplicate = 10,
};

// Returns the snake_case name of code, such as "condition_failed".
std::string_view get_error_name(ErrorCode code);

struct [[nodiscard]] Status {
  ErrorCode code = ErrorCode::Ok;
  std::string message;

  [[nodiscard]] bool is_ok() const { return code == ErrorCode::Ok; }
};

// A value, or the Status that explains its absence.
template <typename Value>
class [[nodiscard]] Result {
 public:
  Result(Value value) : value_(std::move(value)) {}
  Result(Status status) : status_(std::move(status)) {}

  [[nodiscard]] bool is_ok() const { return value_.has_value(); }
  [[nodiscard]] const Status& get_status() const { return status_; }
  // These throw std::bad_optional_access unless is_ok().
  Value& operator*() { return value_.value(); }
  const Value& operator*() const { return value_.value(); }
  Value* operator->() { return &value_.value(); }
  const Value* operator->() const { return &value_.value(); }

 private:
  std::optional<Value> value_;
  Status status_;
};

}  // namespace tandemkv
