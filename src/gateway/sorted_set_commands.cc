#include <algorithm>
#include <bit>
#include <iterator>
#include <tuple>

#include "gateway/collections.h"
#include "wire/collection_arguments.h"

namespace tandemkv::gateway {
namespace {

using enum OperationKind;
using enum Direction;
using Unit = Range::Unit;

constexpr FieldType sorted_set = FieldType::SortedSet;
constexpr unsigned counts_changes = 2 * ScoreFlags::increment;  // The option CH.

void write_score(const OperationResult& result, RespWriter& writer) {
  result.items.empty() ? writer.write_null() : writer.write_double(result.items[0].score);
}

void write_scored_members(const OperationResult& result, bool has_pairs, RespWriter& writer) {
  writer.write_array_header(result.items.size() * (has_pairs ? 1 : 2));
  for (const CollectionItem& item : result.items) {
    if (has_pairs) {
      writer.write_array_header(2);
    }
    writer.write_bulk(item.value);
    writer.write_double(item.score);
  }
}

// Removes the options of ZADD from the start of words.
unsigned take_score_flags(Command& command, Arguments& words) {
  // In the order of their bits.
  constexpr std::array names{"nx", "xx", "gt", "lt", "incr", "ch"};
  unsigned flags = 0;
  for (; !words.empty(); words = words.subspan(1)) {
    const auto* name = std::find_if(names.begin(), names.end(), [&](const char* option) {
      return is_keyword(words[0], option);
    });
    if (name == names.end()) {
      break;
    }
    flags |= 1U << (name - names.begin());
  }
  const auto has_several = [&](unsigned mask) { return std::popcount(flags & mask) > 1; };
  if (words.empty() || words.size() % 2 != 0) {
    command.set_error(syntax_error);
  } else if (has_several(ScoreFlags::if_absent | ScoreFlags::if_present)) {
    command.set_error("ERR XX and NX options at the same time are not compatible");
  } else if (has_several(ScoreFlags::if_absent | ScoreFlags::if_greater | ScoreFlags::if_less)) {
    command.set_error("ERR GT, LT, and/or NX options at the same time are not compatible");
  } else if ((flags & ScoreFlags::increment) != 0 && words.size() > 2) {
    command.set_error("ERR INCR option supports a single increment-element pair");
  }
  return flags;
}

template <bool has_options>
void translate_score_update(Command& command) {
  Arguments words = command.arguments.subspan(2);
  const unsigned flags = has_options ? take_score_flags(command, words) : ScoreFlags::increment;
  require_collection(command, sorted_set);
  for (; words.size() >= 2; words = words.subspan(2)) {
    const std::optional<double> score = parse_double(words[0]);
    if (!score) {
      command.set_error(float_error);
    }
    const auto value = command.store_bytes(encode_score(score.value_or(0)).append(words[1]));
    reply_with_result(command,
                      add_item_operation(command, SetScore, value, flags & ~counts_changes),
                      write_score);
  }
  if ((flags & ScoreFlags::if_present) == 0) {
    add_type_marker(command, "zset");
  }
  if ((flags & ScoreFlags::increment) == 0) {
    command.plan.format_reply = [=](Results results, RespWriter& writer) {
      writer.write_integer(std::ranges::count_if(results, [&](const OperationResult& result) {
        return result.value == "1" || (result.value == "2" && (flags & counts_changes) != 0);
      }));
    };
  }
}

Range::Bound parse_score_bound(Command& command, std::string_view text) {
  const bool is_exclusive = text.starts_with('(');
  const std::optional<double> score =
      parse_double(text.substr(is_exclusive ? 1 : 0), /*is_range_bound=*/true);
  if (!score) {
    command.set_error("ERR min or max is not a float");
  }
  return {.score = score.value_or(0), .is_exclusive = is_exclusive};
}

// Sets the bounds of range, according to its unit.
void parse_bounds(Command& command, Range& range) {
  const bool is_swapped = range.unit != Unit::Index && range.direction == Descending;
  for (const bool is_maximum : {false, true}) {
    const std::string_view text = command.arguments[is_maximum != is_swapped ? 3 : 2];
    std::optional<Range::Bound>& bound = is_maximum ? range.maximum : range.minimum;
    if (range.unit == Unit::Index) {
      bound = {command.parse_integer_argument(text)};
    } else if (range.unit == Unit::Score) {
      bound = parse_score_bound(command, text);
    } else if (text.starts_with('(') || text.starts_with('[')) {
      bound = {.name = std::string(text.substr(1)), .is_exclusive = text[0] == '('};
    } else if (text == (is_maximum ? "-" : "+")) {
      range.limit = 0;
    } else if (text != "-" && text != "+") {
      command.set_error("ERR min or max not valid string range item");
    }
  }
}

void write_members(const OperationResult& result, RespWriter& writer) {
  writer.write_array_header(result.items.size());
  write_item_values(result, writer);
}

void add_range_count(Command& command, OperationKind kind, const Range& range) {
  require_collection(command, sorted_set);
  command.reply_with_integer(add_range_operation(command, kind, range));
  if (kind == OperationKind::RemoveRange) {
    add_empty_record_deletion(command);
  }
}

bool needs_name_procedure(Command& command, const Range& range) {
  return range.unit == Unit::Name && (range.minimum || range.maximum) &&
         !command.select_legacy_form();
}

// Reads the whole set, and returns the members that the bounds, offset and limit of range select.
Task<OperationResult> filter_members(Transaction& transaction, const std::string& key,
                                     const Range& range) {
  const std::array ranges{Range::select_first(max_copied_item_count + 1, range.direction)};
  std::vector<OperationResult> results = co_await read_ranges(transaction, key, sorted_set, ranges);
  std::vector<CollectionItem>& items = results[0].items;
  if (std::ssize(items) > max_copied_item_count) {
    throw CommandError{fmt::format(
        "ERR a lexical range needs equal scores if the sorted set has more than {} members",
        max_copied_item_count)};
  }
  std::erase_if(items, [&](const CollectionItem& item) {
    const auto& [minimum, maximum] = std::tie(range.minimum, range.maximum);
    return (minimum && item.value.compare(minimum->name) < (minimum->is_exclusive ? 1 : 0)) ||
           (maximum && item.value.compare(maximum->name) > (maximum->is_exclusive ? -1 : 0));
  });
  items.erase(items.begin(), items.begin() + std::min(range.offset, std::ssize(items)));
  items.resize(std::min(range.limit, std::ssize(items)));
  co_return std::move(results[0]);
}

// The members are stored in the order of their scores, so a node finds names only if those are
// equal.
Task<> run_name_range(Transaction& transaction, const Words& arguments, RespWriter& writer,
                      OperationKind kind, Range range) {
  const std::string& key = arguments[1];
  std::vector ranges{Range::select_first(1), Range::select_first(1, Descending)};
  if (kind == OperationKind::GetRange) {
    ranges.push_back(range);
  }
  auto results = co_await read_ranges(transaction, key, sorted_set, ranges);
  if (results[0].items.empty() || results[0].items[0].score == results[1].items[0].score) {
    if (kind == OperationKind::GetRange) {
      write_members(results[2], writer);
      co_return;
    }
    const std::function<void(Command&)> translate = [&](Command& command) {
      add_range_count(command, kind, range);
    };
    const std::vector<std::string_view> words(arguments.begin(), arguments.end());
    const RespValue count = co_await transaction.run_handler(words, translate);
    writer.write_integer(count.get_integer());
    co_return;
  }
  results.clear();  // They have no reservation.
  const OperationResult members = co_await filter_members(transaction, key, range);
  if (kind == OperationKind::RemoveRange && !members.items.empty()) {
    Words removal{"zrem", key};
    std::ranges::transform(members.items, std::back_inserter(removal), &CollectionItem::value);
    co_await transaction.run_command(std::move(removal));
  }
  kind == OperationKind::GetRange ? write_members(members, writer)
                                  : writer.write_integer(std::ssize(members.items));
}

void add_name_range_procedure(Command& command, OperationKind kind, const Range& range) {
  Procedure& procedure = add_procedure(command);
  procedure.body = [=](Transaction& transaction, const Words& arguments, RespWriter& writer) {
    return run_name_range(transaction, arguments, writer, kind, range);
  };
  if (kind == OperationKind::RemoveRange) {
    procedure.keys.emplace_back(command.arguments[1]);
    command.plan.has_mutation = true;
  }
}

// Only ZRANGE has options for the unit and the direction.
template <Unit unit, Direction direction, bool is_zrange = false>
void translate_range(Command& command) {
  Range range{.unit = unit, .direction = direction};
  bool has_scores = false;
  std::int64_t offset = 0;
  std::int64_t limit = -1;
  for (Arguments words = command.arguments.subspan(4); !words.empty(); words = words.subspan(1)) {
    if (is_keyword(words[0], "withscores")) {
      has_scores = true;
    } else if (is_keyword(words[0], "limit") && words.size() >= 3) {
      offset = command.parse_integer_argument(words[1]);
      limit = command.parse_integer_argument(words[2]);
      words = words.subspan(2);
    } else if (is_zrange && range.direction == Ascending && is_keyword(words[0], "rev")) {
      range.direction = Descending;
    } else if (is_zrange && range.unit == Unit::Index && is_keyword(words[0], "byscore")) {
      range.unit = Unit::Score;
    } else if (is_zrange && range.unit == Unit::Index && is_keyword(words[0], "bylex")) {
      range.unit = Unit::Name;
    } else {
      command.set_error(syntax_error);
    }
  }
  if (range.unit != Unit::Index) {
    range.offset = std::max<std::int64_t>(offset, 0);
    range.limit = offset < 0 ? 0 : (limit < 0 ? Range::no_limit : limit);
  } else if (limit != -1) {
    command.set_error(
        "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX");
  }
  if (has_scores && range.unit == Unit::Name) {
    command.set_error("ERR syntax error, WITHSCORES not supported in combination with BYLEX");
  }
  parse_bounds(command, range);
  if (needs_name_procedure(command, range)) {
    add_name_range_procedure(command, OperationKind::GetRange, range);
    return;
  }
  require_collection(command, sorted_set);
  reply_with_result(command, add_range_operation(command, GetRange, range),
                    [has_scores](const OperationResult& result, RespWriter& writer) {
                      if (has_scores) {
                        write_scored_members(result, writer.is_resp3(), writer);
                      } else {
                        write_members(result, writer);
                      }
                    });
}

template <OperationKind kind, Unit unit>
void translate_range_count(Command& command) {
  Range range{unit};
  parse_bounds(command, range);
  needs_name_procedure(command, range) ? add_name_range_procedure(command, kind, range)
                                       : add_range_count(command, kind, range);
}

template <Direction direction>
void translate_rank(Command& command) {
  require_collection(command, sorted_set);
  reply_with_result(
      command, add_item_operation(command, GetRank, command.arguments[2], to_integer(direction)),
      [](const OperationResult& result, RespWriter& writer) {
        const std::optional<std::int64_t> rank = result.get_integer();
        rank ? writer.write_integer(*rank) : writer.write_null();
      });
}

template <Direction direction>
void translate_scored_pop(Command& command) {
  const std::optional<std::int64_t> count = parse_pop_count(command);
  const Range range = Range::select_first(count.value_or(1), direction);
  require_collection(command, sorted_set);
  reply_with_result(command, add_range_operation(command, PopRange, range),
                    [count](const OperationResult& result, RespWriter& writer) {
                      write_scored_members(result, count && writer.is_resp3(), writer);
                    });
  add_empty_record_deletion(command);
}

}  // namespace

CommandDefinitions get_sorted_set_commands() {
  using enum CommandKind;
  return {
      {"zcard", 2, Read, first_key, translate_size<sorted_set>},
      {"zscore", 3, Read, first_key, translate_member_lookup<sorted_set, write_score, false>},
      {"zmscore", -3, Read, first_key, translate_member_lookup<sorted_set, write_score, true>},
      {"zrank", 3, Read, first_key, translate_rank<Ascending>},
      {"zrevrank", 3, Read, first_key, translate_rank<Descending>},
      {"zcount", 4, Read, first_key, translate_range_count<CountRange, Unit::Score>},
      {"zlexcount", 4, Read, first_key, translate_range_count<CountRange, Unit::Name>},
      {"zrange", -4, Read, first_key, translate_range<Unit::Index, Ascending, true>},
      {"zrevrange", -4, Read, first_key, translate_range<Unit::Index, Descending>},
      {"zrangebyscore", -4, Read, first_key, translate_range<Unit::Score, Ascending>},
      {"zrevrangebyscore", -4, Read, first_key, translate_range<Unit::Score, Descending>},
      {"zrangebylex", -4, Read, first_key, translate_range<Unit::Name, Ascending>},
      {"zrevrangebylex", -4, Read, first_key, translate_range<Unit::Name, Descending>},
      {"zadd", -4, Write, first_key, translate_score_update<true>},
      {"zincrby", 4, Write, first_key, translate_score_update<false>},
      {"zrem", -3, Write, first_key, translate_member_removal<sorted_set>},
      {"zremrangebyrank", 4, Write, first_key, translate_range_count<RemoveRange, Unit::Index>},
      {"zremrangebyscore", 4, Write, first_key, translate_range_count<RemoveRange, Unit::Score>},
      {"zremrangebylex", 4, Write, first_key, translate_range_count<RemoveRange, Unit::Name>},
      {"zpopmin", -2, Write, first_key, translate_scored_pop<Ascending>},
      {"zpopmax", -2, Write, first_key, translate_scored_pop<Descending>},
  };
}

}  // namespace tandemkv::gateway
