#include "common/hosts_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include <algorithm>
#include <boost/tokenizer.hpp>
#include <map>
#include <set>

#include "common/address.h"
#include "common/check.h"
#include "common/keys.h"
#include "common/name_normalization.h"

namespace tandemkv {
namespace {

constexpr std::int64_t max_nodes_per_host = 256;
constexpr std::string_view digits = "0123456789";

struct HostLine {
  int number = 0;
  HostEntry entry;
};

Status make_line_error(int line_number, std::string_view reason) {
  return make_error(ErrorCode::InvalidArgument, "line {}: {}", line_number, reason);
}

// Returns the size of line if it has no comment. A '#' inside a name starts none, nor does that of
// a spreadsheet's error value, such as #N/A.
std::size_t find_comment(const std::string& line) {
  const std::size_t offset = std::min(line.find('#'), line.size());
  if (offset == line.size() || offset == line.find_first_not_of(" \t")) {
    return offset;
  }
  const char previous = line[offset - 1];
  const bool is_error_value = previous != ' ' && absl::ascii_isupper(line[offset + 1]);
  return absl::ascii_isalnum(previous) || is_error_value ? line.size() : offset;
}

// Only commas and semicolons delimit an empty column, since tabs and blanks also align text.
std::vector<std::string> split_columns(std::string line) {
  line.resize(find_comment(line));
  absl::StripAsciiWhitespace(&line);
  const bool is_csv = line.find_first_of(",;") != std::string::npos;
  const char* whitespace = line.find('\t') != std::string::npos ? "\t" : " ";
  const boost::escaped_list_separator<char> separator("", is_csv ? ",;" : whitespace, "\"'");
  std::vector<std::string> columns;
  for (std::string column : boost::tokenizer(line, separator)) {
    absl::StripAsciiWhitespace(&column);
    if (is_csv || !column.empty()) {
      columns.push_back(std::move(column));
    }
  }
  while (!columns.empty() && columns.back().empty()) {
    columns.pop_back();
  }
  return columns;
}

bool is_column_title(const std::string& column) {
  static const std::set<std::string> title_words = {
      "addr",     "address",   "addresses", "availability", "availabilityzone",
      "az",       "center",    "data",      "datacenter",   "dc",
      "dns",      "domain",    "failure",   "fqdn",         "host",
      "hostname", "hostnames", "hosts",     "id",           "instance",
      "ip",       "ipaddress", "location",  "machine",      "machines",
      "name",     "node",      "nodes",     "private",      "rack",
      "region",   "server",    "servers",   "site",         "zone",
      "zones"};
  const std::vector<std::string> words = absl::StrSplit(normalize_zone(column), '-');
  return std::all_of(words.begin(), words.end(),
                     [](const std::string& word) { return title_words.contains(word); });
}

// Each of these returns the reason for which a column is invalid, or an empty string.
std::string check_host(const std::string& host) {
  if (std::count(host.begin(), host.end(), ':') == 1 || host.find("]:") != std::string::npos) {
    return "HOST must not have a port; use --base-port";
  }
  // The resolver would read 010.0.0.1 as 8.0.0.1, and 0xa.0.0.1 or a row number as an address.
  in_addr address{};
  if (!parse_address(format_address(host, 1)).is_ok() ||
      std::none_of(host.begin(), host.end(), absl::ascii_isalnum) ||
      ((host.find_first_not_of("0123456789.") == std::string::npos ||
        inet_aton(host.c_str(), &address) != 0) &&
       inet_pton(AF_INET, host.c_str(), &address) != 1)) {
    return fmt::format("HOST {} is not a host name or an IP address", quote_bytes(host));
  }
  return {};
}

std::string check_zone(const std::string& zone, bool is_last_column) {
  const auto is_zone_character = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_./: ").find(character) != std::string_view::npos;
  };
  if (!std::all_of(zone.begin(), zone.end(), is_zone_character) ||
      std::none_of(zone.begin(), zone.end(), absl::ascii_isalnum)) {
    return fmt::format("ZONE {} must consist of ASCII letters or digits, and any of \"-_./: \"",
                       quote_bytes(zone));
  }
  if (is_last_column && zone.find_first_not_of(digits, zone.rfind(' ') + 1) == std::string::npos) {
    return fmt::format("the number in {} can be ZONE or NODES_ON_HOST; give all three columns",
                       quote_bytes(zone));
  }
  return {};
}

Result<HostLine> parse_columns(int line_number, const std::vector<std::string>& columns,
                               std::int64_t default_node_count) {
  const HostEntry entry{
      normalize_host(columns[0]), columns.size() > 1 ? normalize_host(columns[1]) : "",
      columns.size() > 2 ? parse_integer(columns[2]).value_or(0) : default_node_count};
  for (const std::string& column : {entry.host, entry.zone}) {
    if (is_column_title(column)) {
      return make_line_error(
          line_number,
          fmt::format("{} is a column title; start a header line with #", quote_bytes(column)));
    }
  }
  if (columns.size() > 3 || entry.node_count < 1 || entry.node_count > max_nodes_per_host) {
    return make_line_error(
        line_number,
        fmt::format("expected HOST [ZONE [NODES_ON_HOST]] with NODES_ON_HOST from 1 to {}",
                    max_nodes_per_host));
  }
  std::string reason = check_host(entry.host);
  if (reason.empty() && !entry.zone.empty()) {
    reason = check_zone(entry.zone, columns.size() == 2);
  }
  if (!reason.empty()) {
    return make_line_error(line_number, reason);
  }
  return HostLine{line_number, entry};
}

Status check_distinct_hosts(const std::vector<HostLine>& lines) {
  std::map<std::string, int> line_numbers;
  for (const auto& [number, entry] : lines) {
    if (const auto [first, is_new] = line_numbers.emplace(entry.host, number); !is_new) {
      return make_line_error(number, fmt::format("host {} is listed twice; see line {}",
                                                 quote_bytes(entry.host), first->second));
    }
  }
  for (const auto& [number, entry] : lines) {
    const auto short_name = line_numbers.find(entry.host.substr(0, entry.host.find('.')));
    if (short_name != line_numbers.end() && short_name->second != number) {
      return make_line_error(
          short_name->second,
          fmt::format("host {} can be the machine {} of line {}; give its full name",
                      quote_bytes(short_name->first), quote_bytes(entry.host), number));
    }
  }
  return {};
}

// Finds a line that is valid by itself, but is unlike the others.
Status check_uniform_lines(const std::vector<HostLine>& lines) {
  const auto is_plain_word = [](const HostLine& line) {
    return line.entry.host != "localhost" &&
           line.entry.host.find_first_of("0123456789.:") == std::string::npos;
  };
  if (lines.size() > 2 && is_plain_word(lines.front()) &&
      std::none_of(lines.begin() + 1, lines.end(), is_plain_word)) {
    return make_line_error(
        lines.front().number,
        fmt::format("{} can be a title; start a header line with #, or list that machine later",
                    quote_bytes(lines.front().entry.host)));
  }
  const auto has_zone = [](const HostLine& line) { return !line.entry.zone.empty(); };
  const auto with_zone = std::find_if(lines.begin(), lines.end(), has_zone);
  const auto without_zone = std::find_if_not(lines.begin(), lines.end(), has_zone);
  if (with_zone != lines.end() && without_zone != lines.end()) {
    return make_line_error(without_zone->number,
                           fmt::format("ZONE is empty, but line {} has one", with_zone->number));
  }
  return {};
}

}  // namespace

Result<std::vector<HostEntry>> parse_hosts_file(std::string_view text,
                                                std::int64_t default_node_count) {
  if (text.find('\0') != std::string_view::npos) {
    return make_line_error(1, "the file has zero bytes, as UTF-16 does; save it as UTF-8");
  }
  // Concatenated files have a byte order mark in the middle.
  const std::string plain_text = absl::StrReplaceAll(
      std::string(text), {{"\xEF\xBB\xBF", ""}, {"\r\n", "\n"}, {"\r", "\n"}, {"\xC2\xA0", " "}});
  std::vector<HostLine> lines;
  int line_number = 0;
  for (const absl::string_view line : absl::StrSplit(plain_text, '\n')) {
    ++line_number;
    const std::vector<std::string> columns = split_columns(std::string(line));
    // Any other header may name the columns in another order.
    if (columns.empty() ||
        (columns.size() > 1 && normalize_host(columns[0]) == "host" &&
         normalize_host(columns[1]) == "zone" &&
         (columns.size() == 2 || normalize_host(columns[2]).starts_with("node")))) {
      continue;
    }
    Result<HostLine> parsed_line = parse_columns(line_number, columns, default_node_count);
    if (!parsed_line.is_ok()) {
      return parsed_line.get_status();
    }
    lines.push_back(std::move(*parsed_line));
  }
  for (const auto check_lines : {check_uniform_lines, check_distinct_hosts}) {
    if (Status status = check_lines(lines); !status.is_ok()) {
      return status;
    }
  }
  std::vector<HostEntry> entries;
  std::map<std::string, std::string> zone_spellings;
  for (HostLine& line : lines) {
    std::string& zone = line.entry.zone;
    zone = zone_spellings.emplace(normalize_zone(zone), zone).first->second;
    entries.push_back(std::move(line.entry));
  }
  return entries;
}

}  // namespace tandemkv
