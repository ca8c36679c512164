#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "data/operation_context.h"

namespace tandemkv {

// What sets, sorted sets and lists share: items in the order of their keys. The key is the member
// in a set, the score and the member in a sorted set, and the sequence number in a list.
// A function that returns false or nothing has interrupted the slice or failed the request.
class Collection {
 public:
  // header must outlive it.
  Collection(OperationContext& context, std::string_view field, char tag, CollectionHeader& header)
      : context_(context),
        field_(field),
        tag_(tag),
        header_(header),
        tree_(context.workspace, context.nodes, *context.record, field, header) {}

  // Opens the field of the operation, which must be absent or have one of tags. An absent one gets
  // the first. A mutation first gives sequence numbers to a list of Append. The changes of the
  // operation's earlier slices are in context.cursor.collection.
  static std::optional<Collection> open_field(OperationContext& context, std::string_view tags,
                                              std::string_view type_name);

  [[nodiscard]] char get_tag() const { return tag_; }
  [[nodiscard]] std::uint64_t get_size() const { return header_.item_count; }
  // Of a collection from open_field, by the operation so far. Precondition: it has added none.
  [[nodiscard]] std::uint64_t count_removed_items() const {
    return context_.cursor.collection->old_item_count - get_size();
  }
  CollectionHeader& get_header() { return header_; }
  // A list of Append, which has list_value_tag, has none.
  OrderTree& get_tree() { return tree_; }

  // Returns the name, in context.name_buffer, of the cell of a member or an encoded sequence
  // number.
  std::string_view make_cell_name(std::string_view id);
  // Sets value to that of this cell, which is empty if the item is absent.
  bool read_item_cell(std::string_view id, std::string_view& value);
  // Precondition: no item has key.
  bool insert_item(std::string_view key, char value_tag, std::string_view value);
  // Adds the items of ranks to the result, except for the first read_count, which it increases. An
  // element of a list has element_kind.
  bool read_items(RankRange ranks, Direction direction, std::uint64_t& read_count,
                  ResultItemKind element_kind = ResultItemKind::NumberedElement);
  // After an interruption, the items that come first in direction are gone.
  bool remove_items(RankRange ranks, Direction direction = Direction::Ascending,
                    bool returns_items = false);
  // Completes a mutation: writes the header, or deletes the field if it has no item.
  void close_field(bool has_changed, bool deletes_empty_list = false);

 private:
  [[nodiscard]] std::string_view get_item_id(std::string_view key) const {
    return key.substr(tag_ == sorted_set_value_tag ? sortable_number_bytes : 0);
  }
  bool add_result_item(std::string_view key, ResultItemKind element_kind, Direction direction,
                       std::uint64_t remaining_count);

  OperationContext& context_;
  const std::string_view field_;
  const char tag_;
  CollectionHeader& header_;
  OrderTree tree_;
};

// Opens a collection of any type.
std::optional<Collection> open_collection(OperationContext& context);
// Removes the items of the operation's field, which the caller then overwrites.
bool clear_collection(OperationContext& context);

}  // namespace tandemkv
