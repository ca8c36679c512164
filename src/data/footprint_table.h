#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "common/keys.h"
#include "data/footprint.h"

namespace tandemkv {

// Items with footprints, indexed by key: the locks of a shard, and the records of a witness.
// Item has `std::string_view get_operations() const`, which returns a valid encoded list.
template <typename Id, typename Item>
class FootprintTable {
 public:
  struct IndexedItem : Item {
    absl::InlinedVector<std::uint64_t, 2> key_hashes;
    mutable std::uint64_t last_visit = 0;  // The last call of visit_conflicts that tested it.
  };
  using Items = std::map<Id, IndexedItem>;

  [[nodiscard]] const Items& get_items() const { return items_; }
  [[nodiscard]] bool is_empty() const { return items_.empty(); }

  [[nodiscard]] const Item* find_item(const Id& id) const {
    const auto item = items_.find(id);
    return item == items_.end() ? nullptr : &item->second;
  }

  // Replaces any item with this id.
  void insert_item(const Id& id, Item item) {
    erase_item(id);
    IndexedItem& indexed = items_.emplace(id, IndexedItem{std::move(item)}).first->second;
    visit_key_hashes(decode_footprint(indexed), [&](std::uint64_t hash) {
      auto& ids = ids_by_key_[hash];
      if (ids.empty() || ids.back() != id) {
        ids.push_back(id);
        indexed.key_hashes.push_back(hash);
      }
    });
  }

  void erase_item(Id id) {
    const auto item = items_.find(id);
    if (item == items_.end()) {
      return;
    }
    for (const std::uint64_t hash : item->second.key_hashes) {
      const auto ids = ids_by_key_.find(hash);
      if (ids->second.size() == 1) {
        ids_by_key_.erase(ids);
      } else {
        ids->second.erase(std::find(ids->second.begin(), ids->second.end(), id));
      }
    }
    items_.erase(item);
  }

  // Calls visit_item(id, item), once each, for the items that conflict with operations,
  // until it returns false.
  void visit_conflicts(Operations operations, const auto& visit_item) const {
    bool is_visiting = !items_.empty();
    if (!is_visiting) {
      return;
    }
    ++visit_count_;
    visit_key_hashes(operations, [&](std::uint64_t hash) {
      const auto ids = ids_by_key_.find(hash);
      for (std::size_t index = 0;
           is_visiting && ids != ids_by_key_.end() && index < ids->second.size(); ++index) {
        const IndexedItem& item = items_.at(ids->second[index]);
        is_visiting = std::exchange(item.last_visit, visit_count_) == visit_count_ ||
                      !has_conflict(operations, decode_footprint(item)) ||
                      visit_item(ids->second[index], item);
      }
    });
  }

  // Returns the id of an item that conflicts with operations, or null.
  [[nodiscard]] const Id* find_conflict(Operations operations) const {
    const Id* conflict = nullptr;
    visit_conflicts(operations, [&](const Id& id, const Item&) {
      conflict = &id;
      return false;
    });
    return conflict;
  }

  // Returns the number of items whose footprint has a cell of the record.
  [[nodiscard]] std::size_t count_items(std::string_view key) const {
    const auto ids = ids_by_key_.find(hash_bytes(key));
    return ids == ids_by_key_.end() ? 0 : ids->second.size();
  }

 private:
  // The result is valid until the next call on this thread.
  static Operations decode_footprint(const Item& item) {
    thread_local std::vector<Operation> operations;
    decode_trusted_operations(item.get_operations(), operations);
    return operations;
  }

  static void visit_key_hashes(Operations operations, const auto& visit_hash) {
    std::string_view previous_key;
    for (const Operation& operation : operations) {
      if (operation.key != previous_key) {
        previous_key = operation.key;
        visit_hash(hash_bytes(operation.key));
      }
    }
  }

  Items items_;
  mutable std::uint64_t visit_count_ = 0;
  absl::flat_hash_map<std::uint64_t, absl::InlinedVector<Id, 1>> ids_by_key_;
};

}  // namespace tandemkv
