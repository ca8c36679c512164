#include "common/config_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <set>
#include <sstream>

#include "common/address.h"
#include "common/check.h"
#include "common/cluster_id.h"
#include "common/config_keys.h"
#include "common/files.h"
#include "common/keys.h"
#include "common/memory_plan.h"
#include "common/name_normalization.h"
#include "common/strong_only_rule.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_config_bytes = 16 * mebibyte;
constexpr std::size_t max_name_bytes = 255;
constexpr std::array<std::string_view, 5> size_units = {"B", "KiB", "MiB", "GiB", "TiB"};

template <typename Value>
concept Numeric = std::is_same_v<Value, Duration> || std::is_enum_v<Value> ||
    (std::is_integral_v<Value> && !std::is_same_v<Value, bool>);

bool is_size_key(std::string_view name) { return name.find("_bytes") != std::string_view::npos; }

Status make_key_error(std::string_view prefix, std::string_view name, std::string_view reason) {
  return make_error(ErrorCode::InvalidArgument, "{}{}: {}", prefix, name, reason);
}

template <Numeric Value>
std::int64_t get_number(Value value) {
  if constexpr (std::is_same_v<Value, Duration>) {
    return value.count();
  } else {
    return static_cast<std::int64_t>(value);
  }
}

std::string format_toml(const auto& node) {
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return text.str();
}

template <Numeric Value>
std::string format_number(std::string_view name, std::int64_t number) {
  if (std::is_same_v<Value, Duration>) {
    return fmt::format("\"{}\"", absl::FormatDuration(absl::Microseconds(number)));
  }
  std::size_t unit_index = 0;
  while (is_size_key(name) && number != 0 && number % 1024 == 0 &&
         unit_index + 1 < size_units.size()) {
    number /= 1024;
    ++unit_index;
  }
  return unit_index == 0 ? std::to_string(number)
                         : fmt::format("\"{}{}\"", number, size_units[unit_index]);
}

template <typename Value>
std::string format_value(std::string_view name, const Value& value) {
  if constexpr (Numeric<Value>) {
    return format_number<Value>(name, get_number(value));
  } else if constexpr (std::is_same_v<Value, std::vector<std::string>>) {
    toml::array array;
    array.insert(array.end(), value.begin(), value.end());
    return format_toml(array);
  } else {
    return format_toml(toml::value<Value>(value));
  }
}

std::optional<std::int64_t> parse_size(std::string_view text) {
  const std::size_t unit_start = std::min(text.find_first_not_of("0123456789 "), text.size());
  const auto* unit = std::find(size_units.begin(), size_units.end(), text.substr(unit_start));
  std::int64_t size = 0;
  if (unit == size_units.end() || !absl::SimpleAtoi({text.data(), unit_start}, &size) ||
      __builtin_mul_overflow(size, std::int64_t{1} << 10 * (unit - size_units.begin()), &size)) {
    return std::nullopt;
  }
  return size;
}

std::optional<std::int64_t> parse_microseconds(const toml::node& node) {
  absl::Duration duration;
  if (node.value_exact<std::int64_t>() != 0 &&
      (!absl::ParseDuration(node.value_or(std::string()), &duration) ||
       duration % absl::Microseconds(1) != absl::ZeroDuration())) {
    return std::nullopt;
  }
  return absl::ToInt64Microseconds(duration);
}

// Each read_value stores node in field and returns an empty string, or returns what it expected.
template <Numeric Value>
std::string read_value(const toml::node& node, std::string_view name, Value& field,
                       ValueRange range) {
  std::optional<std::int64_t> number = node.value_exact<std::int64_t>();
  std::string_view kind = "an integer";
  if (std::is_same_v<Value, Duration>) {
    number = parse_microseconds(node);
    kind = "a duration with a unit (us, ms, s, m or h)";
  } else if (is_size_key(name)) {
    number = number ? number : parse_size(node.value_or(std::string_view()));
    kind = "a byte count, or an integer with a unit (KiB, MiB, GiB or TiB),";
  }
  if (!number || *number < range.min || *number > range.max) {
    return fmt::format("{} from {} to {}", kind, format_number<Value>(name, range.min),
                       format_number<Value>(name, range.max));
  }
  field = static_cast<Value>(*number);
  return {};
}

template <typename Value>
requires(!Numeric<Value>) std::string
    read_value(const toml::node& node, std::string_view, Value& field, ValueRange) {
  if (!node.is<Value>()) {
    return std::is_same_v<Value, bool> ? "true or false" : "a string";
  }
  field = node.ref<Value>();
  return {};
}

std::string read_value(const toml::node& node, std::string_view, std::vector<std::string>& field,
                       ValueRange) {
  const toml::array* array = node.as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>())) {
    return "an array of strings";
  }
  field.clear();
  for (const toml::node& element : *array) {
    field.push_back(element.ref<std::string>());
  }
  return {};
}

std::string describe_node(const toml::node& node) {
  if (!node.is_value()) {
    return node.is_table() ? "a table" : "an array";
  }
  return node.is_string() ? quote_bytes(node.ref<std::string>()) : format_toml(node);
}

Status add_line_number(const toml::node& node, Status error) {
  error.message = fmt::format("line {}: {}", node.source().begin.line, error.message);
  return error;
}

// Stores the values of table in the fields that visit_keys lists.
Status read_table(const toml::table& table, std::string_view prefix, const auto& visit_keys) {
  for (const auto& entry : table) {
    std::optional<std::string> expected;
    visit_keys([&](std::string_view name, auto& field, std::string_view, ValueRange range = {}) {
      if (name == entry.first.str()) {
        expected = read_value(entry.second, name, field, range);
      }
    });
    if (!expected) {
      return make_error(ErrorCode::InvalidArgument, "unknown key {}",
                        quote_bytes(fmt::format("{}{}", prefix, entry.first.str())));
    }
    if (!expected->empty()) {
      return make_key_error(
          prefix, entry.first.str(),
          fmt::format("expected {}, but found {}", *expected, describe_node(entry.second)));
    }
  }
  return {};
}

std::string get_node_prefix(std::size_t index) { return fmt::format("nodes[{}].", index); }

std::string validate_address(const std::string& address) {
  const Result<HostPort> parts = parse_address(address);
  if (!parts.is_ok()) {
    return parts.get_status().message;
  }
  return parts->port == 0 ? "the port must not be 0" : "";
}

// nodes was read from tables.
Status validate_nodes(const std::vector<NodeConfig>& nodes, const toml::array& tables) {
  std::set<NodeId> ids;
  std::set<std::string> addresses;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeConfig& node = nodes[index];
    const auto make_node_error = [&](std::string_view name, std::string_view reason) {
      const toml::node* value = tables[index].as_table()->get(name);
      return add_line_number(value != nullptr ? *value : tables[index],
                             make_key_error(get_node_prefix(index), name, reason));
    };
    if (node.id == NodeId::None || node.address.empty()) {
      return make_node_error(node.id == NodeId::None ? "id" : "address", "is required");
    }
    if (!ids.insert(node.id).second) {
      return make_node_error("id", fmt::format("{} is used twice", node.id));
    }
    if (const std::string reason = validate_address(node.address); !reason.empty()) {
      return make_node_error("address", reason);
    }
    if (!addresses.insert(normalize_address(node.address)).second) {
      return make_node_error("address", quote_bytes(node.address) + " is used twice");
    }
    if (const std::string reason = validate_address(node.metrics_address);
        !node.metrics_address.empty() && !reason.empty()) {
      return make_node_error("metrics_address", reason);
    }
  }
  return {};
}

Status read_nodes(const toml::node& nodes, ClusterConfig& config) {
  if (!nodes.is_array_of_tables()) {
    return make_key_error("", "nodes", "expected one [[nodes]] table per node");
  }
  config.nodes.clear();
  for (const toml::node& table : *nodes.as_array()) {
    const std::string prefix = get_node_prefix(config.nodes.size());
    NodeConfig& node = config.nodes.emplace_back();
    node.line_number = table.source().begin.line;
    if (Status status = read_table(*table.as_table(), prefix,
                                   [&](const auto& visit) { visit_node_keys(node, visit); });
        !status.is_ok()) {
      return status;
    }
  }
  return validate_nodes(config.nodes, *nodes.as_array());
}

// Settings that have their default follow a change of memory_bytes, unless table names them.
Status read_settings(toml::table& table, Settings& settings) {
  for (const char* name : removed_settings_keys) {
    table.erase(name);
  }
  const auto read_keys = [&] {
    return read_table(table, "settings.",
                      [&](const auto& visit) { visit_settings_keys(settings, visit); });
  };
  const std::size_t old_memory_bytes = settings.memory_bytes;
  if (Status status = read_keys(); !status.is_ok()) {
    return status;
  }
  set_memory_bytes(settings, std::exchange(settings.memory_bytes, old_memory_bytes));
  return read_keys();
}

void erase_unknown_keys(toml::table& table, const auto& visit_keys) {
  std::set<std::string_view> names = {"nodes"};
  visit_keys([&](std::string_view name, auto&&...) { names.insert(name); });
  for (auto item = table.begin(); item != table.end();) {
    item = names.contains(item->first.str()) ? std::next(item) : table.erase(item);
  }
}

// A node's file must have no unknown key. Others also read the files of later releases.
enum class Reader { Node, Gateway, Client };

void keep_client_keys(toml::table& document, Reader reader) {
  const ClusterConfig config;
  const NodeConfig node;
  const auto names = reader == Reader::Gateway
                         ? std::vector{"memory_bytes", "poll_duration", "slow_request_threshold"}
                         : std::vector{"datagram_clients"};
  toml::table settings;
  for (const char* name : names) {
    if (const toml::node* value = document["settings"][name].node()) {
      settings.insert(name, *value);
    }
  }
  erase_unknown_keys(document, [&](const auto& visit) { visit_cluster_keys(config, visit); });
  document.insert("settings", std::move(settings));
  if (document["nodes"].is_array_of_tables()) {
    for (toml::node& table : *document["nodes"].as_array()) {
      erase_unknown_keys(*table.as_table(),
                         [&](const auto& visit) { visit_node_keys(node, visit); });
    }
  }
}

// Overwrites the fields of config that text mentions.
Status read_document(std::string_view text, ClusterConfig& config, Reader reader = Reader::Node) {
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::InvalidArgument, "line {}, column {}: {}",
                      error.source().begin.line, error.source().begin.column, error.description());
  }
  if (reader != Reader::Node) {
    keep_client_keys(document, reader);
  }
  if (toml::node* settings = document.get("settings")) {
    Status status = !settings->is_table()
                        ? make_key_error("", "settings", "expected a [settings] table")
                        : read_settings(*settings->as_table(), config.settings);
    if (!status.is_ok()) {
      return status;
    }
    document.erase("settings");
  }
  if (const toml::node* nodes = document.get("nodes")) {
    if (Status status = read_nodes(*nodes, config); !status.is_ok()) {
      return status;
    }
    document.erase("nodes");
  }
  return read_table(document, "", [&](const auto& visit) { visit_cluster_keys(config, visit); });
}

// Checks what the types and ranges of single keys do not.
Status validate_constraints(const ClusterConfig& config) {
  if (config.name.empty() || config.name.size() > max_name_bytes) {
    return make_key_error("", "name", fmt::format("expected 1 to {} bytes", max_name_bytes));
  }
  if (!config.cluster_id.empty() && config.cluster_id != any_cluster_id &&
      get_configured_cluster_id(config) <= ClusterId::Legacy) {
    return make_key_error("", "cluster_id",
                          "expected the 16 hexadecimal digits that `tandemkv status` prints, or "
                          "\"any\", but found " +
                              quote_bytes(config.cluster_id));
  }
  if (config.replica_count % 2 == 0) {
    return make_key_error("", "replica_count",
                          fmt::format("expected 1, 3 or 5, but found {}", config.replica_count));
  }
  for (const std::string& pattern : config.strong_only_fields) {
    if (!StrongOnlyRule(pattern).is_valid()) {
      return make_key_error("", "strong_only_fields",
                            quote_bytes(pattern) +
                                " lacks a field or has '*' before its end; expected FIELD or "
                                "FIELD_PREFIX*, optionally after KEY_PREFIX*/");
    }
  }
  if (const Status status = check_memory_plan(config.settings); !status.is_ok()) {
    return make_key_error("settings.", "memory_bytes", status.message);
  }
  if (config.settings.failure_timeout <= config.settings.heartbeat_interval) {
    return make_key_error("settings.", "failure_timeout", "must exceed heartbeat_interval");
  }
  // Heartbeats are sent only in ticks.
  if (config.settings.failure_timeout <= config.settings.tick_interval) {
    return make_key_error("settings.", "failure_timeout", "must exceed tick_interval");
  }
  const auto founder_count = std::count_if(config.nodes.begin(), config.nodes.end(),
                                           [](const NodeConfig& node) { return node.is_founder; });
  if (founder_count < config.replica_count) {
    return make_key_error("", "nodes",
                          fmt::format("replica_count={} needs as many founder nodes, but found {}",
                                      config.replica_count, founder_count));
  }
  return {};
}

struct FormattedKey {
  std::string assignment;
  std::string_view description;
};

auto make_key_formatter(std::vector<FormattedKey>& keys) {
  return [&keys](std::string_view name, const auto& field, std::string_view description,
                 ValueRange = {}) {
    keys.push_back({fmt::format("{} = {}\n", name, format_value(name, field)), description});
  };
}

Result<ClusterConfig> parse_text(std::string_view text, Reader reader) {
  ClusterConfig config;
  Status status = read_document(text, config, reader);
  if (status.is_ok()) {
    status = validate_constraints(config);
  }
  if (!status.is_ok()) {
    return status;
  }
  return config;
}

Result<ClusterConfig> load_file(const std::filesystem::path& path, Reader reader) {
  const Result<std::string> text = read_file(path, max_config_bytes);
  if (!text.is_ok()) {
    return Status{ErrorCode::InvalidArgument, text.get_status().message};
  }
  Result<ClusterConfig> config = parse_text(*text, reader);
  if (!config.is_ok()) {
    return make_error(ErrorCode::InvalidArgument, "{}: {}", path.native(),
                      config.get_status().message);
  }
  if (!config->credentials_directory.empty()) {
    config->credentials_directory =
        std::filesystem::absolute(path).parent_path() / config->credentials_directory;
  }
  return config;
}

}  // namespace

Result<ClusterConfig> load_config(const std::filesystem::path& path) {
  return load_file(path, Reader::Node);
}

Result<ClusterConfig> load_client_config(const std::filesystem::path& path) {
  return load_file(path, Reader::Client);
}

Result<ClusterConfig> load_gateway_config(const std::filesystem::path& path) {
  return load_file(path, Reader::Gateway);
}

Result<ClusterConfig> parse_config(std::string_view text) { return parse_text(text, Reader::Node); }

Status validate_config(const ClusterConfig& config) {
  Status status = parse_config(format_config(config)).get_status();
  if (status.message.starts_with("line ")) {  // The user has no file with that line.
    status.message.erase(0, status.message.find(": ") + 2);
  }
  return status;
}

std::string format_config(const ClusterConfig& config) {
  std::string text = "# TandemKV cluster configuration. Nodes and clients read the same file.\n";
  std::vector<FormattedKey> keys;
  visit_cluster_keys(config, make_key_formatter(keys));
  for (const FormattedKey& key : keys) {
    // The creation of the cluster adds the key.
    if (!config.cluster_id.empty() || !key.assignment.starts_with("cluster_id ")) {
      text += fmt::format("\n# {}\n{}", key.description, key.assignment);
    }
  }

  text += "\n[settings]\n";
  keys.clear();
  std::vector<FormattedKey> defaults;
  Settings default_settings{.memory_bytes = config.settings.memory_bytes};
  default_settings.memory_bytes = Settings().memory_bytes;
  visit_settings_keys(config.settings, make_key_formatter(keys));
  visit_settings_keys(default_settings, make_key_formatter(defaults));
  for (std::size_t index = 0; index < keys.size(); ++index) {
    text += fmt::format("\n# {}\n{}{}", keys[index].description,
                        keys[index].assignment == defaults[index].assignment ? "# " : "",
                        keys[index].assignment);
  }

  text += "\n# Keys of a node:\n";
  defaults.clear();
  const NodeConfig default_node;
  visit_node_keys(default_node, [&](std::string_view name, const auto& field,
                                    std::string_view description, ValueRange = {}) {
    text += fmt::format("#   {}: {}\n", name, description);
    make_key_formatter(defaults)(name, field, description);
  });
  for (const NodeConfig& node : config.nodes) {
    text += "\n[[nodes]]\n";
    keys.clear();
    visit_node_keys(node, make_key_formatter(keys));
    for (std::size_t index = 0; index < keys.size(); ++index) {
      text += keys[index].assignment == defaults[index].assignment ? "" : keys[index].assignment;
    }
  }
  return text;
}

Status write_config(const std::filesystem::path& path, const ClusterConfig& config) {
  const Status status = validate_config(config);
  return status.is_ok() ? replace_file(path, format_config(config)) : status;
}

ClusterId get_configured_cluster_id(const ClusterConfig& config) {
  return parse_cluster_id(config.cluster_id).value_or(ClusterId::None);
}

Status write_cluster_id(const std::filesystem::path& path, ClusterId cluster_id) {
  struct stat attributes = {};
  if (::stat(path.c_str(), &attributes) != 0 || ::access(path.c_str(), W_OK) != 0) {
    return make_file_error("cannot write", path);
  }
  if (!S_ISREG(attributes.st_mode)) {
    return make_error(ErrorCode::InvalidArgument, "{} is not a regular file", path.native());
  }
  if (::getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0 ||
      (::geteuid() != 0 &&
       (attributes.st_uid != ::geteuid() ||
        (attributes.st_gid != ::getegid() && ::group_member(attributes.st_gid) == 0)))) {
    return make_error(ErrorCode::IoError, "a replacement of {} would lose its owner or its ACL",
                      path.native());
  }
  Result<std::string> text = read_file(path, max_config_bytes);
  if (Status status = text.is_ok() ? parse_config(*text).get_status() : text.get_status();
      !status.is_ok()) {
    return status;
  }
  if (constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
      text->starts_with(byte_order_mark)) {
    text->erase(0, byte_order_mark.size());
  }
  std::vector<std::string> lines = absl::StrSplit(*text, '\n');
  auto position = lines.begin();
  const toml::table document = toml::parse(*text);
  if (const toml::node* value = document.get("cluster_id")) {
    position = lines.erase(lines.begin() + value->source().begin.line - 1,
                           lines.begin() + value->source().end.line);
  }
  if (cluster_id != ClusterId::None) {
    lines.insert(position, fmt::format("cluster_id = \"{}\"", format_cluster_id(cluster_id)));
  }
  const std::filesystem::path target = canonical(path);
  Status status = replace_file(target, absl::StrJoin(lines, "\n"), attributes.st_mode & ALLPERMS);
  if (status.is_ok() && (::chmod(target.c_str(), attributes.st_mode & ALLPERMS) != 0 ||
                         ::chown(target.c_str(), attributes.st_uid, attributes.st_gid) != 0)) {
    return make_file_error("cannot restore the owner and permissions of", path);
  }
  return status;
}

std::vector<std::string> list_config_assignments(const ClusterConfig& config) {
  std::vector<std::string> assignments;
  const auto make_visitor = [&](std::string_view prefix) {
    return [&assignments, prefix](std::string_view name, const auto& field, std::string_view,
                                  ValueRange = {}) {
      assignments.push_back(fmt::format("{}{}={}", prefix, name, format_value(name, field)));
    };
  };
  visit_cluster_keys(config, make_visitor(""));
  visit_settings_keys(config.settings, make_visitor("settings."));
  return assignments;
}

Status apply_config_assignment(ClusterConfig& config, std::string_view assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::InvalidArgument, "{} is not KEY=VALUE", quote_bytes(assignment));
  }
  // A shell removes the quotes of a string, so a value that is not TOML is a string.
  std::string value(assignment.substr(separator + 1));
  absl::StripAsciiWhitespace(&value);
  try {
    static_cast<void>(toml::parse("value=" + value));
  } catch (const toml::parse_error&) {
    value = format_value("", value);
  }
  return read_document(fmt::format("{}={}", assignment.substr(0, separator), value), config);
}

}  // namespace tandemkv
