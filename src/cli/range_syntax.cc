#include "cli/range_syntax.h"

#include <charconv>
#include <map>
#include <utility>

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

// Removes the bytes up to the first separator from text, and returns them without it.
std::string_view take_term(std::string_view& text, std::string_view separator) {
  const std::string_view term = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), term.size() + separator.size()));
  return term;
}

bool parse_number(std::string_view text, auto& number, auto... base) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
  return error == std::errc() && end == text.end();
}

bool parse_bound(std::string_view text, Range::Unit unit, std::optional<Range::Bound>& bound) {
  if (text.empty()) {
    return true;
  }
  bound = Range::Bound{.is_exclusive = text.starts_with('(')};
  bound->name = text.substr(bound->is_exclusive ? 1 : 0);
  return unit == Range::Unit::Name ||
         (unit == Range::Unit::Score ? parse_number(bound->name, bound->score)
                                     : parse_number(bound->name, bound->integer));
}

bool parse_cursor(std::string_view text, std::string& cursor) {
  for (std::uint8_t byte = 0; text.size() >= 2 && parse_number(text.substr(0, 2), byte, 16);
       text.remove_prefix(2)) {
    cursor += static_cast<char>(byte);
  }
  return text.empty();
}

bool parse_term(std::string_view term, Range& range) {
  static const std::map<std::string_view, Range::Unit> units = {
      {"index", Range::Unit::Index},
      {"score", Range::Unit::Score},
      {"name", Range::Unit::Name},
      {"sequence", Range::Unit::SequenceNumber}};
  if (term == "descending") {
    range.direction = Direction::Descending;
  }
  if (term == "descending" || term == "all") {
    return true;
  }
  const std::string_view name = take_term(term, "=");
  if (name == "limit" || name == "offset") {
    return parse_number(term, name == "limit" ? range.limit : range.offset);
  }
  if (name == "cursor") {
    return parse_cursor(term, range.cursor);
  }
  if (!units.contains(name) || term.find("..") == std::string_view::npos || range.minimum ||
      range.maximum) {
    return false;
  }
  range.unit = units.at(name);
  return parse_bound(take_term(term, ".."), range.unit, range.minimum) &&
         parse_bound(term, range.unit, range.maximum);
}

}  // namespace

Result<ScoreArgument> parse_score_argument(std::string_view text) {
  static const std::map<std::string_view, unsigned> flags = {{"if-absent", ScoreFlags::if_absent},
                                                             {"if-present", ScoreFlags::if_present},
                                                             {"if-greater", ScoreFlags::if_greater},
                                                             {"if-less", ScoreFlags::if_less}};
  ScoreArgument argument;
  if (const std::string_view number = take_term(text, ","); !parse_number(number, argument.score)) {
    return make_error(ErrorCode::InvalidArgument, "SCORE is {}, not a number", quote_bytes(number));
  }
  while (!text.empty()) {
    const std::string_view name = take_term(text, ",");
    if (!flags.contains(name)) {
      return make_error(
          ErrorCode::InvalidArgument,
          "SCORE has the condition {}; expected if-absent, if-present, if-greater or if-less",
          quote_bytes(name));
    }
    argument.flags |= flags.at(name);
  }
  return argument;
}

Result<Range> parse_range(std::string_view text) {
  Range range;
  do {
    if (const std::string_view term = take_term(text, ","); !parse_term(term, range)) {
      return make_error(ErrorCode::InvalidArgument,
                        "RANGE has the term {}; expected all, descending, limit=N, offset=N, "
                        "cursor=HEX, or one of index, score, name and sequence with =MIN..MAX",
                        quote_bytes(term));
    }
  } while (!text.empty());
  return range;
}

std::string format_cursor(std::string_view cursor) {
  std::string term = "cursor=";
  for (const unsigned char byte : cursor) {
    term += fmt::format("{:02x}", byte);
  }
  return term;
}

}  // namespace tandemkv
