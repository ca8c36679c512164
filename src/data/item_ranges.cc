#include "data/item_ranges.h"

#include <algorithm>

#include "data/collection.h"
#include "data/lists.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// Fails the request if the items have no order of the range's unit.
bool check_unit(OperationContext& context, const Collection& collection, const Range& range) {
  const char tag = collection.get_tag();
  if (context.field_value.empty()) {
    return true;
  }
  if (tag == list_value_tag &&
      (range.unit == Range::Unit::SequenceNumber || !range.cursor.empty())) {
    context.fail_field("has no sequence numbers or cursors; write it with push_back, not append");
  } else if (range.unit == Range::Unit::SequenceNumber && tag != numbered_list_value_tag) {
    context.fail_field("is not a list");
  } else if (range.unit == Range::Unit::Score && tag != sorted_set_value_tag) {
    context.fail_field("is not a sorted set");
  } else if (range.unit == Range::Unit::Name &&
             get_field_type(context.field_value) == FieldType::List) {
    context.fail_field("is not a set or sorted set");
  }
  return !context.result.has_failed();
}

RankRange resolve_indexes(const Range& range, std::uint64_t item_count) {
  const auto size = static_cast<std::int64_t>(item_count);
  const auto resolve_bound = [&](const Range::Bound& bound, bool is_after) -> std::uint64_t {
    const std::int64_t index = bound.integer < 0 ? bound.integer + size : bound.integer;
    return std::clamp<std::int64_t>(std::min(index, size) + (is_after ? 1 : 0), 0, size);
  };
  const std::uint64_t begin =
      range.minimum ? resolve_bound(*range.minimum, range.minimum->is_exclusive) : 0;
  const std::uint64_t end =
      range.maximum ? resolve_bound(*range.maximum, !range.maximum->is_exclusive) : item_count;
  return range.direction == Direction::Ascending ? RankRange{begin, end}
                                                 : RankRange{item_count - end, item_count - begin};
}

// Sets rank to the number of items before bound. With is_after, those equal to it count too.
bool find_bound_rank(Collection& collection, Range::Unit unit, const Range::Bound& bound,
                     bool is_after, std::uint64_t& rank) {
  OrderTree& tree = collection.get_tree();
  std::string key;
  if (unit == Range::Unit::Score) {
    key = is_after ? get_prefix_range(encode_score(bound.score)).end : encode_score(bound.score);
  } else {
    if (collection.get_tag() == sorted_set_value_tag) {
      if (!tree.seek_rank(0)) {
        return false;
      }
      key = tree.get_key().substr(0, sortable_number_bytes);
    }
    key += unit == Range::Unit::Name ? bound.name : encode_sequence_number(bound.integer);
    key.append(is_after ? 1 : 0, '\0');
  }
  if (!tree.seek_key(key)) {
    return false;
  }
  rank = tree.get_rank();
  return true;
}

// Applies the bounds and the cursor.
bool find_ranks(Collection& collection, const Range& range, RankRange& ranks) {
  ranks = {0, collection.get_size()};
  if (ranks.end == 0) {
    return true;
  }
  if (range.unit == Range::Unit::Index) {
    ranks = resolve_indexes(range, collection.get_size());
  } else if ((range.minimum && !find_bound_rank(collection, range.unit, *range.minimum,
                                                range.minimum->is_exclusive, ranks.begin)) ||
             (range.maximum && !find_bound_rank(collection, range.unit, *range.maximum,
                                                !range.maximum->is_exclusive, ranks.end))) {
    return false;
  }
  if (!range.cursor.empty()) {
    const bool is_ascending = range.direction == Direction::Ascending;
    OrderTree& tree = collection.get_tree();
    if (!tree.seek_key(range.cursor.substr(1).append(is_ascending ? 1 : 0, '\0'))) {
      return false;
    }
    ranks = is_ascending ? RankRange{std::max(ranks.begin, tree.get_rank()), ranks.end}
                         : RankRange{ranks.begin, std::min(ranks.end, tree.get_rank())};
  }
  ranks.end = std::max(ranks.begin, ranks.end);
  return true;
}

RangeSelection apply_offset_and_limit(const Range& range, RankRange ranks) {
  const std::uint64_t offset = std::min<std::uint64_t>(range.offset, ranks.get_size());
  const std::uint64_t count = std::min<std::uint64_t>(range.limit, ranks.get_size() - offset);
  const std::uint64_t begin =
      range.direction == Direction::Ascending ? ranks.begin + offset : ranks.end - offset - count;
  return {{begin, begin + count},
          range.direction,
          count > 0 && offset + count < ranks.get_size(),
          range.deletes_empty_list};
}

// Calls run_operation(collection, selection). The ranks are those before the operation's changes.
void select_items(OperationContext& context, const auto& run_operation) {
  std::optional<Collection> collection = open_collection(context);
  if (!collection) {
    return;
  }
  std::optional<RangeSelection>& selection = context.cursor.collection->selection;
  if (!selection) {
    const Range range = decode_range(context.operation->value).value();
    RankRange ranks;
    if (!check_unit(context, *collection, range) || !find_ranks(*collection, range, ranks)) {
      return;
    }
    selection = apply_offset_and_limit(range, ranks);
  }
  run_operation(*collection, *selection);
}

void finish_removal(OperationContext& context, Collection& collection,
                    const RangeSelection& selection) {
  context.result.add_integer(static_cast<std::int64_t>(collection.count_removed_items()));
  collection.close_field(collection.count_removed_items() > 0, selection.deletes_empty_list);
}

// Unlike its rank, the position of a member in this order does not depend on its score.
void read_in_member_order(OperationContext& context, const Range& range) {
  std::optional<Collection> collection =
      Collection::open_field(context, {&sorted_set_value_tag, 1}, "sorted set");
  if (!collection || collection->get_size() == 0) {
    return;
  }
  const std::string prefix(collection->make_cell_name(""));
  OperationCursor& cursor = context.cursor;
  if (cursor.next_name.empty()) {
    cursor.next_name = prefix + range.cursor.substr(1);
  }
  const auto visit_item = [&](std::string_view name, std::string_view value) {
    const std::string_view member = name.substr(prefix.size());
    if (!context.workspace.reserve_work(1 + member.size() / bytes_per_work_unit)) {
      return false;
    }
    if (value.empty()) {
      return true;
    }
    if (cursor.field_count == range.limit) {
      context.result.add_item(ResultItemKind::Value, member_cursor_tag + std::string(member));
      return false;
    }
    ++cursor.field_count;
    context.result.add_item(ResultItemKind::ScoredMember, member, value.substr(1));
    return !context.result.has_failed();
  };
  context.workspace.scan_cells(*context.record, prefix, cursor.next_name, /*needs_values=*/true,
                               visit_item);
}

}  // namespace

void read_range(OperationContext& context) {
  if (const Range range = decode_range(context.operation->value).value();
      range.cursor.starts_with(member_cursor_tag)) {
    read_in_member_order(context, range);
    return;
  }
  select_items(context, [&](Collection& collection, const RangeSelection& selection) {
    const RankRange ranks = selection.ranks;
    std::uint64_t& read_count = context.cursor.collection->visited_count;
    std::string cursor(1, cursor_tag);
    if (collection.get_tag() == list_value_tag) {
      if (!read_ring_items(context, collection.get_header().ring, selection, read_count)) {
        return;
      }
    } else if (!collection.read_items(ranks, selection.direction, read_count)) {
      return;
    } else if (selection.has_next_page) {
      OrderTree& tree = collection.get_tree();
      if (!tree.seek_rank(selection.direction == Direction::Ascending ? ranks.end - 1
                                                                      : ranks.begin)) {
        return;
      }
      cursor += tree.get_key();
    }
    if (selection.has_next_page) {
      context.result.add_item(ResultItemKind::Value, cursor);
    }
  });
}

void count_range(OperationContext& context) {
  select_items(context, [&](Collection& /*collection*/, const RangeSelection& selection) {
    context.result.add_integer(static_cast<std::int64_t>(selection.ranks.get_size()));
  });
}

void remove_range(OperationContext& context, bool returns_items) {
  select_items(context, [&](Collection& collection, const RangeSelection& selection) {
    if (collection.remove_items(
            {selection.ranks.begin, selection.ranks.end - collection.count_removed_items()},
            selection.direction, returns_items)) {
      finish_removal(context, collection, selection);
    }
  });
}

void keep_range(OperationContext& context) {
  select_items(context, [&](Collection& collection, const RangeSelection& selection) {
    const RankRange kept = selection.ranks;
    if (collection.remove_items(
            {std::min(kept.end, collection.get_size()), collection.get_size()}) &&
        collection.remove_items({0, collection.get_size() - kept.get_size()})) {
      finish_removal(context, collection, selection);
    }
  });
}

}  // namespace tandemkv
