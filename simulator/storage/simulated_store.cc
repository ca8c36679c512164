#include "simulator/storage/simulated_store.h"

#include <algorithm>
#include <utility>

#include "store/store_batch.h"
#include "store/store_keys.h"
#include "store/table_format.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

struct SimulatedSnapshot final : StoreSnapshot {
  SimulatedSnapshot(const DiskImage& disk, const KeyRange& range)
      : frozen{.store = {disk.store.lower_bound(range.begin), disk.store.lower_bound(range.end)},
               .damaged_keys = disk.damaged_keys} {}

  DiskImage frozen;
};

Result<ScanResult> read_range(const DiskImage& disk, const KeyRange& range, std::size_t max_bytes,
                              std::size_t max_pair_count = SIZE_MAX) {
  ScanResult result;
  for (auto pair = disk.store.lower_bound(range.begin);
       pair != disk.store.end() && pair->first < range.end; ++pair) {
    if (max_pair_count-- == 0 ||
        (!result.pairs.is_empty() && result.pairs.get_size() >= max_bytes)) {
      result.next_key = pair->first;
      break;
    }
    encode_fields(result.pairs, StorePair{pair->first, pair->second});
  }
  if (const auto key = disk.damaged_keys.lower_bound(range.begin);
      key != disk.damaged_keys.end() &&
      *key < (result.next_key.empty() ? range.end : result.next_key)) {
    return Status{ErrorCode::IoError, "checksum mismatch"};
  }
  return result;
}

KeyRange get_key_range(std::string_view key) { return {std::string(key), std::string(key) + '\0'}; }

void apply_batch(DiskImage& disk, const StoreBatch& batch) {
  for (const KeyRange& range : batch.deleted_ranges) {
    disk.store.erase(disk.store.lower_bound(range.begin), disk.store.lower_bound(range.end));
    disk.damaged_keys.erase(disk.damaged_keys.lower_bound(range.begin),
                            disk.damaged_keys.lower_bound(range.end));
  }
  for (const auto& [key, value] : sort_pairs(batch.pairs.get_view())) {
    if (value.empty()) {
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

std::uint32_t find_highest_generation(const DiskImage& disk) {
  std::uint32_t generation = 0;
  const auto add_key = [&](std::string_view key) {
    generation =
        std::max(generation, find_key_owner(key).value_or(KeyOwner{}).generation.value_or(0));
  };
  for (const auto& [key, value] : disk.store) {
    add_key(key);
  }
  std::ranges::for_each(disk.damaged_keys, add_key);
  return generation;
}

}  // namespace

SimulatedStore::SimulatedStore(std::shared_ptr<SimulatedMachine> machine)
    : RecordStore(find_highest_generation(machine->durable)), machine_(std::move(machine)) {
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
  return pair == contents.end() ? std::nullopt : std::optional(pair->second);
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
        return read_range(machine_->durable, range, max_load_bytes, max_pair_count);
      },
      std::move(callback));
}

void SimulatedStore::scan_range(KeyRange range, std::size_t max_bytes,
                                std::shared_ptr<const StoreSnapshot> snapshot,
                                ScanCallback callback) {
  schedule_read(
      range.begin,
      [this, range, max_bytes, snapshot = std::move(snapshot)] {
        return read_range(
            snapshot ? static_cast<const SimulatedSnapshot&>(*snapshot).frozen : machine_->durable,
            range, max_bytes);
      },
      std::move(callback));
}

void SimulatedStore::write_batch(StoreBatch batch, std::function<void()> callback) {
  add_ordered_operation([this, batch = std::make_shared<StoreBatch>(std::move(batch)),
                         callback = std::move(callback)] {
    SimulatedMachine& machine = *machine_;
    machine.interrupt_store_write = [&machine, batch] {
      if (machine.draw_below(2) == 0) {
        apply_batch(machine.durable, *batch);
      }
    };
    machine.schedule_write_completion(
        DiskOperation::StoreWrite, guard_lifetime([this, batch, callback] {
          machine_->interrupt_store_write = nullptr;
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
          callback(std::make_shared<SimulatedSnapshot>(machine_->durable, range));
        }));
  });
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
  if (ordered_operations_.size() == 1) {
    ordered_operations_.front()();
  }
}

void SimulatedStore::finish_ordered_operation() {
  ordered_operations_.pop_front();
  if (!ordered_operations_.empty()) {
    ordered_operations_.front()();
  }
}

}  // namespace tandemkv
