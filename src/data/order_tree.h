#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "data/collection_cells.h"
#include "data/workspace.h"

namespace tandemkv {

// The tree nodes that one request has changed. Each becomes one effect, however often it changed.
class NodeBuffer {
 public:
  [[nodiscard]] bool is_empty() const { return cells_.empty(); }
  // These two return false if they interrupt the slice.
  bool read_node(Workspace& workspace, Record& record, const std::string& name,
                 std::string_view& value) const;
  bool flush_nodes(Workspace& workspace);

  // An empty value deletes the cell.
  void write_node(Record& record, std::string name, std::string value);
  void discard_nodes() { cells_.clear(); }
  void discard_nodes(const Record& record);

 private:
  struct BufferedCell {
    Record* record = nullptr;
    std::string value;
  };

  std::map<std::pair<std::string_view, std::string>, BufferedCell> cells_;  // By key and name.
};

// The sorted keys of a collection, as a B+ tree whose nodes are cells. An inner node has the number
// of keys below each child, so the rank of a key and the key of a rank take one descent. The counts
// are a cell of their own, since most changes write nothing else of an inner node. Nodes are freed
// when they are empty and never merged, so a change needs only the cells of one descent.
class OrderTree {
 public:
  struct Slot {
    std::string_view key;  // In an inner node a lower bound, which is unused in the first slot.
    std::uint64_t child_id = 0;
    std::uint64_t key_count = 1;
  };

  OrderTree(Workspace& workspace, NodeBuffer& nodes, Record& record, std::string_view field,
            CollectionHeader& header)
      : workspace_(workspace), nodes_(nodes), record_(record), field_(field), header_(header) {}

  // These two set the position. They return false if they interrupt the slice.
  // To the first key that is not less than key, or to the end of the leaf before it.
  bool seek_key(std::string_view key);
  // Takes constant time within the position's leaf. Precondition: rank < header.item_count.
  bool seek_rank(std::uint64_t rank);

  // The position. A change invalidates it.
  [[nodiscard]] std::uint64_t get_rank() const { return rank_; }
  [[nodiscard]] std::span<const Slot> get_leaf() const { return path_.back().slots; }
  [[nodiscard]] std::size_t get_leaf_index() const { return path_.back().index; }
  [[nodiscard]] std::string_view get_key() const { return get_leaf()[get_leaf_index()].key; }

  // Precondition: the tree lacks key, and the position is that of seek_key(key).
  void insert_key(std::string_view key);
  // Erases keys of the position's leaf.
  void erase_keys(std::size_t first_index, std::size_t key_count);

  // The values of a record's cells with the keys of nodes, by cell name.
  using KeyCells = std::map<std::string, std::string, std::less<>>;
  static bool is_key_cell(std::string_view cell_name);
  // A bound that is no prefix of the first key below it, as releases before 0.4.0 leave after a
  // removal. Erasing the first key of that leaf replaces it, or in a first slot any key below it.
  struct StaleBound {
    std::string bound;
    std::string first_key;
    bool is_first_slot = false;
  };
  static std::vector<StaleBound> list_stale_bounds(std::string_view field,
                                                   const CollectionHeader& header,
                                                   const KeyCells& cells);

 private:
  struct Node {
    std::uint64_t id = 0;
    bool is_leaf = true;
    std::vector<Slot> slots;
    std::size_t index = 0;  // Of the slot that leads to the position.
  };

  bool descend_tree(const auto& choose_slot);
  bool read_slots(Node& node);
  [[nodiscard]] std::string make_cell_name(std::uint64_t id, char part) const;
  void write_counts(std::uint64_t id, std::span<const Slot> slots);
  void write_node(std::uint64_t id, bool is_leaf, std::span<const Slot> slots);

  Workspace& workspace_;
  NodeBuffer& nodes_;
  Record& record_;
  const std::string_view field_;
  CollectionHeader& header_;
  std::vector<Node> path_;  // From the root to a leaf.
  std::uint64_t rank_ = 0;
  bool has_position_ = false;
  ByteBuffer node_bytes_;
};

}  // namespace tandemkv
