#pragma once

#include <absl/algorithm/container.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "common/keys.h"
#include "data/footprint.h"
#include "data/hash_index.h"

namespace tandemkv {

// Items with footprints, indexed by key: the locks of a shard, and the records of a witness.
// Item has `std::string_view get_operations() const`, which returns a valid encoded list.
// A change invalidates all pointers to items and ids.
template <typename Id, typename Item>
class FootprintTable {
 public:
  struct IndexedItem : Item {
    explicit IndexedItem(Item&& item) : Item(std::move(item)) {}

    absl::InlinedVector<HashIndex::Hash, 4> hashes;  // Of the id, and then of each distinct key.
    mutable std::uint64_t last_visit = 0;  // The last call of visit_conflicts that tested it.
  };
  using Items = std::vector<std::pair<Id, IndexedItem>>;

  // In an order that depends on the history of the table.
  [[nodiscard]] const Items& get_items() const { return items_; }
  // Sorted by id.
  [[nodiscard]] std::vector<std::pair<Id, const Item*>> list_items() const {
    std::vector<std::pair<Id, const Item*>> items;
    items.reserve(items_.size());
    for (const auto& [id, item] : items_) {
      items.emplace_back(id, &item);
    }
    absl::c_sort(items);
    return items;
  }
  [[nodiscard]] bool is_empty() const { return items_.empty(); }

  void prefetch_index(PrefetchList& list) const { index_.prefetch_slots(list); }
  // The last items, and the next one.
  void prefetch_items(PrefetchList& list) const {
    const std::size_t count = std::min<std::size_t>(items_.size(), 8);
    list.add_bytes(items_.data() + (items_.size() - count),
                   (count + 1) * sizeof(typename Items::value_type));
  }

  [[nodiscard]] const Item* find_item(const Id& id) const {
    const std::uint32_t index = find_index(id);
    return index == items_.size() ? nullptr : &items_[index].second;
  }

  // Replaces any item with this id. A caller that has decoded its operations may pass them.
  void insert_item(const Id& id, Item item, Operations operations = {}) {
    erase_item(id);
    IndexedItem& indexed = items_.emplace_back(id, std::move(item)).second;
    auto& hashes = indexed.hashes;
    hashes.push_back(hash_id(id));
    visit_key_hashes(operations.empty() ? decode_footprint(indexed) : operations,
                     [&](Hash hash) { hashes.push_back(hash); });
    if (hashes.size() > 2) {
      std::sort(hashes.begin() + 1, hashes.end());
      hashes.erase(std::unique(hashes.begin() + 1, hashes.end()), hashes.end());
    }
    for (const Hash hash : hashes) {
      index_.insert_pair(hash, static_cast<std::uint32_t>(items_.size() - 1));
    }
  }

  void erase_item(Id id) {
    const std::uint32_t index = find_index(id);
    if (index == items_.size()) {
      return;
    }
    for (const Hash hash : items_[index].second.hashes) {
      index_.erase_pair(hash, index);
    }
    if (const auto last_index = static_cast<std::uint32_t>(items_.size() - 1);
        index != last_index) {
      items_[index] = std::move(items_.back());
      for (const Hash hash : items_[index].second.hashes) {
        index_.replace_value(hash, last_index, index);
      }
    }
    items_.pop_back();
    if (items_.capacity() > 4 * items_.size() + 32) {
      items_.shrink_to_fit();
    }
  }

  // Calls visit_item(id, item), once each, for the items that conflict with operations,
  // until it returns false.
  void visit_conflicts(Operations operations, const auto& visit_item) const {
    bool is_visiting = !items_.empty();
    if (!is_visiting) {
      return;
    }
    ++visit_count_;
    visit_key_hashes(operations, [&](Hash hash) {
      index_.visit_values(hash, [&](std::uint32_t index) {
        const auto& [id, item] = items_[index];
        is_visiting = is_visiting &&
                      (std::exchange(item.last_visit, visit_count_) == visit_count_ ||
                       !has_conflict(operations, decode_footprint(item)) || visit_item(id, item));
        return is_visiting;
      });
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

  // Returns the number of items whose footprint has a cell of the record, or of one with its hash.
  [[nodiscard]] std::size_t count_items(std::string_view key) const {
    std::size_t count = 0;
    index_.visit_values(hash_key(key), [&](std::uint32_t /*index*/) { return ++count > 0; });
    return count;
  }

 private:
  using Hash = HashIndex::Hash;
  static constexpr Hash id_flag = Hash{1} << 31;

  static Hash hash_key(std::string_view key) { return hash_bytes(key) & ~id_flag; }
  static Hash hash_id(const TransactionId& id) {
    return hash_id(id.request) ^ to_integer(id.decider);
  }
  static Hash hash_id(const RequestId& id) {
    constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15;
    const std::uint64_t client_hash =
        (id.client.creation_time_us ^ id.client.random_bits) * multiplier;
    return static_cast<Hash>((client_hash + id.sequence) * multiplier >> 32) | id_flag;
  }

  // Returns the number of items if none has id.
  [[nodiscard]] std::uint32_t find_index(const Id& id) const {
    auto found_index = static_cast<std::uint32_t>(items_.size());
    index_.visit_values(hash_id(id), [&](std::uint32_t index) {
      found_index = items_[index].first == id ? index : found_index;
      return found_index != index;
    });
    return found_index;
  }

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
        visit_hash(hash_key(operation.key));
      }
    }
  }

  Items items_;
  HashIndex index_;
  mutable std::uint64_t visit_count_ = 0;
};

}  // namespace tandemkv
