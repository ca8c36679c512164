#include "data/sets.h"

#include <array>
#include <cmath>

#include "data/collection.h"

namespace tandemkv {
namespace {

// Calls run_operation(set, score), where score is nothing for an absent member, and otherwise the
// encoded score, which is empty in a set.
void find_member(OperationContext& context, const auto& run_operation) {
  static constexpr std::array tags = {set_value_tag, sorted_set_value_tag};
  std::optional<Collection> set =
      Collection::open_field(context, {tags.data(), tags.size()}, "set or sorted set");
  if (std::string_view value; set && set->read_item_cell(context.operation->value, value)) {
    run_operation(*set, value.empty() ? std::nullopt : std::optional(value.substr(1)));
  }
}

bool seek_member(Collection& set, std::string_view score, std::string_view member) {
  OrderTree& tree = set.get_tree();
  const std::string key = std::string(score).append(member);
  if (!tree.seek_key(key)) {
    return false;
  }
  CHECK_INVARIANT(tree.get_leaf_index() < tree.get_leaf().size() && tree.get_key() == key,
                  "the tree lacks member {}", quote_bytes(member));
  return true;
}

bool erase_member_key(Collection& set, std::string_view score, std::string_view member) {
  if (!seek_member(set, score, member)) {
    return false;
  }
  set.get_tree().erase_keys(set.get_tree().get_leaf_index(), 1);
  return true;
}

}  // namespace

void add_member(OperationContext& context) {
  const std::string_view member = context.operation->value;
  std::optional<Collection> set = Collection::open_field(context, {&set_value_tag, 1}, "set");
  if (std::string_view value; set && set->read_item_cell(member, value) &&
                              (!value.empty() || set->insert_item(member, set_value_tag, {}))) {
    context.result.add_integer(value.empty() ? 1 : 0);
    set->close_field(value.empty());
  }
}

void set_score(OperationContext& context) {
  const Operation& operation = *context.operation;
  const std::string_view member = operation.value.substr(sortable_number_bytes);
  std::optional<Collection> set =
      Collection::open_field(context, {&sorted_set_value_tag, 1}, "sorted set");
  std::string_view old_value;
  if (!set || !set->read_item_cell(member, old_value)) {
    return;
  }
  const auto has_flag = [&](unsigned flag) { return (operation.integer & flag) != 0; };
  const bool exists = !old_value.empty();
  const double old_score = exists ? decode_score(old_value.substr(1)) : 0;
  const double score =
      decode_score(operation.value) + (has_flag(ScoreFlags::increment) ? old_score : 0);
  if (has_flag(exists ? ScoreFlags::if_absent : ScoreFlags::if_present) ||
      (exists && has_flag(ScoreFlags::if_greater) && score <= old_score) ||
      (exists && has_flag(ScoreFlags::if_less) && score >= old_score)) {
    context.result.add_integer(0);
    return set->close_field(/*has_changed=*/false);
  }
  if (std::isnan(score)) {
    return context.fail_field("would get a score that is not a number");
  }
  const std::string encoded_score = encode_score(score);
  const bool has_changed = !exists || score != old_score;
  if (has_changed) {
    // An earlier slice may have erased the old key.
    if ((exists && set->count_removed_items() == 0 &&
         !erase_member_key(*set, old_value.substr(1), member)) ||
        !set->insert_item(std::string(encoded_score).append(member), sorted_set_value_tag,
                          encoded_score)) {
      return;
    }
  }
  context.result.add_integer(has_changed ? 1 + static_cast<int>(exists) : 0);
  context.result.add_item(ResultItemKind::ScoredMember, {}, encoded_score);
  set->close_field(has_changed);
}

void remove_member(OperationContext& context) {
  const std::string_view member = context.operation->value;
  find_member(context, [&](Collection& set, std::optional<std::string_view> score) {
    if (score) {
      if (!erase_member_key(set, *score, member)) {
        return;
      }
      context.workspace.delete_cell(*context.record, set.make_cell_name(member));
    }
    context.result.add_integer(score ? 1 : 0);
    set.close_field(score.has_value());
  });
}

void read_member(OperationContext& context, bool returns_rank) {
  const Operation& operation = *context.operation;
  find_member(context, [&](Collection& set, std::optional<std::string_view> score) {
    if (!score || (returns_rank && !seek_member(set, *score, operation.value))) {
      return;
    }
    if (returns_rank) {
      const std::uint64_t rank = set.get_tree().get_rank();
      const bool is_ascending = static_cast<Direction>(operation.integer) == Direction::Ascending;
      context.result.add_integer(
          static_cast<std::int64_t>(is_ascending ? rank : set.get_size() - 1 - rank));
    }
    context.result.add_item(score->empty() ? ResultItemKind::Member : ResultItemKind::ScoredMember,
                            operation.value, *score);
  });
}

bool has_member(OperationContext& context) {
  bool is_found = false;
  find_member(context, [&](Collection& /*set*/, std::optional<std::string_view> score) {
    is_found = score.has_value();
  });
  return is_found;
}

}  // namespace tandemkv
