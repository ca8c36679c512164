#include "simulator/storage/simulated_storage.h"

#include <algorithm>
#include <utility>

#include "simulator/storage/simulated_machine.h"
#include "simulator/storage/simulated_store.h"
#include "simulator/storage/simulated_tables.h"
#include "simulator/storage/simulated_wal_disk.h"
#include "wal/segmented_wal.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr std::uint32_t corruption_window_bytes = 16 * simulated_block_bytes;

// Keeps, drops or garbles each block of write.
void apply_torn_write(SimulatedMachine& machine, const BlockWrite& write) {
  const std::uint64_t damage_percent = 50 * machine.draw_below(3) / (1 + machine.draw_below(4));
  for (std::uint32_t offset = 0; offset < write.blocks.size(); offset += simulated_block_bytes) {
    BlockWrite block = {{write.position.segment, write.position.offset + offset},
                        write.blocks.substr(offset, simulated_block_bytes)};
    if (machine.draw_below(100) < damage_percent) {
      if (machine.draw_below(4) > 0) {
        continue;
      }
      std::generate(block.blocks.begin(), block.blocks.end(),
                    [&] { return static_cast<char>(machine.random()); });
    }
    machine.apply_change(block);
  }
}

}  // namespace

SimulatedStorage::SimulatedStorage(SimulatedStorageOptions options)
    : machine_(std::make_shared<SimulatedMachine>(std::move(options))) {}

SimulatedStorage::~SimulatedStorage() { machine_->stop_process(); }

std::unique_ptr<Wal> SimulatedStorage::open_wal() {
  return std::make_unique<SegmentedWal>(std::make_unique<SimulatedWalDisk>(machine_),
                                        machine_->options.segment_bytes,
                                        machine_->options.accepts_wal_damage);
}

std::unique_ptr<RecordStore> SimulatedStorage::open_store() {
  return std::make_unique<SimulatedStore>(machine_);
}

void SimulatedStorage::crash_process() {
  SimulatedMachine& machine = *machine_;
  machine.stop_process();
  machine.has_failed = false;
  for (auto& [queue, changes] : std::exchange(machine.job_changes, {})) {
    if (machine.draw_below(2) == 0 && !changes.empty()) {
      changes.resize(machine.draw_below(changes.size()) + 1);
      if (auto* write = std::get_if<BlockWrite>(&changes.back())) {
        const std::size_t block_count = write->blocks.size() / simulated_block_bytes;
        write->blocks.resize(machine.draw_below(block_count) * simulated_block_bytes);
      } else {
        changes.pop_back();
      }
    }
    // The batch was durable before the write of its end record began.
    if (!changes.empty() && std::holds_alternative<EndRecordWrite>(changes.back())) {
      for (const DiskChange& change : std::exchange(changes, {changes.back()})) {
        if (!std::holds_alternative<EndRecordWrite>(change)) {
          machine.apply_change(change);
        }
      }
    }
    std::move(changes.begin(), changes.end(), std::back_inserter(machine.unsynced_changes));
  }
  crash_store(machine);
}

void SimulatedStorage::lose_power() {
  crash_process();
  machine_->marker.reset();
  machine_->durable.table_files.lose_power(machine_->random);
  for (const DiskChange& change : std::exchange(machine_->unsynced_changes, {})) {
    if (const auto* write = std::get_if<BlockWrite>(&change)) {
      apply_torn_write(*machine_, *write);
    } else if (machine_->draw_below(2) == 0) {
      machine_->apply_change(change);
    }
  }
}

std::shared_ptr<const DiskImage> SimulatedStorage::copy_disk() const {
  return std::make_shared<DiskImage>(machine_->durable);
}

void SimulatedStorage::restore_disk(const DiskImage& image) {
  ++state_loss_count_;
  machine_->durable = image;
  machine_->unsynced_changes.clear();
}

void SimulatedStorage::wipe_disk() { restore_disk({}); }

void SimulatedStorage::corrupt_wal() {
  ++state_loss_count_;
  const auto [segment, end_offset] = machine_->last_write_end;
  const auto entry = machine_->durable.segments.find(segment);
  if (entry == machine_->durable.segments.end() || end_offset == 0 ||
      end_offset > entry->second.size()) {
    return;
  }
  const std::uint64_t distance =
      machine_->draw_below(std::min(end_offset, corruption_window_bytes));
  entry->second[end_offset - 1 - distance] ^= static_cast<char>(1 + machine_->draw_below(255));
}

void SimulatedStorage::corrupt_store() {
  ++state_loss_count_;
  machine_->durable.segments.clear();  // The WAL is set aside with the store.
  machine_->unsynced_changes.clear();
  machine_->durable.store.clear();
  machine_->durable.deleted_hashes.clear();
  machine_->durable.table_files = {};
  machine_->durable.interrupted_batch = nullptr;
  machine_->durable.has_lost_store = true;
}

std::vector<std::string> SimulatedStorage::list_keys(std::string_view prefix) const {
  const StoreContents& store = machine_->durable.store;
  std::vector<std::string> keys;
  for (auto pair = store.lower_bound(prefix);
       pair != store.end() && pair->first.starts_with(prefix); ++pair) {
    keys.push_back(pair->first);
  }
  return keys;
}

void SimulatedStorage::damage_key(const std::string& key) {
  machine_->durable.damaged_keys.insert(key);
}

bool SimulatedStorage::has_damaged_key(std::string_view prefix) const {
  const auto key = machine_->durable.damaged_keys.lower_bound(prefix);
  return key != machine_->durable.damaged_keys.end() && key->starts_with(prefix);
}

void SimulatedStorage::clear_damage() { machine_->durable.damaged_keys.clear(); }

void SimulatedStorage::lose_key(const std::string& key) {
  machine_->durable.store.erase(key);
  if (machine_->options.has_table_store) {
    CHECK_INVARIANT(machine_->tables != nullptr, "no process can lose {}", quote_bytes(key));
    StoreBatch batch;
    encode_fields(batch.pairs, StorePair{key, ""});
    machine_->tables->write_batch(batch);
  }
}

void SimulatedStorage::set_compaction_percent(std::uint64_t percent) {
  machine_->compaction_percent = percent;
}

void SimulatedStorage::set_wal_read_fault_percent(std::uint64_t percent) {
  machine_->wal_read_fault_percent = percent;
}

std::uint64_t SimulatedStorage::get_wal_read_bytes() const { return machine_->wal_read_bytes; }

std::uint64_t SimulatedStorage::get_created_segment_count() const {
  return machine_->created_segment_count;
}

void SimulatedStorage::set_writes_failing(bool are_writes_failing) {
  machine_->are_writes_failing = are_writes_failing;
}

void SimulatedStorage::set_latency(Duration min_latency, Duration max_latency) {
  machine_->options.min_latency = min_latency;
  machine_->options.max_latency = max_latency;
}

void SimulatedStorage::set_extra_latency(DiskOperation operation, Duration extra_latency) {
  machine_->extra_latencies[operation] = extra_latency;
}

void SimulatedStorage::clear_extra_latencies() { machine_->extra_latencies.clear(); }

}  // namespace tandemkv
