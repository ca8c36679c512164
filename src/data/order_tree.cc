#include "data/order_tree.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

namespace tandemkv {
namespace {

using Slot = OrderTree::Slot;

constexpr int node_id_bytes = 6;
constexpr char counts_part = 'c';
constexpr char keys_part = 'k';
// A change logs its whole leaf, and the counts of each node above it.
constexpr std::size_t max_leaf_slot_count = 16;
constexpr std::size_t max_inner_slot_count = 32;
// A node with more bytes of keys is split if each half then has two slots.
constexpr std::size_t max_node_bytes = 2048;
constexpr std::size_t node_readahead_count = 8;

std::uint64_t count_keys(std::span<const Slot> slots) {
  std::uint64_t key_count = 0;
  for (const Slot& slot : slots) {
    key_count += slot.key_count;
  }
  return key_count;
}

bool needs_split(bool is_leaf, std::span<const Slot> slots) {
  std::size_t byte_count = 0;
  for (const Slot& slot : slots) {
    byte_count += slot.key.size();
  }
  return slots.size() > (is_leaf ? max_leaf_slot_count : max_inner_slot_count) ||
         (byte_count > max_node_bytes && slots.size() >= 4);
}

// Returns the shortest prefix of right that is greater than left.
std::string_view shorten_separator(std::string_view left, std::string_view right) {
  return right.substr(0, std::ranges::mismatch(left, right).in2 - right.begin() + 1);
}

// The id precedes the field, so that the cache compares these names by their first 16 bytes.
std::string make_node_cell_name(std::string_view field, std::uint64_t id, char part) {
  std::string name(1, node_cell_tag);
  for (int shift = 8 * (node_id_bytes - 1); shift >= 0; shift -= 8) {
    name += static_cast<char>(id >> shift);
  }
  name += part;
  name += field;
  return name;
}

// Returns the first key below the node, or nothing if a removal in steps has deleted cells.
std::optional<std::string_view> collect_stale_bounds(std::string_view field,
                                                     const OrderTree::KeyCells& cells,
                                                     std::uint64_t id, std::uint32_t level,
                                                     std::vector<OrderTree::StaleBound>& bounds) {
  const auto cell = cells.find(make_node_cell_name(field, id, keys_part));
  if (cell == cells.end()) {
    return std::nullopt;
  }
  std::optional<std::string_view> first_key;
  for (Decoder decoder(std::string_view(cell->second).substr(1)); !decoder.is_at_end();) {
    Slot slot;
    decoder(slot.key);
    if (level == 0) {
      return slot.key;
    }
    decoder(slot.child_id);
    const auto key = collect_stale_bounds(field, cells, slot.child_id, level - 1, bounds);
    if (key && !key->starts_with(slot.key)) {
      bounds.push_back({std::string(slot.key), std::string(*key), !first_key});
    }
    first_key = first_key ? first_key : key;
  }
  return first_key;
}

}  // namespace

bool NodeBuffer::read_node(Workspace& workspace, Record& record, const std::string& name,
                           std::string_view& value) const {
  if (const auto cell = cells_.find({record.get_key(), name}); cell != cells_.end()) {
    value = cell->second.value;
    return true;
  }
  if (!workspace.peek_cell(record, name, value, node_readahead_count)) {
    return false;
  }
  CHECK_INVARIANT(!value.empty(), "tree node {} of key {} is absent", quote_bytes(name),
                  quote_bytes(record.get_key()));
  value.remove_prefix(1);
  return true;
}

void NodeBuffer::write_node(Record& record, std::string name, std::string value) {
  cells_[{record.get_key(), std::move(name)}] = {&record, std::move(value)};
}

bool NodeBuffer::flush_nodes(Workspace& workspace) {
  for (; !cells_.empty(); cells_.erase(cells_.begin())) {
    const std::string& name = cells_.begin()->first.second;
    const auto& [record, value] = cells_.begin()->second;
    if (!workspace.reserve_work(cell_lookup_work + value.size() / bytes_per_work_unit)) {
      return false;
    }
    if (value.empty()) {
      workspace.delete_cell(*record, name);
    } else {
      workspace.write_cell(*record, name, node_cell_tag, value);
    }
  }
  return true;
}

void NodeBuffer::discard_nodes(const Record& record) {
  auto cell = cells_.lower_bound({record.get_key(), ""});
  while (cell != cells_.end() && cell->second.record == &record) {
    cell = cells_.erase(cell);
  }
}

std::string OrderTree::make_cell_name(std::uint64_t id, char part) const {
  return make_node_cell_name(field_, id, part);
}

bool OrderTree::is_key_cell(std::string_view cell_name) {
  return cell_name.starts_with(node_cell_tag) &&
         cell_name.substr(1 + node_id_bytes).starts_with(keys_part);
}

std::vector<OrderTree::StaleBound> OrderTree::list_stale_bounds(std::string_view field,
                                                                const CollectionHeader& header,
                                                                const KeyCells& cells) {
  std::vector<StaleBound> bounds;
  if (header.item_count > 0) {
    collect_stale_bounds(field, cells, header.root_id, header.root_level, bounds);
  }
  return bounds;
}

bool OrderTree::read_slots(Node& node) {
  std::string_view counts;
  std::string_view keys;
  if ((!node.is_leaf &&
       !nodes_.read_node(workspace_, record_, make_cell_name(node.id, counts_part), counts)) ||
      !nodes_.read_node(workspace_, record_, make_cell_name(node.id, keys_part), keys)) {
    return false;
  }
  workspace_.record_work(2 * cell_lookup_work);
  node.slots.reserve(max_inner_slot_count + 1);
  Decoder count_decoder(counts);
  for (Decoder key_decoder(keys); !key_decoder.is_at_end();) {
    Slot& slot = node.slots.emplace_back();
    key_decoder(slot.key);
    if (!node.is_leaf) {
      key_decoder(slot.child_id);
      count_decoder(slot.key_count);
    }
  }
  return true;
}

void OrderTree::write_counts(std::uint64_t id, std::span<const Slot> slots) {
  node_bytes_.clear_contents();
  for (const Slot& slot : slots) {
    encode_fields(node_bytes_, slot.key_count);
  }
  nodes_.write_node(record_, make_cell_name(id, counts_part), std::string(node_bytes_.get_view()));
}

// Invalidates the keys that were read from the node.
void OrderTree::write_node(std::uint64_t id, bool is_leaf, std::span<const Slot> slots) {
  if (!is_leaf) {
    write_counts(id, slots);
  }
  node_bytes_.clear_contents();
  for (const Slot& slot : slots) {
    encode_fields(node_bytes_, is_leaf || &slot != slots.data() ? slot.key : std::string_view());
    if (!is_leaf) {
      encode_fields(node_bytes_, slot.child_id);
    }
  }
  workspace_.record_work(cell_lookup_work + node_bytes_.get_size() / bytes_per_work_unit);
  nodes_.write_node(record_, make_cell_name(id, keys_part), std::string(node_bytes_.get_view()));
}

// choose_slot(node) returns an index. rank_ is then that of the node's first key.
bool OrderTree::descend_tree(const auto& choose_slot) {
  has_position_ = false;
  path_.resize(header_.root_level + 1);
  rank_ = 0;
  std::uint64_t id = header_.root_id;
  for (Node& node : path_) {
    node.id = id;
    node.is_leaf = &node == &path_.back();
    node.slots.clear();
    if (header_.item_count > 0 && !read_slots(node)) {
      return false;
    }
    node.index = choose_slot(node);
    rank_ += count_keys(std::span(node.slots).first(node.index));
    id = node.is_leaf ? 0 : node.slots[node.index].child_id;
  }
  has_position_ = true;
  return true;
}

bool OrderTree::seek_key(std::string_view key) {
  return descend_tree([&](const Node& node) -> std::size_t {
    const std::span<const Slot> slots = node.slots;
    return node.is_leaf ? std::ranges::lower_bound(slots, key, {}, &Slot::key) - slots.begin()
                        : std::ranges::upper_bound(slots.subspan(1), key, {}, &Slot::key) -
                              slots.begin() - 1;
  });
}

bool OrderTree::seek_rank(std::uint64_t rank) {
  if (has_position_) {
    // The difference wraps around for a rank before the leaf.
    if (const std::uint64_t index = rank - (rank_ - get_leaf_index()); index < get_leaf().size()) {
      path_.back().index = index;
      rank_ = rank;
      return true;
    }
  }
  return descend_tree([&](const Node& node) {
    std::size_t index = 0;
    for (std::uint64_t end_rank = rank_; index < node.slots.size(); ++index) {
      end_rank += node.slots[index].key_count;
      if (end_rank > rank) {
        break;
      }
    }
    CHECK_INVARIANT(index < node.slots.size(), "node id={} of key {} lacks rank={}", node.id,
                    quote_bytes(record_.get_key()), rank);
    return index;
  });
}

void OrderTree::insert_key(std::string_view key) {
  has_position_ = false;
  if (header_.item_count == 0) {
    path_.front().id = header_.root_id = header_.next_node_id++;
  }
  const bool is_last_key = rank_ == header_.item_count++;
  std::optional<Slot> new_slot = Slot{key};
  std::string separator;
  for (auto node = path_.rbegin(); node != path_.rend(); ++node) {
    std::vector<Slot>& slots = node->slots;
    if (!node->is_leaf) {
      slots[node->index++].key_count += 1 - (new_slot ? new_slot->key_count : 0);
    }
    if (!new_slot) {
      write_counts(node->id, slots);
      continue;
    }
    slots.insert(slots.begin() + static_cast<std::ptrdiff_t>(node->index), *new_slot);
    if (!needs_split(node->is_leaf, slots)) {
      write_node(node->id, node->is_leaf, slots);
      new_slot.reset();
      continue;
    }
    // Insertions at either end, as in a list, leave full nodes.
    const std::size_t usual_size = rank_ == 0 ? 1 : slots.size() / 2;
    const auto left = std::span(slots).first(is_last_key ? slots.size() - 1 : usual_size);
    const auto right = std::span(slots).subspan(left.size());
    std::string new_separator(node->is_leaf ? shorten_separator(left.back().key, right.front().key)
                                            : right.front().key);
    const std::uint64_t right_id = header_.next_node_id++;
    write_node(right_id, node->is_leaf, right);
    write_node(node->id, node->is_leaf, left);
    separator = std::move(new_separator);
    new_slot = Slot{separator, right_id, count_keys(right)};
  }
  if (new_slot) {
    const std::array slots = {Slot{{}, header_.root_id, header_.item_count - new_slot->key_count},
                              *new_slot};
    header_.root_id = header_.next_node_id++;
    ++header_.root_level;
    write_node(header_.root_id, /*is_leaf=*/false, slots);
  }
}

// Each lower bound stays a prefix of the first key below it, so that the tree keeps no part of an
// erased member (docs/erasure.md).
void OrderTree::erase_keys(std::size_t first_index, std::size_t key_count) {
  has_position_ = false;
  header_.item_count -= key_count;
  path_.back().index = first_index;
  std::size_t erased_slot_count = key_count;
  // A prefix of the new first key below the node, until it has reached the slot with its bound.
  std::optional<std::string> first_key;
  for (auto node = path_.rbegin(); node != path_.rend(); ++node) {
    std::vector<Slot>& slots = node->slots;
    if (erased_slot_count == 0) {
      Slot& slot = slots[node->index];
      slot.key_count -= key_count;
      const std::optional<std::string> key =
          node->index > 0 ? std::exchange(first_key, std::nullopt) : std::nullopt;
      const bool is_stale = key && !key->starts_with(slot.key);
      slot.key = is_stale ? shorten_separator(slot.key, *key) : slot.key;
      // Releases before 0.4.0 stored the unused bound of the first slot.
      if (is_stale || !slots.front().key.empty()) {
        write_node(node->id, /*is_leaf=*/false, slots);
      } else {
        write_counts(node->id, slots);
      }
      continue;
    }
    const auto first_slot = slots.begin() + static_cast<std::ptrdiff_t>(node->index);
    slots.erase(first_slot, first_slot + static_cast<std::ptrdiff_t>(erased_slot_count));
    if (node->index == 0 && !slots.empty()) {
      first_key = slots.front().key;
    }
    write_node(node->id, node->is_leaf, slots);
    erased_slot_count = slots.empty() ? 1 : 0;
  }
  if (const Node& root = path_.front(); root.slots.empty()) {
    header_.root_level = 0;
  } else if (!root.is_leaf && root.slots.size() == 1) {
    header_.root_id = root.slots.front().child_id;
    --header_.root_level;
    write_node(root.id, /*is_leaf=*/false, {});
  }
}

}  // namespace tandemkv
