#include "checker/file/history_reader.h"

#include <simdjson.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <limits>
#include <stdexcept>

#include "checker/format_names.h"
#include "checker/history_writer.h"
#include "common/check.h"
#include "common/keys.h"

namespace tandemkv::checker {
namespace {

using Json = simdjson::dom::element;

// The functions below throw std::exception for a malformed line.
template <typename Scalar>
Scalar get_required(Json object, std::string_view name) {
  Scalar scalar{};
  if (object[name].get(scalar) != simdjson::SUCCESS) {
    throw std::runtime_error(fmt::format("member \"{}\" is missing or has the wrong type", name));
  }
  return scalar;
}

bool has_member(Json object, std::string_view name) {
  return object[name].error() != simdjson::NO_SUCH_FIELD;
}

template <typename Scalar>
Scalar get_optional(Json object, std::string_view name) {
  return has_member(object, name) ? get_required<Scalar>(object, name) : Scalar{};
}

std::uint32_t get_uint32(Json object, std::string_view name) {
  const auto number = get_optional<std::uint64_t>(object, name);
  if (number > std::numeric_limits<std::uint32_t>::max()) {
    throw std::runtime_error(fmt::format("{}={} is not below 2^32", name, number));
  }
  return static_cast<std::uint32_t>(number);
}

Timestamp get_time(Json object, std::string_view name) {
  const auto time = get_optional<std::int64_t>(object, name);
  if (time < 0 || time >= std::int64_t{1} << 62) {
    throw std::runtime_error(fmt::format("{}={} is outside 0 to 2^62", name, time));
  }
  return Timestamp(time);
}

template <typename Enumeration, std::size_t size>
Enumeration get_enumeration(Json object, std::string_view name,
                            const NameTable<Enumeration, size>& table) {
  const auto text = get_required<std::string_view>(object, name);
  if (const std::optional<Enumeration> value = find_value(table, text)) {
    return *value;
  }
  throw std::runtime_error(fmt::format("{}={} is unknown", name, quote_bytes(text)));
}

template <typename ParseItem>
auto get_array(Json object, std::string_view name, ParseItem parse_item) {
  std::vector<decltype(parse_item(object))> items;
  if (has_member(object, name)) {
    const auto array = get_required<simdjson::dom::array>(object, name);
    items.reserve(array.size());
    for (const Json item : array) {
      items.push_back(parse_item(item));
    }
  }
  return items;
}

std::string decode_bytes(std::string_view text) {
  std::string bytes;
  for (std::size_t escape = 0; (escape = text.find('%')) != std::string_view::npos;
       text.remove_prefix(escape + 3)) {
    const std::string_view digits = text.substr(escape + 1, 2);
    std::uint8_t byte = 0;
    if (digits.size() != 2 ||
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
      throw std::runtime_error(fmt::format("{} has an invalid %XX escape", quote_bytes(text)));
    }
    bytes.append(text.substr(0, escape)).push_back(static_cast<char>(byte));
  }
  bytes.append(text);
  return bytes;
}

std::string get_bytes(Json object, std::string_view name) {
  return decode_bytes(get_optional<std::string_view>(object, name));
}

std::string parse_element(Json element) { return decode_bytes(std::string_view(element)); }
std::uint64_t parse_number(Json number) { return std::uint64_t(number); }

RecordedOperation parse_operation(Json object) {
  return {get_enumeration(object, "kind", operation_names),
          get_uint32(object, "skip_count"),
          get_optional<std::int64_t>(object, "integer"),
          get_bytes(object, "key"),
          get_bytes(object, "field"),
          get_bytes(object, "value")};
}

Field parse_field(Json object) {
  return {get_bytes(object, "name"), has_member(object, "elements"), get_bytes(object, "value"),
          get_array(object, "elements", parse_element)};
}

OperationResult parse_result(Json object) {
  return {has_member(object, "value") ? std::optional(get_bytes(object, "value")) : std::nullopt,
          get_array(object, "elements", parse_element), get_array(object, "fields", parse_field),
          get_optional<bool>(object, "skipped")};
}

Change parse_change(Json object) {
  return {get_enumeration(object, "kind", change_names), get_bytes(object, "field"),
          get_bytes(object, "value"), get_optional<std::int64_t>(object, "integer")};
}

HistoryHeader parse_header(Json object) {
  if (get_required<std::string_view>(object, "type") != "tandemkv_history" ||
      get_required<std::int64_t>(object, "version") != history_format_version) {
    throw std::runtime_error(fmt::format(
        "expected a header with type \"tandemkv_history\" and version {}", history_format_version));
  }
  HistoryHeader header{get_uint32(object, "shard_count"),
                       get_enumeration(object, "initial_state", initial_state_names),
                       get_time(object, "max_clock_error"),
                       get_array(object, "sampled_shards", [](Json shard) {
                         return static_cast<std::uint32_t>(parse_number(shard));
                       })};
  header.has_delivery_order = get_optional<bool>(object, "has_delivery_order");
  header.has_merged_requests = get_optional<bool>(object, "has_merged_requests");
  if (has_member(object, "max_expiry_error")) {
    header.max_expiry_error = get_time(object, "max_expiry_error");
  }
  if (header.shard_count == 0) {
    throw std::runtime_error("shard_count is missing or 0");
  }
  std::sort(header.sampled_shards.begin(), header.sampled_shards.end());
  if (!header.sampled_shards.empty() && header.sampled_shards.back() >= header.shard_count) {
    throw std::runtime_error(fmt::format("sampled shard {} is not below shard_count={}",
                                         header.sampled_shards.back(), header.shard_count));
  }
  return header;
}

void merge_header(const HistoryHeader& header, HistoryHeader& merged) {
  if (header.shard_count != merged.shard_count || header.sampled_shards != merged.sampled_shards) {
    throw std::runtime_error("shard_count or sampled_shards differs from that of the first file");
  }
  merged.initial_state = std::max(merged.initial_state, header.initial_state);
  merged.has_delivery_order &= header.has_delivery_order;
  merged.has_merged_requests |= header.has_merged_requests;
  merged.max_clock_error = std::max(merged.max_clock_error, header.max_clock_error);
  merged.max_expiry_error = merged.max_expiry_error && header.max_expiry_error
                                ? std::max(merged.max_expiry_error, header.max_expiry_error)
                                : std::nullopt;
}

void parse_event(Json object, std::uint64_t file_index, History& history) {
  const auto type = get_required<std::string_view>(object, "type");
  const Timestamp time = get_time(object, "time");
  const SessionKey session{file_index << 32 | get_uint32(object, "client"),
                           get_optional<std::uint64_t>(object, "session")};
  const auto request_number = get_optional<std::uint64_t>(object, "request");
  if (type == "invoke") {
    history.invocations.push_back({time, session, request_number,
                                   get_enumeration(object, "consistency", consistency_names),
                                   get_array(object, "operations", parse_operation)});
  } else if (type == "notification") {
    history.notifications.push_back(
        {time,
         {session.client, get_required<std::uint64_t>(object, "subscription")},
         get_enumeration(object, "kind", notification_names),
         get_bytes(object, "key"),
         get_optional<std::uint64_t>(object, "index"),
         get_array(object, "changes", parse_change)});
  } else if (type == "split") {
    history.header.has_splits = true;
  } else if (type == "client_crash") {
    history.client_crashes.push_back({time, session.client});
  } else if (type == "majority_loss") {
    history.majority_losses.push_back(
        {time, get_time(object, "end_time"),
         has_member(object, "shard") ? std::optional(get_uint32(object, "shard")) : std::nullopt});
  } else {
    history.outcomes.push_back(
        {get_enumeration(object, "type", outcome_names),
         has_member(object, "status") ? get_enumeration(object, "status", status_names)
                                      : ErrorCode::Ok,
         get_uint32(object, "failed_index"), time, session, request_number,
         get_optional<std::uint64_t>(object, "handoff"), get_array(object, "results", parse_result),
         get_array(object, "lost", parse_number)});
  }
}

Status read_file(const std::filesystem::path& path, std::uint64_t file_index, History& history) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  std::ifstream stream(path, std::ios::binary);
  simdjson::dom::parser parser;
  bool has_header = false;
  std::string line;
  for (std::size_t line_number = 1; std::getline(stream, line); ++line_number) {
    if (line.starts_with(byte_order_mark)) {
      line.erase(0, byte_order_mark.size());
    }
    if (line.empty() || line == "\r") {
      continue;
    }
    try {
      auto parsed = parser.parse(line);
      if (parsed.error() != simdjson::SUCCESS && stream.eof()) {
        break;
      }
      if (std::exchange(has_header, true)) {
        parse_event(parsed.value(), file_index, history);
      } else if (file_index == 0) {
        history.header = parse_header(parsed.value());
      } else {
        merge_header(parse_header(parsed.value()), history.header);
      }
    } catch (const std::exception& error) {
      return make_error(ErrorCode::InvalidArgument, "{}:{}: {}", path.string(), line_number,
                        error.what());
    }
  }
  if (!stream.eof()) {
    return make_error(ErrorCode::IoError, "{}: cannot be read", path.string());
  }
  return has_header ? Status{}
                    : make_error(ErrorCode::InvalidArgument, "{}: has no header", path.string());
}

}  // namespace

Result<History> read_history_files(const std::vector<std::filesystem::path>& paths) {
  History history;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (Status status = read_file(paths[index], index, history); !status.is_ok()) {
      return status;
    }
  }
  return history;
}

}  // namespace tandemkv::checker
