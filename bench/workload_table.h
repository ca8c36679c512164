#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tandemkv::bench {

// Parses path on top of the file that its `include` key names, then applies the overrides.
// Tables are merged key by key; any other value replaces the earlier one.
toml::table read_workload_document(const std::filesystem::path& path,
                                   const std::vector<std::string>& overrides);

// Typed access to one table of a workload file. Every failure throws std::runtime_error with the
// location and the full key. A key without default_value is required.
class WorkloadTable {
 public:
  WorkloadTable(const toml::table& table, std::string key_prefix)
      : table_(&table), key_prefix_(std::move(key_prefix)) {}

  // Returns null if key is absent.
  const toml::node* find_node(std::string_view key);
  double get_number(std::string_view key, double minimum, double maximum,
                    std::optional<double> default_value = {});
  std::int64_t get_integer(std::string_view key, std::int64_t minimum, std::int64_t maximum,
                           std::optional<std::int64_t> default_value = {});
  std::string get_string(std::string_view key, std::optional<std::string> default_value = {});
  bool get_boolean(std::string_view key);
  // An absent key gives an empty table or list.
  WorkloadTable get_table(std::string_view key);
  std::vector<WorkloadTable> get_table_array(std::string_view key);
  [[nodiscard]] std::vector<std::string> get_keys() const;

  // Rejects every key that no call has asked for.
  void reject_unknown_keys() const;
  [[noreturn]] void reject_key(std::string_view key, std::string_view reason) const;

 private:
  template <typename Value>
  Value get_value(std::string_view key, std::optional<Value> default_value,
                  std::string_view type_name);

  const toml::table* table_;
  std::string key_prefix_;
  std::set<std::string, std::less<>> known_keys_;
};

}  // namespace tandemkv::bench
