#pragma once

#include <string_view>

namespace tandemkv {

// An item of strong_only_fields: "FIELD" or "FIELD_PREFIX*", optionally after "KEY_PREFIX*/".
struct StrongOnlyRule {
  explicit StrongOnlyRule(std::string_view text) : field(text) {
    if (const std::size_t separator = text.find("*/"); separator != std::string_view::npos) {
      has_key_pattern = true;
      key_prefix = text.substr(0, separator);
      field.remove_prefix(separator + 2);
    }
    is_field_prefix = field.ends_with('*');
    field.remove_suffix(is_field_prefix ? 1 : 0);
  }

  [[nodiscard]] bool is_valid() const {
    return (is_field_prefix || !field.empty()) && field.find('*') == std::string_view::npos &&
           key_prefix.find('*') == std::string_view::npos;
  }
  [[nodiscard]] bool matches_key(std::string_view key) const { return key.starts_with(key_prefix); }
  [[nodiscard]] bool matches_field(std::string_view name) const {
    return is_field_prefix ? name.starts_with(field) : name == field;
  }

  bool has_key_pattern = false;
  bool is_field_prefix = false;
  std::string_view key_prefix;
  std::string_view field;
};

}  // namespace tandemkv
