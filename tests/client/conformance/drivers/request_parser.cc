#include "tests/client/conformance/drivers/request_parser.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <bit>
#include <functional>
#include <map>
#include <utility>
#include <vector>

namespace tandemkv {
namespace {

using Words = std::vector<std::string>;
using BuilderFunction = std::function<void(Request&, const Words&)>;

std::int64_t parse_integer(const std::string& word) { return std::stoll(word.substr(1)); }

double parse_score(const std::string& word) { return std::bit_cast<double>(parse_integer(word)); }

void apply_range_function(Range& range, const Words& words) {
  const std::string& name = words[0];
  if (name == "select_indexes") {
    range = Range::select_indexes(parse_integer(words[1]), parse_integer(words[2]));
  } else if (name == "select_sequence_numbers") {
    range = Range::select_sequence_numbers(parse_integer(words[1]), parse_integer(words[2]));
  } else if (name == "select_scores") {
    range = Range::select_scores(parse_score(words[1]), parse_score(words[2]));
  } else if (name == "select_names") {
    range = Range::select_names(parse_text(words[1]), parse_text(words[2]));
  } else if (name == "select_names_from") {
    range = Range::select_names(parse_text(words[1]));
  } else if (name == "exclude_minimum" && range.minimum) {
    range.minimum->is_exclusive = true;
  } else if (name == "exclude_maximum" && range.maximum) {
    range.maximum->is_exclusive = true;
  } else if (name == "with_direction") {
    range.set_direction(static_cast<Direction>(parse_integer(words[1])));
  } else if (name == "with_cursor") {
    range.set_cursor(parse_text(words[1]));
  } else if (name == "with_offset") {
    range.offset = parse_integer(words[1]);
  } else if (name == "with_limit") {
    range.set_limit(parse_integer(words[1]));
  } else if (name == "delete_empty_list") {
    range.deletes_empty_list = true;
  }
}

template <typename Argument>
auto parse_argument(const std::string& word) {
  if constexpr (std::is_same_v<Argument, std::string_view>) {
    return parse_text(word);
  } else if constexpr (std::is_same_v<Argument, double>) {
    return parse_score(word);
  } else if constexpr (std::is_same_v<Argument, const Range&>) {
    Range range;
    for (const std::string& call : Words(absl::StrSplit(word.substr(1), ';'))) {
      apply_range_function(range, absl::StrSplit(call, ':'));
    }
    return range;
  } else {
    return static_cast<Argument>(parse_integer(word));
  }
}

template <typename... Arguments>
BuilderFunction bind_builder(Request& (Request::*function)(Arguments...)) {
  return [function](Request& request, const Words& words) {
    [&]<std::size_t... indexes>(std::index_sequence<indexes...>) {
      (request.*function)(parse_argument<Arguments>(words.at(indexes + 1))...);
    }
    (std::index_sequence_for<Arguments...>());
  };
}

const std::map<std::string, BuilderFunction> builder_functions = {
    {"require_exists", bind_builder(&Request::require_exists)},
    {"require_absent", bind_builder(&Request::require_absent)},
    {"require_equal", bind_builder(&Request::require_equal)},
    {"require_at_least", bind_builder(&Request::require_at_least)},
    {"require_at_most", bind_builder(&Request::require_at_most)},
    {"require_record", bind_builder(&Request::require_record)},
    {"require_no_record", bind_builder(&Request::require_no_record)},
    {"require_type", bind_builder(&Request::require_type)},
    {"require_member", bind_builder(&Request::require_member)},
    {"require_no_member", bind_builder(&Request::require_no_member)},
    {"set_field", bind_builder(&Request::set_field)},
    {"set_integer", bind_builder(&Request::set_integer)},
    {"delete_field", bind_builder(&Request::delete_field)},
    {"increment_field", bind_builder(&Request::increment_field)},
    {"add_to_field", bind_builder(&Request::add_to_field)},
    {"append_element", bind_builder(&Request::append_element)},
    {"delete_record", bind_builder(&Request::delete_record)},
    {"set_expiry", bind_builder(&Request::set_expiry)},
    {"clear_expiry", bind_builder(&Request::clear_expiry)},
    {"get_field", bind_builder(&Request::get_field)},
    {"get_prefix", bind_builder(&Request::get_prefix)},
    {"get_record", bind_builder(&Request::get_record)},
    {"get_list_tail", bind_builder(&Request::get_list_tail)},
    {"get_size", bind_builder(&Request::get_size)},
    {"count_prefix", bind_builder(&Request::count_prefix)},
    {"get_expiry", bind_builder(&Request::get_expiry)},
    {"get_time_to_live", bind_builder(&Request::get_time_to_live)},
    {"get_type", bind_builder(&Request::get_type)},
    {"get_field_range", bind_builder(&Request::get_field_range)},
    {"get_range", bind_builder(&Request::get_range)},
    {"count_range", bind_builder(&Request::count_range)},
    {"remove_range", bind_builder(&Request::remove_range)},
    {"pop_range", bind_builder(&Request::pop_range)},
    {"keep_range", bind_builder(&Request::keep_range)},
    {"add_member", bind_builder(&Request::add_member)},
    {"set_score", bind_builder(&Request::set_score)},
    {"increment_score", bind_builder(&Request::increment_score)},
    {"remove_member", bind_builder(&Request::remove_member)},
    {"get_member", bind_builder(&Request::get_member)},
    {"get_rank", bind_builder(&Request::get_rank)},
    {"push_front", bind_builder(&Request::push_front)},
    {"push_back", bind_builder(&Request::push_back)},
    {"set_element", bind_builder(&Request::set_element)},
    {"remove_elements", bind_builder(&Request::remove_elements)},
    {"set_next_sequence_number", bind_builder(&Request::set_next_sequence_number)},
    {"scan_keys", bind_builder(&Request::scan_keys)},
    {"set_timeout", bind_builder(&Request::set_timeout)},
    {"set_decider", bind_builder(&Request::set_decider)},
    {"set_idempotency_key", bind_builder(&Request::set_idempotency_key)},
};

}  // namespace

std::string parse_text(const std::string& word) { return absl::HexStringToBytes(word.substr(1)); }

Request parse_request(std::span<const std::string> words) {
  Request request(words[0] == "causal" ? Consistency::Causal : Consistency::Strong);
  for (const std::string& word : words.subspan(1)) {
    const Words call = absl::StrSplit(word, ',');
    if (call[0] == "add_operation") {
      request.add_operation({parse_argument<OperationKind>(call[1]), parse_text(call[2]),
                             parse_text(call[3]), parse_text(call[4]), parse_integer(call[5]),
                             parse_argument<std::uint32_t>(call[6])});
    } else if (call[0] == "add_operations") {
      request.add_operations(request);
    } else if (call[0] == "set_idempotency_key" && call.size() == 2) {
      request.set_idempotency_key(parse_text(call[1]));
    } else {
      builder_functions.at(call[0])(request, call);
    }
  }
  return request;
}

}  // namespace tandemkv
