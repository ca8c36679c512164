#include "data/collection.h"

#include <algorithm>
#include <array>

#include "data/element_cells.h"
#include "data/empty_records.h"

namespace tandemkv {
namespace {

// Moves no element, so the entry's size does not depend on theirs.
bool number_elements(OperationContext& context, Collection& list) {
  CollectionHeader& header = list.get_header();
  for (; header.item_count < header.ring.length; ++header.next_sequence_number) {
    const std::string key = encode_sequence_number(header.next_sequence_number);
    if (!context.workspace.reserve_work(cell_write_work) || !list.get_tree().seek_key(key)) {
      return false;
    }
    list.get_tree().insert_key(key);
  }
  return true;
}

CollectionProgress make_progress(std::string_view field_value) {
  CollectionProgress progress;
  if (is_collection(field_value)) {
    progress.header = decode_collection_header(field_value);
    progress.old_item_count = progress.header.item_count;
  } else if (is_list(field_value)) {
    progress.header.ring = decode_list_header(field_value);
    progress.old_item_count = progress.header.ring.length;
    progress.lacks_tree = true;
  }
  return progress;
}

}  // namespace

std::optional<Collection> Collection::open_field(OperationContext& context, std::string_view tags,
                                                 std::string_view type_name) {
  const std::string_view value = context.field_value;
  char tag = value.empty() ? tags.front() : value.front();
  tag = tag == list_value_tag ? numbered_list_value_tag : tag;
  if (tags.find(tag) == std::string_view::npos) {
    context.fail_field(fmt::format("is not a {}", type_name));
    return std::nullopt;
  }
  std::optional<CollectionProgress>& progress = context.cursor.collection;
  if (!progress) {
    progress = make_progress(value);
  }
  const std::string_view field = context.operation->field;
  if (progress->lacks_tree && !context.operation->is_mutation()) {
    progress->header.item_count = progress->old_item_count;
    return Collection(context, field, list_value_tag, progress->header);
  }
  Collection collection(context, field, tag, progress->header);
  if (progress->lacks_tree && !number_elements(context, collection)) {
    return std::nullopt;
  }
  progress->lacks_tree = false;
  return collection;
}

std::string_view Collection::make_cell_name(std::string_view id) {
  if (const ListHeader& ring = header_.ring; ring.length != 0) {
    if (const std::int64_t number = decode_sequence_number(id);
        number >= 1 && number <= ring.length) {
      return make_element_cell_name(context_.name_buffer, field_,
                                    ring.get_slot(static_cast<std::uint32_t>(number - 1)));
    }
  }
  return make_item_cell_name(context_.name_buffer, {field_, id});
}

bool Collection::read_item_cell(std::string_view id, std::string_view& value) {
  value = {};
  // C3 can show the deletion of a field without an earlier entry that has removed the item.
  return context_.cursor.collection && context_.cursor.collection->old_item_count == 0
             ? true
             : context_.workspace.peek_cell(*context_.record, make_cell_name(id), value);
}

bool Collection::insert_item(std::string_view key, char value_tag, std::string_view value) {
  if (!tree_.seek_key(key)) {
    return false;
  }
  tree_.insert_key(key);
  context_.workspace.write_cell(*context_.record, make_cell_name(get_item_id(key)), value_tag,
                                value);
  return true;
}

bool Collection::add_result_item(std::string_view key, ResultItemKind element_kind,
                                 Direction direction, std::uint64_t remaining_count) {
  Workspace& workspace = context_.workspace;
  ResultItemKind kind =
      tag_ == set_value_tag ? ResultItemKind::Member : ResultItemKind::ScoredMember;
  std::string_view value = get_item_id(key);
  std::string_view number = key.substr(0, key.size() - value.size());
  if (tag_ == numbered_list_value_tag) {
    if (!read_element_cell(context_, make_cell_name(key), direction, remaining_count, value)) {
      return false;
    }
    kind = element_kind;
    number = kind == ResultItemKind::NumberedElement ? key : "";
    workspace.record_work(cell_lookup_work);
  }
  if (!workspace.reserve_work(1 + value.size() / bytes_per_work_unit)) {
    return false;
  }
  context_.result.add_item(kind, value, number);
  return !context_.result.has_failed();
}

bool Collection::read_items(RankRange ranks, Direction direction, std::uint64_t& read_count,
                            ResultItemKind element_kind) {
  const bool is_ascending = direction == Direction::Ascending;
  for (; read_count < ranks.get_size(); ++read_count) {
    if (!tree_.seek_rank(is_ascending ? ranks.begin + read_count : ranks.end - 1 - read_count) ||
        !add_result_item(tree_.get_key(), element_kind, direction, ranks.get_size() - read_count)) {
      return false;
    }
  }
  return true;
}

bool Collection::remove_items(RankRange ranks, Direction direction, bool returns_items) {
  Workspace& workspace = context_.workspace;
  std::size_t& total_count = context_.totals.removed_item_count;
  // Q1, S2: a fast write depends on the header, so its replay finds the same items.
  if (total_count + ranks.get_size() > context_.limits->removed_item_count) {
    context_.fail_at_size_limit(fmt::format(
        "removing {} items from field {} of key {} exceeds the limit of {} per request; remove "
        "them in several requests, or delete the record",
        ranks.get_size(), quote_bytes(field_), quote_bytes(context_.record->get_key()),
        context_.limits->removed_item_count));
    return false;
  }
  const bool is_ascending = direction == Direction::Ascending;
  bool is_running = true;
  while (ranks.get_size() > 0 && is_running) {
    if (!tree_.seek_rank(is_ascending ? ranks.begin : ranks.end - 1)) {
      return false;
    }
    const std::span<const OrderTree::Slot> leaf = tree_.get_leaf();
    const std::size_t start_index = tree_.get_leaf_index();
    std::size_t count = 0;
    for (std::size_t index = start_index; index < leaf.size() && ranks.get_size() > 0;
         index = is_ascending ? index + 1 : index - 1, ++count, --ranks.end) {
      const std::string_view key = leaf[index].key;
      is_running = returns_items ? add_result_item(key, ResultItemKind::NumberedElement, direction,
                                                   ranks.get_size())
                                 : workspace.reserve_work(key.size() / bytes_per_work_unit);
      if (!is_running) {
        break;
      }
      const std::string_view cell_name = make_cell_name(get_item_id(key));
      // Each name is a part of the entry.
      if ((context_.totals.removed_item_bytes += cell_name.size()) >
          context_.limits->removed_item_bytes) {
        context_.fail_at_size_limit(fmt::format(
            "the items that the request removes from field {} of key {} exceed {} bytes of members "
            "and field names; remove them in several requests, or delete the record",
            quote_bytes(field_), quote_bytes(context_.record->get_key()),
            context_.limits->removed_item_bytes));
        return false;
      }
      workspace.record_work(cell_write_work);
      workspace.delete_cell(*context_.record, cell_name);
    }
    if (count > 0) {
      tree_.erase_keys(is_ascending ? start_index : start_index + 1 - count, count);
      total_count += count;
    }
  }
  return is_running;
}

void Collection::close_field(bool has_changed, bool deletes_empty_list) {
  const std::string_view old_value = context_.field_value;
  const bool is_deleted = get_size() == 0 && !old_value.empty() &&
                          (tag_ != numbered_list_value_tag || deletes_empty_list);
  if (!has_changed && !is_deleted && !is_list(old_value)) {
    context_.totals.has_ineffective_mutation = true;
  } else if (is_deleted) {
    delete_field_cell(context_);
  } else {
    context_.value_buffer.clear_contents();
    encode_fields(context_.value_buffer, header_);
    context_.workspace.write_cell(*context_.record, context_.field_cell_name, tag_,
                                  context_.value_buffer.get_view());
  }
}

std::optional<Collection> open_collection(OperationContext& context) {
  static constexpr std::array tags = {set_value_tag, sorted_set_value_tag, numbered_list_value_tag};
  return Collection::open_field(context, {tags.data(), tags.size()}, "list, set or sorted set");
}

bool clear_collection(OperationContext& context) {
  std::optional<Collection> collection = open_collection(context);
  return collection && collection->remove_items({0, collection->get_size()});
}

}  // namespace tandemkv
