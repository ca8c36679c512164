#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string_view>
#include <utility>

#include "checker/history.h"

// The names of enumeration values in history files.
namespace tandemkv::checker {

template <typename Enumeration, std::size_t size>
using NameTable = std::array<std::pair<Enumeration, std::string_view>, size>;

inline constexpr NameTable<OperationKind, 28> operation_names{{
    {OperationKind::Set, "set"},
    {OperationKind::Get, "get"},
    {OperationKind::Increment, "increment"},
    {OperationKind::AddToField, "add_to_field"},
    {OperationKind::Append, "append"},
    {OperationKind::RequireExists, "require_exists"},
    {OperationKind::RequireAbsent, "require_absent"},
    {OperationKind::RequireEqual, "require_equal"},
    {OperationKind::RequireAtLeast, "require_at_least"},
    {OperationKind::RequireAtMost, "require_at_most"},
    {OperationKind::RequirePrefix, "require_prefix"},
    {OperationKind::RequireNoPrefix, "require_no_prefix"},
    {OperationKind::RequireExpiryAtLeast, "require_expiry_at_least"},
    {OperationKind::RequireExpiryAtMost, "require_expiry_at_most"},
    {OperationKind::RequireSizeAtMost, "require_size_at_most"},
    {OperationKind::TrimList, "trim_list"},
    {OperationKind::DeleteField, "delete_field"},
    {OperationKind::DeleteRecord, "delete_record"},
    {OperationKind::ExpireAt, "expire_at"},
    {OperationKind::ExpireAfter, "expire_after"},
    {OperationKind::GetPrefix, "get_prefix"},
    {OperationKind::GetListTail, "get_list_tail"},
    {OperationKind::GetSize, "get_size"},
    {OperationKind::CountPrefix, "count_prefix"},
    {OperationKind::GetExpiry, "get_expiry"},
    {OperationKind::GetTimeToLive, "get_time_to_live"},
    {OperationKind::RequireTimeToLiveAtLeast, "require_time_to_live_at_least"},
    {OperationKind::RequireTimeToLiveAtMost, "require_time_to_live_at_most"},
}};

// The codes that a reply can have.
inline const auto status_names = [] {
  NameTable<ErrorCode, static_cast<std::size_t>(ErrorCode::Unauthorized) + 1> names;
  for (std::size_t index = 0; index < names.size(); ++index) {
    names[index] = {static_cast<ErrorCode>(index), get_error_name(static_cast<ErrorCode>(index))};
  }
  return names;
}();

// For an enumeration whose values count from 1.
template <auto last_value>
auto make_name_table(std::string_view (*get_value_name)(decltype(last_value))) {
  NameTable<decltype(last_value), static_cast<std::size_t>(last_value)> names;
  for (std::size_t index = 0; index < names.size(); ++index) {
    const auto value = static_cast<decltype(last_value)>(index + 1);
    names[index] = {value, get_value_name(value)};
  }
  return names;
}

inline const auto notification_names =
    make_name_table<NotificationKind::Failed>(get_notification_name);
inline const auto change_names = make_name_table<ChangeKind::RemoveElement>(get_change_name);

inline constexpr NameTable<OutcomeKind, 5> outcome_names{{
    {OutcomeKind::Completion, "complete"},
    {OutcomeKind::Resolution, "resolve"},
    {OutcomeKind::LostWrites, "lost_writes"},
    {OutcomeKind::Export, "export"},
    {OutcomeKind::Import, "import"},
}};

inline constexpr NameTable<Consistency, 2> consistency_names{{
    {Consistency::Causal, "causal"},
    {Consistency::Strong, "strong"},
}};

inline constexpr NameTable<InitialState, 3> initial_state_names{{
    {InitialState::Empty, "empty"},
    {InitialState::Distinct, "distinct"},
    {InitialState::Unknown, "unknown"},
}};

template <typename Enumeration, std::size_t size>
std::string_view get_name(const NameTable<Enumeration, size>& table, Enumeration value) {
  for (const auto& [entry_value, entry_name] : table) {
    if (entry_value == value) {
      return entry_name;
    }
  }
  return "invalid";
}

template <typename Enumeration, std::size_t size>
std::optional<Enumeration> find_value(const NameTable<Enumeration, size>& table,
                                      std::string_view name) {
  for (const auto& [entry_value, entry_name] : table) {
    if (entry_name == name) {
      return entry_value;
    }
  }
  return std::nullopt;
}

}  // namespace tandemkv::checker
