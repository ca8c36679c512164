#include "data/numbered_lists.h"

#include <algorithm>

#include "data/collection.h"
#include "data/element_cells.h"
#include "wire/collection_arguments.h"

namespace tandemkv {
namespace {

std::optional<Collection> open_list(OperationContext& context) {
  return Collection::open_field(context, {&numbered_list_value_tag, 1}, "list");
}

bool shorten_list(Collection& list, std::uint64_t max_length, bool keeps_front) {
  const std::uint64_t length = list.get_size();
  return length <= max_length || list.remove_items(keeps_front ? RankRange{max_length, length}
                                                               : RankRange{0, length - max_length});
}

// Returns the element's key, or nothing if it has interrupted the slice or failed the request.
std::optional<std::string> insert_element(OperationContext& context, Collection& list,
                                          std::string_view element, bool is_front) {
  std::int64_t& next_number = list.get_header().next_sequence_number;
  std::int64_t number = next_number;
  if (is_front && list.get_size() > 0) {
    if (!list.get_tree().seek_rank(0)) {
      return std::nullopt;
    }
    number = decode_sequence_number(list.get_tree().get_key()) - 1;
  }
  // A backup recreates the list with SetNextSequenceNumber, which accepts no other numbers.
  if (number < -max_assigned_sequence_number || number >= max_assigned_sequence_number) {
    context.fail_field(fmt::format("would get sequence_number={}; expected {} to {}", number,
                                   -max_assigned_sequence_number,
                                   max_assigned_sequence_number - 1));
    return std::nullopt;
  }
  std::string key = encode_sequence_number(number);
  if (!list.insert_item(key, bytes_value_tag, element)) {
    return std::nullopt;
  }
  next_number = std::max(next_number, number + 1);
  return key;
}

}  // namespace

void push_element(OperationContext& context) {
  const Operation& operation = *context.operation;
  const bool is_front = operation.kind == OperationKind::PushFront;
  std::optional<Collection> list = open_list(context);
  if (!list || (operation.integer > 0 && !shorten_list(*list, operation.integer - 1, is_front))) {
    return;
  }
  const std::optional<std::string> key = insert_element(context, *list, operation.value, is_front);
  if (!key) {
    return;
  }
  context.result.add_integer(static_cast<std::int64_t>(list->get_size()));
  if (operation.kind != OperationKind::Append) {
    context.result.add_item(ResultItemKind::NumberedElement, {}, *key);
  }
  list->close_field(/*has_changed=*/true);
}

void push_elements(OperationContext& context) {
  const Operation& operation = *context.operation;
  std::optional<Collection> list = open_list(context);
  if (!list) {
    return;
  }
  const std::vector<std::string_view> elements = decode_elements(operation.value);
  for (std::uint64_t& index = context.cursor.collection->visited_count; index < elements.size();
       ++index) {
    if (!context.workspace.reserve_work(cell_write_work) ||
        !insert_element(context, *list, elements[index], /*is_front=*/operation.integer == 1)) {
      return;
    }
  }
  context.result.add_integer(static_cast<std::int64_t>(list->get_size()));
  list->close_field(/*has_changed=*/true);
}

void set_element(OperationContext& context) {
  const Operation& operation = *context.operation;
  std::optional<Collection> list = open_list(context);
  if (!list) {
    return;
  }
  const auto length = static_cast<std::int64_t>(list->get_size());
  const std::int64_t index = operation.integer + (operation.integer < 0 ? length : 0);
  const bool exists = index >= 0 && index < length;
  if (exists) {
    if (!list->get_tree().seek_rank(index)) {
      return;
    }
    context.workspace.write_cell(*context.record, list->make_cell_name(list->get_tree().get_key()),
                                 bytes_value_tag, operation.value);
  }
  context.result.add_integer(exists ? 1 : 0);
  list->close_field(exists);
}

void remove_elements(OperationContext& context) {
  const Operation& operation = *context.operation;
  std::optional<Collection> list = open_list(context);
  if (!list) {
    return;
  }
  const bool is_ascending = operation.integer >= 0;
  const auto signed_count = static_cast<std::uint64_t>(operation.integer);
  const std::uint64_t max_count = is_ascending ? signed_count : 0 - signed_count;
  CollectionProgress& progress = *context.cursor.collection;
  for (; progress.visited_count < progress.old_item_count &&
         (max_count == 0 || list->count_removed_items() < max_count);
       ++progress.visited_count, ++context.totals.scanned_field_count) {
    if (context.totals.scanned_field_count >= context.limits->scanned_field_count) {
      return context.fail_at_size_limit(fmt::format(
          "the search in field {} of key {} exceeds the limit of {} elements per request",
          quote_bytes(operation.field), quote_bytes(operation.key),
          context.limits->scanned_field_count));
    }
    const std::uint64_t remaining_count = progress.old_item_count - progress.visited_count;
    const std::uint64_t rank =
        is_ascending ? list->get_size() - remaining_count : remaining_count - 1;
    std::string_view value;
    if (!list->get_tree().seek_rank(rank) ||
        !read_element_cell(context, list->make_cell_name(list->get_tree().get_key()),
                           is_ascending ? Direction::Ascending : Direction::Descending,
                           remaining_count, value)) {
      return;
    }
    if (value == operation.value ? !list->remove_items({rank, rank + 1})
                                 : !context.workspace.reserve_work(
                                       cell_lookup_work + value.size() / bytes_per_work_unit)) {
      return;
    }
  }
  context.result.add_integer(static_cast<std::int64_t>(list->count_removed_items()));
  list->close_field(list->count_removed_items() > 0);
}

void set_next_sequence_number(OperationContext& context) {
  const std::int64_t number = context.operation->integer;
  std::optional<Collection> list = open_list(context);
  if (!list || !list->get_tree().seek_key(encode_sequence_number(number))) {
    return;
  }
  if (list->get_tree().get_rank() < list->get_size()) {
    return context.fail_field(
        fmt::format("has an element with a sequence number of at least {}", number));
  }
  list->get_header().next_sequence_number = number;
  list->close_field(/*has_changed=*/true);
}

void trim_numbered_list(OperationContext& context) {
  if (std::optional<Collection> list = open_list(context);
      list && shorten_list(*list, context.operation->integer, /*keeps_front=*/false)) {
    list->close_field(list->count_removed_items() > 0);
  }
}

void read_numbered_elements(OperationContext& context, ResultItemKind kind, std::string_view field,
                            CollectionHeader header, std::int64_t max_count) {
  const std::uint64_t length = header.item_count;
  // The limit on the size of a reply bounds it.
  std::uint64_t read_count = context.cursor.next_element_index.value_or(0);
  Collection(context, field, numbered_list_value_tag, header)
      .read_items({length - std::min<std::uint64_t>(length, max_count), length},
                  Direction::Ascending, read_count, kind);
  context.cursor.next_element_index = context.workspace.is_interrupted()
                                          ? std::optional(static_cast<std::uint32_t>(read_count))
                                          : std::nullopt;
}

}  // namespace tandemkv
