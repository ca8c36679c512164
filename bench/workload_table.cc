#include "bench/workload_table.h"

#include <fmt/format.h>

#include <stdexcept>

#include "common/keys.h"

namespace tandemkv::bench {
namespace {

constexpr int max_include_depth = 8;

std::string format_location(const toml::source_region& source) {
  const std::string path = source.path ? *source.path : "workload";
  return source.begin ? fmt::format("{}:{}", path, source.begin.line) : path;
}

void merge_tables(toml::table& base, toml::table&& overlay) {
  for (auto&& [key, node] : overlay) {
    toml::table* base_table = base.get_as<toml::table>(key);
    if (base_table != nullptr && node.is_table()) {
      merge_tables(*base_table, std::move(*node.as_table()));
    } else {
      base.insert_or_assign(key, std::move(node));
    }
  }
}

toml::table read_with_includes(const std::filesystem::path& path, int depth) {
  if (!std::filesystem::is_regular_file(path)) {
    throw std::runtime_error(fmt::format("workload {} is not a file", path.string()));
  }
  toml::table document = toml::parse_file(path.string());
  WorkloadTable root(document, "");
  const std::string included_path = root.get_string("include", "");
  if (included_path.empty()) {
    return document;
  }
  if (depth == max_include_depth) {
    root.reject_key("include", fmt::format("is nested more than {} deep", max_include_depth));
  }
  document.erase("include");
  toml::table base = read_with_includes(path.parent_path() / included_path, depth + 1);
  merge_tables(base, std::move(document));
  return base;
}

}  // namespace

toml::table read_workload_document(const std::filesystem::path& path,
                                   const std::vector<std::string>& overrides) {
  try {
    toml::table document = read_with_includes(path, 0);
    for (const std::string& line : overrides) {
      merge_tables(document, toml::parse(line, "override " + quote_bytes(line)));
    }
    return document;
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}: {}", format_location(error.source()), error.description()));
  }
}

const toml::node* WorkloadTable::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_->get(key);
}

template <typename Value>
Value WorkloadTable::get_value(std::string_view key, std::optional<Value> default_value,
                               std::string_view type_name) {
  const toml::node* node = find_node(key);
  std::optional<Value> value = std::move(default_value);
  if (node != nullptr) {
    value = std::is_same_v<Value, double> ? node->value<Value>() : node->value_exact<Value>();
  }
  if (!value) {
    reject_key(key, node == nullptr ? "is required" : fmt::format("must be {}", type_name));
  }
  return *value;
}

double WorkloadTable::get_number(std::string_view key, double minimum, double maximum,
                                 std::optional<double> default_value) {
  const double value = get_value(key, default_value, "a number");
  if (!(value >= minimum && value <= maximum)) {
    reject_key(key, fmt::format("is {}, but must be from {} to {}", value, minimum, maximum));
  }
  return value;
}

std::int64_t WorkloadTable::get_integer(std::string_view key, std::int64_t minimum,
                                        std::int64_t maximum,
                                        std::optional<std::int64_t> default_value) {
  const std::int64_t value = get_value(key, default_value, "an integer");
  get_number(key, static_cast<double>(minimum), static_cast<double>(maximum),
             static_cast<double>(value));
  return value;
}

std::string WorkloadTable::get_string(std::string_view key,
                                      std::optional<std::string> default_value) {
  return get_value(key, std::move(default_value), "a string");
}

bool WorkloadTable::get_boolean(std::string_view key) {
  return get_value<bool>(key, false, "true or false");
}

WorkloadTable WorkloadTable::get_table(std::string_view key) {
  static const toml::table empty_table;
  const toml::node* node = find_node(key);
  if (node != nullptr && !node->is_table()) {
    reject_key(key, "must be a table");
  }
  return {node == nullptr ? empty_table : *node->as_table(),
          fmt::format("{}{}.", key_prefix_, key)};
}

std::vector<WorkloadTable> WorkloadTable::get_table_array(std::string_view key) {
  std::vector<WorkloadTable> tables;
  if (const toml::node* node = find_node(key)) {
    if (!node->is_array_of_tables()) {
      reject_key(key, "must be an array of one or more tables");
    }
    for (const toml::node& element : *node->as_array()) {
      tables.emplace_back(*element.as_table(),
                          fmt::format("{}{}[{}].", key_prefix_, key, tables.size()));
    }
  }
  return tables;
}

std::vector<std::string> WorkloadTable::get_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *table_) {
    keys.emplace_back(key.str());
  }
  return keys;
}

void WorkloadTable::reject_unknown_keys() const {
  for (const std::string& key : get_keys()) {
    if (!known_keys_.contains(key)) {
      reject_key(key, fmt::format("is unknown; expected one of: {}", fmt::join(known_keys_, ", ")));
    }
  }
}

void WorkloadTable::reject_key(std::string_view key, std::string_view reason) const {
  const toml::node* node = table_->get(key);
  throw std::runtime_error(
      fmt::format("{}: {}{} {}", format_location((node != nullptr ? *node : *table_).source()),
                  key_prefix_, key, reason));
}

}  // namespace tandemkv::bench
