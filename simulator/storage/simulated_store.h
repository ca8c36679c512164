#pragma once

#include <deque>
#include <memory>
#include <set>

#include "simulator/storage/simulated_machine.h"
#include "store/record_store.h"

namespace tandemkv {

// A record store on the machine's DiskImage. Each operation takes effect at a random time between
// its call and its callback, and reads complete in any order. With has_table_store, the image's map
// is the model that the table store must match.
class SimulatedStore final : public RecordStore {
 public:
  explicit SimulatedStore(std::shared_ptr<SimulatedMachine> machine);
  ~SimulatedStore() override { *is_alive_ = false; }

  [[nodiscard]] bool has_lost_contents() const override { return machine_->durable.has_lost_store; }
  std::optional<std::string> read_value(std::string_view key) override;
  void load_value(std::string key, ValueCallback callback) override;
  void load_cells(KeyRange range, std::size_t max_pair_count, ScanCallback callback) override;
  [[nodiscard]] bool may_have_record(std::string_view record_prefix) override;
  void scan_keys(KeyRange range, std::size_t max_bytes, ScanCallback callback) override;
  void scan_range(KeyRange range, std::size_t max_bytes,
                  std::shared_ptr<const StoreSnapshot> snapshot, ScanCallback callback) override;
  void write_batch(StoreBatch batch, std::function<void()> callback) override;
  void open_snapshot(KeyRange range, SnapshotCallback callback) override;
  [[nodiscard]] std::uint64_t count_group_bytes(std::string_view generation_prefix) const override;
  [[nodiscard]] const StoreContents& get_contents() const { return machine_->durable.store; }

 private:
  // Runs read_keys now or just before callback.
  template <typename Value>
  void schedule_read(std::string key, auto read_keys, std::function<void(Result<Value>)> callback);
  // Wraps function so that it does nothing after this store is destroyed.
  std::function<void()> guard_lifetime(std::function<void()> function);
  // Queues the start of a write or snapshot, which must end with finish_ordered_operation.
  void add_ordered_operation(std::function<void()> start);
  void start_ordered_operation();
  void finish_ordered_operation();

  const std::shared_ptr<SimulatedMachine> machine_;
  const std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  std::set<std::string> unmergeable_groups_;
  std::deque<std::function<void()>> ordered_operations_;  // The first is null once it has started.
};

// Applies any part of the work in progress that a crash permits.
void crash_store(SimulatedMachine& machine);

}  // namespace tandemkv
