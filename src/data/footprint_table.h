#pragma once

#include <absl/algorithm/container.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/keys.h"
#include "data/footprint.h"
#include "data/hash_index.h"

namespace tandemkv {

// Whether has_conflict or has_lock_conflict compares two footprints.
enum class ConflictRule : std::uint8_t { Cells, Locks };

// Items with footprints, indexed by key and field: the locks of a shard, the requests that wait for
// them, and the records of a witness.
// Item has `std::string_view get_operations() const`, which returns a valid encoded list.
// A change invalidates all pointers to items and ids.
//
// A usual table has a few small items, and then no index: searching them costs less than the
// index's allocations and cache misses (journal/network/request-path.md).
template <typename Id, typename Item, ConflictRule Rule = ConflictRule::Cells>
class FootprintTable {
 public:
  struct IndexedItem : Item {
    explicit IndexedItem(Item&& item) : Item(std::move(item)) {}

    // See make_sort_key. They are distinct. Without an index, empty until a search needs them.
    mutable absl::InlinedVector<std::uint64_t, 3> sort_keys;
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

  void prefetch_index(PrefetchList& list) const {
    if (has_index_) {
      index_.prefetch_slots(list);
    }
  }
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
    const IndexedItem& indexed = items_.emplace_back(id, std::move(item)).second;
    has_key_filter_ = false;
    if (!operations.empty()) {
      set_sort_keys(indexed, operations);
    }
    if (has_index_) {
      add_to_index(static_cast<std::uint32_t>(items_.size() - 1));
    } else if (items_.size() > max_unindexed_item_count || !is_small(indexed)) {
      build_index();
    }
  }

  void erase_item(Id id) {
    const std::uint32_t index = find_index(id);
    if (index == items_.size()) {
      return;
    }
    has_key_filter_ = false;
    if (has_index_) {
      erase_from_index(index);
    }
    if (index != items_.size() - 1) {
      items_[index] = std::move(items_.back());
    }
    items_.pop_back();
    if (items_.capacity() > 4 * items_.size() + 32) {
      items_.shrink_to_fit();
    }
    if (has_index_ && items_.size() <= max_unindexed_item_count / 4 &&
        absl::c_all_of(items_, [](const auto& item) { return is_small(item.second); })) {
      has_index_ = false;
      index_ = {};
      footprints_.clear();
    }
  }

  // False only if no item conflicts with any request for the records of operations.
  [[nodiscard]] bool may_share_record(Operations operations) const {
    if (items_.empty()) {
      return false;
    }
    prepare_search(operations);
    return key_filter_ == UINT64_MAX || absl::c_any_of(operations, [&](const Operation& operation) {
             return covers_key_prefix(operation) ||
                    (key_filter_ & get_filter_bit(hash_key(operation.key))) != 0;
           });
  }

  // Calls visit_item(id, item), once each, for the items that conflict with operations,
  // until it returns false.
  void visit_conflicts(Operations operations, const auto& visit_item) const {
    if (!may_share_record(operations)) {
      return;
    }
    ++visit_count_;
    const auto visit_candidate = [&](const Id& id, const Item& item) {
      constexpr auto is_conflict = Rule == ConflictRule::Locks ? has_lock_conflict : has_conflict;
      return !is_conflict(operations, decode_footprint(item)) || visit_item(id, item);
    };
    if (may_have_key_prefix() &&
        !visit_range(key_prefix_sort_key, key_prefix_sort_key, visit_candidate)) [[unlikely]] {
      return;
    }
    const Operation* previous = nullptr;
    Hash key_hash = 0;
    bool has_key = false;
    unsigned finished_accesses = 0;  // A bit for each Access whose items of the key were visited.
    for (const Operation& operation : operations) {
      if (covers_key_prefix(operation)) [[unlikely]] {
        visit_range(0, key_prefix_sort_key, visit_candidate);
        return;
      }
      if (previous == nullptr || operation.key != previous->key) {
        key_hash = hash_key(operation.key);
        has_key = may_have_key(key_hash);
        finished_accesses = 0;
      }
      previous = &operation;
      if (!has_key) [[likely]] {
        continue;
      }
      const Access own_access = get_access(operation);
      for (const Access access : {RecordWrite, FieldWrite, Addition, RangeRead, FieldRead}) {
        if (!may_conflict(own_access, access) || (finished_accesses >> access & 1) != 0) {
          continue;
        }
        const bool is_one_field = needs_same_field(own_access, access);
        const Hash first_hash = is_one_field ? hash_field(operation) : 0;
        finished_accesses |= is_one_field ? 0 : 1U << access;
        if (!visit_range(
                make_sort_key(key_hash, access, first_hash),
                make_sort_key(key_hash, access, is_one_field ? first_hash : max_field_hash),
                visit_candidate)) {
          return;
        }
      }
    }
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
    prepare_search({});
    ++visit_count_;
    visit_range(make_sort_key(hash_key(key), RecordWrite, 0),
                make_sort_key(hash_key(key), FieldRead, max_field_hash),
                [&](const Id&, const Item&) { return ++count > 0; });
    return count;
  }

 private:
  using Hash = HashIndex::Hash;
  // A read of the deadline counts as a FieldRead, and that of a prefix or a record as a RangeRead.
  enum Access : std::uint8_t { RecordWrite, FieldWrite, Addition, RangeRead, FieldRead };
  static constexpr Hash max_field_hash = (Hash{1} << 29) - 1;
  // No hash finds the keys with a prefix, so every request is compared with such an item.
  static constexpr std::uint64_t key_prefix_sort_key = UINT64_MAX;

  static constexpr std::size_t max_unindexed_item_count = 16;
  static constexpr std::size_t max_unindexed_operation_count = 16;  // Of an item or a search.
  static constexpr std::size_t max_unindexed_item_bytes = 512;

  static Access get_access(const Operation& operation) {
    using enum OperationTraits::Footprint;
    const OperationTraits::Footprint footprint = get_traits(operation.kind).footprint;
    if (Rule == ConflictRule::Locks && is_addition(operation)) {
      return Addition;
    }
    if (operation.is_mutation()) {
      return footprint == Field ? FieldWrite : RecordWrite;
    }
    return footprint == Field || footprint == Deadline ? FieldRead : RangeRead;
  }
  static bool may_conflict(Access own, Access other) {
    return other == Addition ? Rule == ConflictRule::Locks && own != Addition
                             : own <= Addition || other < Addition;
  }
  static bool needs_same_field(Access own, Access other) {
    const auto [first, second] = std::minmax(own, other);
    return (first == FieldWrite && second == FieldWrite) ||
           (first != RecordWrite && second == FieldRead);
  }
  // So an operation finds its possible conflicts in five ranges, however many items share its key.
  static std::uint64_t make_sort_key(Hash key_hash, Access access, Hash field_hash) {
    return std::uint64_t{key_hash} << 32 | std::uint64_t{access} << 29 | field_hash;
  }

  static Hash hash_key(std::string_view key) { return static_cast<Hash>(hash_bytes(key)); }
  static Hash hash_field(const Operation& operation) {
    return hash_bytes(operation.field) & max_field_hash;
  }
  static Hash hash_id(std::uint64_t id) { return hash_id(RequestId{.sequence = id}); }
  static Hash hash_id(const TransactionId& id) {
    return hash_id(id.request) ^ to_integer(id.decider);
  }
  static Hash hash_id(const RequestId& id) {
    constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15;
    const std::uint64_t client_hash =
        (id.client.creation_time_us ^ id.client.random_bits) * multiplier;
    return static_cast<Hash>((client_hash + id.sequence) * multiplier >> 32);
  }

  static std::uint64_t get_filter_bit(Hash key_hash) { return std::uint64_t{1} << key_hash % 64; }

  static bool is_small(const IndexedItem& item) {
    return item.sort_keys.empty() ? item.get_operations().size() <= max_unindexed_item_bytes
                                  : item.sort_keys.size() <= max_unindexed_operation_count;
  }

  static void set_sort_keys(const IndexedItem& item, Operations operations) {
    auto& keys = item.sort_keys;
    keys.reserve(operations.size());
    for (const Operation& operation : operations) {
      keys.push_back(covers_key_prefix(operation)
                         ? key_prefix_sort_key
                         : make_sort_key(hash_key(operation.key), get_access(operation),
                                         hash_field(operation)));
    }
    absl::c_sort(keys);
    keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  }
  static const auto& get_sort_keys(const IndexedItem& item) {
    if (item.sort_keys.empty()) {
      set_sort_keys(item, decode_footprint(item));
    }
    return item.sort_keys;
  }

  void add_to_index(std::uint32_t index) const {
    index_.insert_pair(hash_id(items_[index].first), index);
    for (const std::uint64_t sort_key : get_sort_keys(items_[index].second)) {
      footprints_.emplace(sort_key, index);
    }
  }

  // Gives index to the last item.
  void erase_from_index(std::uint32_t index) {
    index_.erase_pair(hash_id(items_[index].first), index);
    for (const std::uint64_t sort_key : items_[index].second.sort_keys) {
      footprints_.erase({sort_key, index});
    }
    if (const auto last_index = static_cast<std::uint32_t>(items_.size() - 1);
        index != last_index) {
      index_.replace_value(hash_id(items_.back().first), last_index, index);
      for (const std::uint64_t sort_key : items_.back().second.sort_keys) {
        footprints_.erase({sort_key, last_index});
        footprints_.emplace(sort_key, index);
      }
    }
  }

  void build_index() const {
    has_index_ = true;
    for (std::uint32_t index = 0; index < items_.size(); ++index) {
      add_to_index(index);
    }
  }

  // A follower never searches its locks, and so never decodes them.
  void prepare_search(Operations operations) const {
    if (!has_index_ && operations.size() > max_unindexed_operation_count) [[unlikely]] {
      build_index();
    }
    if (has_index_) {
      key_filter_ = UINT64_MAX;
    } else if (!std::exchange(has_key_filter_, true)) {
      key_filter_ = 0;
      for (const auto& [id, item] : items_) {
        for (const std::uint64_t sort_key : get_sort_keys(item)) {
          key_filter_ |=
              sort_key == key_prefix_sort_key ? UINT64_MAX : get_filter_bit(sort_key >> 32);
        }
      }
    }
  }

  // These two follow prepare_search.
  [[nodiscard]] bool may_have_key_prefix() const {
    return has_index_ ? !footprints_.empty() && footprints_.rbegin()->first == key_prefix_sort_key
                      : key_filter_ == UINT64_MAX;
  }
  [[nodiscard]] bool may_have_key(Hash key_hash) const {
    if (!has_index_) {
      return (key_filter_ & get_filter_bit(key_hash)) != 0;
    }
    const auto first = footprints_.lower_bound({make_sort_key(key_hash, RecordWrite, 0), 0});
    return first != footprints_.end() && first->first >> 32 == key_hash;
  }

  // Returns the number of items if none has id.
  [[nodiscard]] std::uint32_t find_index(const Id& id) const {
    if (!has_index_) {
      return static_cast<std::uint32_t>(std::ranges::find(items_, id, &Items::value_type::first) -
                                        items_.begin());
    }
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

  // Skips the items that were visited since visit_count_ last changed. Returns false once
  // visit_item has.
  bool visit_range(std::uint64_t first_key, std::uint64_t last_key, const auto& visit_item) const {
    const auto visit_once = [&](const Id& id, const IndexedItem& item) {
      return std::exchange(item.last_visit, visit_count_) == visit_count_ || visit_item(id, item);
    };
    if (!has_index_) {
      const auto is_in_range = [&](std::uint64_t key) {
        return key >= first_key && key <= last_key;
      };
      return absl::c_all_of(items_, [&](const auto& item) {
        return absl::c_none_of(item.second.sort_keys, is_in_range) ||
               visit_once(item.first, item.second);
      });
    }
    for (auto entry = footprints_.lower_bound({first_key, 0});
         entry != footprints_.end() && entry->first <= last_key; ++entry) {
      if (const auto& [id, item] = items_[entry->second]; !visit_once(id, item)) {
        return false;
      }
    }
    return true;
  }

  Items items_;
  mutable bool has_index_ = false;        // Otherwise index_ and footprints_ are empty.
  mutable bool has_key_filter_ = false;   // Without an index: key_filter_ is current.
  mutable std::uint64_t key_filter_ = 0;  // Has the get_filter_bit of each key of each item.
  mutable std::uint64_t visit_count_ = 0;
  mutable HashIndex index_;  // By id.
  // Sort keys and indexes.
  mutable absl::btree_set<std::pair<std::uint64_t, std::uint32_t>> footprints_;
};

}  // namespace tandemkv
