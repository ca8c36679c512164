#include "simulator/storage/simulated_store.h"

#include <algorithm>
#include <utility>

#include "simulator/storage/simulated_tables.h"
#include "store/store_batch.h"
#include "store/store_keys.h"
#include "store/table_format.h"
#include "store/tables/store_reads.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

struct SimulatedSnapshot final : StoreSnapshot {
  SimulatedSnapshot(const DiskImage& disk, const KeyRange& range)
      : frozen{.store = {disk.store.lower_bound(range.begin), disk.store.lower_bound(range.end)},
               .damaged_keys = disk.damaged_keys} {}

  DiskImage frozen;
  std::optional<TableSnapshot> tables;
};

ScanResult read_pairs(const DiskImage& disk, const KeyRange& range, std::size_t max_bytes,
                      std::size_t max_pair_count, bool needs_values = true) {
  ScanResult result;
  for (auto pair = disk.store.lower_bound(range.begin);
       pair != disk.store.end() && pair->first < range.end; ++pair) {
    if (!has_stored_hash(range.hashes, pair->first)) {
      continue;
    }
    if (max_pair_count-- == 0 ||
        (!result.pairs.is_empty() && result.pairs.get_size() >= max_bytes)) {
      result.next_key = pair->first;
      break;
    }
    encode_fields(result.pairs,
                  StorePair{pair->first, needs_values ? pair->second : std::string_view()});
  }
  return result;
}

Result<ScanResult> read_range(const DiskImage& disk, const KeyRange& range, std::size_t max_bytes,
                              std::size_t max_pair_count = SIZE_MAX, bool needs_values = true) {
  ScanResult result = read_pairs(disk, range, max_bytes, max_pair_count, needs_values);
  if (const auto key = disk.damaged_keys.lower_bound(range.begin);
      key != disk.damaged_keys.end() &&
      *key < (result.next_key.empty() ? range.end : result.next_key)) {
    return Status{ErrorCode::IoError, "checksum mismatch"};
  }
  return result;
}

KeyRange get_key_range(std::string_view key) { return {std::string(key), std::string(key) + '\0'}; }

bool has_deleted_hash(const DiskImage& disk, std::string_view key) {
  return std::ranges::any_of(disk.deleted_hashes, [&](const auto& item) {
    return key.starts_with(item.first) && has_stored_hash(item.second, key);
  });
}

void apply_batch(DiskImage& disk, const StoreBatch& batch) {
  for (const KeyRange& range : batch.deleted_ranges) {
    if (!range.hashes.is_full()) {
      disk.deleted_hashes.emplace(range.begin, range.hashes);
      std::erase_if(disk.store,
                    [&](const auto& pair) { return has_deleted_hash(disk, pair.first); });
    }
  }
  for (const KeyRange& range : batch.deleted_ranges) {
    if (!range.hashes.is_full()) {
      continue;
    }
    std::erase_if(disk.deleted_hashes, [&](const auto& item) {
      return range.begin <= item.first && item.first < range.end;
    });
    disk.store.erase(disk.store.lower_bound(range.begin), disk.store.lower_bound(range.end));
    disk.damaged_keys.erase(disk.damaged_keys.lower_bound(range.begin),
                            disk.damaged_keys.lower_bound(range.end));
  }
  for (const auto& [key, value] : sort_pairs(batch.pairs.get_view())) {
    if (value.empty() || has_deleted_hash(disk, key)) {
      disk.store.erase(std::string(key));
    } else {
      disk.store[std::string(key)] = value;
    }
    // A read of cells also passes their older values, unlike a read of metadata.
    if (key.starts_with(metadata_prefix)) {
      disk.damaged_keys.erase(std::string(key));
    }
    disk.has_lost_store = false;
  }
}

bool is_equal(const ScanResult& left, const ScanResult& right) {
  return left.pairs.get_view() == right.pairs.get_view() && left.next_key == right.next_key;
}
bool is_equal(const std::string& left, const std::string& right) { return left == right; }

// Returns expected, which read_tables must give too. Damage exists only in the model.
template <typename Value>
Result<Value> check_tables(SimulatedMachine& machine, std::string_view key, Result<Value> expected,
                           const auto& read_tables) {
  if (machine.tables != nullptr && expected.is_ok()) {
    OpenedStore& store = machine.tables->get_store();
    // Merges continue while a read holds its state.
    const std::shared_ptr<const GroupList> groups = store.catalog.get_groups();
    machine.tables->run_background_work();
    const Result<Value> result = read_tables(store.files, *groups);
    CHECK_INVARIANT(result.is_ok() && is_equal(*result, *expected),
                    "the table store differs from its model in a read from {}: {}",
                    quote_bytes(key), result.is_ok() ? "other pairs" : result.get_status().message);
  }
  return expected;
}

// True if each range of right is within one of left.
bool has_ranges(const DeletedHashSet& left, const DeletedHashSet& right) {
  return std::ranges::all_of(right, [&](const auto& inner) {
    return std::ranges::any_of(left, [&](const auto& outer) {
      return outer.first == inner.first && outer.second.has_range(inner.second);
    });
  });
}

// Returns the highest generation of the table store.
std::uint32_t open_tables(SimulatedMachine& machine) {
  DiskImage& disk = machine.durable;
  machine.tables = std::make_shared<SimulatedTables>(disk.table_files, machine.random());
  if (!std::exchange(disk.has_table_files, true)) {
    StoreBatch batch;
    for (const auto& [group, hashes] : disk.deleted_hashes) {
      batch.deleted_ranges.emplace_back(get_prefix_range(group)).hashes = hashes;
    }
    for (const auto& [key, value] : disk.store) {
      encode_fields(batch.pairs, StorePair{key, value});
    }
    machine.tables->write_batch(batch);
  }
  OpenedStore& store = machine.tables->get_store();
  const KeyRange all_keys{"", get_group_end(std::string(metadata_prefix))};
  const Result<ScanResult> contents =
      read_range(store.files, *store.catalog.get_groups(), nullptr, all_keys, SIZE_MAX);
  CHECK_INVARIANT(contents.is_ok(), "the table store is unreadable after a restart: {}",
                  contents.get_status().message);
  const auto matches_model = [&] {
    DeletedHashSet deleted_hashes;
    for (const auto& [group, hashes] : store.catalog.get_deleted_hashes()) {
      for (const HashRange& range : hashes.ranges) {
        deleted_hashes.emplace(group, range);
      }
    }
    return is_equal(*contents, read_pairs(disk, all_keys, SIZE_MAX, SIZE_MAX)) &&
           has_ranges(deleted_hashes, disk.deleted_hashes) &&
           has_ranges(disk.deleted_hashes, deleted_hashes);
  };
  if (const auto batch = std::exchange(disk.interrupted_batch, nullptr);
      batch && !matches_model()) {
    apply_batch(disk, *batch);
  }
  CHECK_INVARIANT(matches_model(),
                  "the table store's {} bytes differ from its model after a restart",
                  contents->pairs.get_size());
  return store.catalog.get_highest_generation();
}

// Returns the highest generation in use.
std::uint32_t recover_store(SimulatedMachine& machine) {
  const DiskImage& disk = machine.durable;
  std::uint32_t generation = machine.options.has_table_store ? open_tables(machine) : 0;
  const auto add_key = [&](std::string_view key) {
    generation =
        std::max(generation, find_key_owner(key).value_or(KeyOwner{}).generation.value_or(0));
  };
  for (const auto& [key, value] : disk.store) {
    add_key(key);
  }
  std::ranges::for_each(disk.damaged_keys, add_key);
  std::ranges::for_each(disk.deleted_hashes, add_key, &DeletedHashSet::value_type::first);
  return generation;
}

}  // namespace

SimulatedStore::SimulatedStore(std::shared_ptr<SimulatedMachine> machine)
    : RecordStore(recover_store(*machine)), machine_(std::move(machine)) {
  // The real store reads these from their second copy.
  std::erase_if(machine_->durable.damaged_keys,
                [](const std::string& key) { return key.starts_with(metadata_prefix); });
}

template <typename Value>
void SimulatedStore::schedule_read(std::string key, auto read_keys,
                                   std::function<void(Result<Value>)> callback) {
  const auto early_result =
      machine_->draw_below(2) == 0 ? std::make_shared<Result<Value>>(read_keys()) : nullptr;
  machine_->schedule_completion(
      DiskOperation::Read,
      guard_lifetime([this, load_id = begin_load(), key = std::move(key), early_result,
                      read_keys = std::move(read_keys), callback = std::move(callback)] {
        end_load(load_id);
        Result<Value> result = early_result ? std::move(*early_result) : read_keys();
        report_read(key, result.get_status());
        callback(std::move(result));
      }));
}

std::optional<std::string> SimulatedStore::read_value(std::string_view key) {
  const StoreContents& contents = machine_->durable.store;
  const auto pair = contents.find(key);
  const Result<std::string> value = check_tables<std::string>(
      *machine_, key, pair == contents.end() ? std::string() : pair->second,
      [&](StoreFiles& files, const GroupList& groups) {
        return read_newest_value(files, groups, key);
      });
  return value->empty() ? std::nullopt : std::optional(*value);
}

void SimulatedStore::load_value(std::string key, ValueCallback callback) {
  schedule_read(
      key,
      [this, key]() -> Result<std::string> {
        if (Status status = read_range(machine_->durable, get_key_range(key), 1).get_status();
            !status.is_ok()) {
          return status;
        }
        return read_value(key).value_or("");
      },
      std::move(callback));
}

void SimulatedStore::load_cells(KeyRange range, std::size_t max_pair_count, ScanCallback callback) {
  schedule_read(
      range.begin,
      [this, range, max_pair_count] {
        return check_tables(*machine_, range.begin,
                            read_range(machine_->durable, range, max_load_bytes, max_pair_count),
                            [&](StoreFiles& files, const GroupList& groups) {
                              return read_cells(files, groups, range, max_pair_count);
                            });
      },
      std::move(callback));
}

bool SimulatedStore::may_have_record(std::string_view record_prefix) {
  const Result<ScanResult> result =
      read_range(machine_->durable, get_prefix_range(record_prefix), max_load_bytes, 1);
  return !result.is_ok() || !result->pairs.is_empty();
}

void SimulatedStore::scan_keys(KeyRange range, std::size_t max_bytes, ScanCallback callback) {
  schedule_read(
      range.begin,
      [this, range, max_bytes] {
        return check_tables(
            *machine_, range.begin,
            read_range(machine_->durable, range, max_bytes, SIZE_MAX, /*needs_values=*/false),
            [&](StoreFiles& files, const GroupList& groups) {
              return read_keys(files, groups, range, max_bytes);
            });
      },
      std::move(callback));
}

void SimulatedStore::scan_range(KeyRange range, std::size_t max_bytes,
                                std::shared_ptr<const StoreSnapshot> snapshot,
                                ScanCallback callback) {
  schedule_read(
      range.begin,
      [this, range, max_bytes, snapshot = std::move(snapshot)] {
        const auto* const view = static_cast<const SimulatedSnapshot*>(snapshot.get());
        return check_tables(
            *machine_, range.begin,
            read_range(view != nullptr ? view->frozen : machine_->durable, range, max_bytes),
            [&](StoreFiles& files, const GroupList& groups) {
              return read_range(files, groups, view != nullptr ? &view->tables.value() : nullptr,
                                range, max_bytes);
            });
      },
      std::move(callback));
}

void SimulatedStore::write_batch(StoreBatch batch, std::function<void()> callback) {
  for (const auto complete_pairs = std::exchange(batch.complete_pairs, nullptr);
       complete_pairs && !complete_pairs(batch.pairs);) {
    write_batch({.pairs = std::exchange(batch.pairs, {})}, [] {});
  }
  add_ordered_operation([this, batch = std::make_shared<StoreBatch>(std::move(batch)),
                         callback = std::move(callback)] {
    SimulatedMachine& machine = *machine_;
    machine.unfinished_batch = batch;
    machine.schedule_write_completion(
        DiskOperation::StoreWrite, guard_lifetime([this, batch, callback] {
          machine_->unfinished_batch = nullptr;
          if (machine_->tables != nullptr) {
            machine_->tables->write_batch(*batch);
          }
          apply_batch(machine_->durable, *batch);
          if (batch->returned_buffer) {
            *batch->returned_buffer = std::move(batch->pairs);
          }
          // Some batches start a merge, which reads what no request does.
          if (const auto& keys = machine_->durable.damaged_keys;
              !keys.empty() && machine_->draw_below(100) < machine_->compaction_percent) {
            const std::string group(get_key_group(*std::next(
                keys.begin(), static_cast<std::ptrdiff_t>(machine_->draw_below(keys.size())))));
            if (unmergeable_groups_.insert(group).second) {
              report_read(group, {ErrorCode::IoError, "checksum mismatch"});
            }
          }
          machine_->schedule_completion(DiskOperation::StoreWrite, guard_lifetime([this, callback] {
                                          finish_ordered_operation();
                                          callback();
                                        }));
        }));
  });
}

void SimulatedStore::open_snapshot(KeyRange range, SnapshotCallback callback) {
  add_ordered_operation([this, range = std::move(range), callback = std::move(callback)] {
    machine_->schedule_completion(
        DiskOperation::StoreWrite, guard_lifetime([this, range, callback] {
          finish_ordered_operation();
          const auto snapshot = std::make_shared<SimulatedSnapshot>(machine_->durable, range);
          if (machine_->tables != nullptr) {
            OpenedStore& store = machine_->tables->get_store();
            snapshot->tables.emplace(store.files, *store.catalog.get_groups(), range);
          }
          callback(snapshot);
        }));
  });
}

std::uint64_t SimulatedStore::count_group_bytes(std::string_view generation_prefix) const {
  const StoreContents& contents = machine_->durable.store;
  std::uint64_t byte_count = 0;
  for (auto pair = contents.lower_bound(generation_prefix);
       pair != contents.end() && pair->first.starts_with(generation_prefix); ++pair) {
    byte_count += pair->first.size() + pair->second.size();
  }
  return byte_count;
}

std::function<void()> SimulatedStore::guard_lifetime(std::function<void()> function) {
  return [is_alive = is_alive_, function = std::move(function)] {
    if (*is_alive) {
      function();
    }
  };
}

void SimulatedStore::add_ordered_operation(std::function<void()> start) {
  ordered_operations_.push_back(std::move(start));
  start_ordered_operation();
}

void SimulatedStore::start_ordered_operation() {
  if (!ordered_operations_.empty() && ordered_operations_.front()) {
    std::exchange(ordered_operations_.front(), nullptr)();
  }
}

void SimulatedStore::finish_ordered_operation() {
  ordered_operations_.pop_front();
  start_ordered_operation();
}

void crash_store(SimulatedMachine& machine) {
  const std::shared_ptr<const StoreBatch> batch = std::exchange(machine.unfinished_batch, nullptr);
  if (const std::shared_ptr<SimulatedTables> tables = std::exchange(machine.tables, nullptr)) {
    tables->crash_process(batch.get());
    machine.durable.interrupted_batch = batch;
  } else if (batch != nullptr && machine.draw_below(2) == 0) {
    apply_batch(machine.durable, *batch);
  }
}

}  // namespace tandemkv
