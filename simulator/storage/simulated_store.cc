#include "simulator/storage/simulated_store.h"

#include <utility>

#include "storage/store_batch.h"
#include "storage/store_keys.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

struct SimulatedSnapshot final : StoreSnapshot {
  explicit SimulatedSnapshot(StoreContents frozen) : contents(std::move(frozen)) {}

  StoreContents contents;
};

ScanResult read_range(const StoreContents& contents, const KeyRange& range, std::size_t max_bytes) {
  ScanResult result;
  for (auto pair = contents.lower_bound(range.begin);
       pair != contents.end() && pair->first < range.end; ++pair) {
    if (!result.pairs.is_empty() && result.pairs.get_size() >= max_bytes) {
      result.next_key = pair->first;
      break;
    }
    encode_fields(result.pairs, StorePair{pair->first, pair->second});
  }
  return result;
}

void delete_ranges(DiskImage& disk, const StoreBatch& batch) {
  for (const KeyRange& range : batch.deleted_ranges) {
    disk.store.erase(disk.store.lower_bound(range.begin), disk.store.lower_bound(range.end));
  }
}

void apply_batch(DiskImage& disk, const StoreBatch& batch) {
  delete_ranges(disk, batch);
  for (const auto& [key, value] : sort_pairs(batch.pairs.get_view())) {
    if (value.empty()) {
      disk.store.erase(std::string(key));
    } else {
      disk.store[std::string(key)] = value;
    }
    disk.has_lost_store = false;
  }
}

}  // namespace

std::optional<std::string> SimulatedStore::read_value(std::string_view key) {
  const StoreContents& contents = machine_->durable.store;
  const auto pair = contents.find(key);
  return pair == contents.end() ? std::nullopt : std::optional(pair->second);
}

void SimulatedStore::load_record(std::string record_prefix, ScanCallback callback) {
  scan_range(get_prefix_range(record_prefix), SIZE_MAX, nullptr, std::move(callback));
}

void SimulatedStore::scan_range(KeyRange range, std::size_t max_bytes,
                                std::shared_ptr<const StoreSnapshot> snapshot,
                                ScanCallback callback) {
  auto read = [this, range = std::move(range), max_bytes, snapshot = std::move(snapshot)] {
    return read_range(snapshot ? static_cast<const SimulatedSnapshot&>(*snapshot).contents
                               : machine_->durable.store,
                      range, max_bytes);
  };
  const auto early_result =
      machine_->draw_below(2) == 0 ? std::make_shared<ScanResult>(read()) : nullptr;
  machine_->schedule_completion(
      guard_lifetime([early_result, read = std::move(read), callback = std::move(callback)] {
        callback(early_result ? std::move(*early_result) : read());
      }));
}

void SimulatedStore::write_batch(StoreBatch batch, std::function<void()> callback) {
  add_ordered_operation([this, batch = std::make_shared<StoreBatch>(std::move(batch)),
                         callback = std::move(callback)] {
    SimulatedMachine& machine = *machine_;
    machine.interrupt_store_write = [&machine, batch] {
      if (const std::uint64_t progress = machine.draw_below(3); progress > 0) {
        (progress == 1 ? delete_ranges : apply_batch)(machine.durable, *batch);
      }
    };
    machine.schedule_write_completion(guard_lifetime([this, batch, callback] {
      machine_->interrupt_store_write = nullptr;
      apply_batch(machine_->durable, *batch);
      machine_->schedule_completion(guard_lifetime([this, callback] {
        finish_ordered_operation();
        callback();
      }));
    }));
  });
}

void SimulatedStore::open_snapshot(SnapshotCallback callback) {
  add_ordered_operation([this, callback = std::move(callback)] {
    machine_->schedule_completion(guard_lifetime([this, callback] {
      finish_ordered_operation();
      callback(std::make_shared<SimulatedSnapshot>(machine_->durable.store));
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
