#pragma once

#include <absl/container/btree_set.h>

#include <memory>

#include "shard/request/executor.h"
#include "shard/request/key_page.h"
#include "shard/request/wait_queues.h"

namespace tandemkv {

// K1: gives each waiter of the scan queue its KeyPage, one at a time.
//
// The store has its keys in order, and the cache is a hash table. So while a shard is scanned, its
// leader keeps an ordered index of the records that may differ from the store.
class KeyScanner final : private RecordObserver {
 public:
  KeyScanner(const ShardEnvironment& environment, ShardId shard, const Executor& executor,
             const ControlState& committed, WaitQueues& queues)
      : environment_(environment),
        shard_(shard),
        executor_(executor),
        committed_(committed),
        queues_(queues) {}
  KeyScanner(const KeyScanner&) = delete;
  KeyScanner& operator=(const KeyScanner&) = delete;
  ~KeyScanner() override { drop_index(); }

  // Schedules the shard if work remains. Returns the work that it has done.
  std::size_t run_slice(std::size_t max_work);
  void run_timers();

 private:
  void add_record(const Record& record) override;
  void erase_record(const Record& record) override;
  void drop_index();
  void start_page(const Waiter& waiter);
  void add_locked_keys(const ControlState& state);
  void read_store(std::string_view previous_key, std::size_t remaining_read_count);
  // Returns the key after which the next read starts, or nothing if the page needs none.
  std::optional<std::string> add_stored_keys(const ScanResult& result);
  void finish_page();

  const ShardEnvironment& environment_;
  const ShardId shard_;
  const Executor& executor_;
  const ControlState& committed_;
  WaitQueues& queues_;
  absl::btree_set<std::string_view> index_;   // The views point into the records.
  std::optional<Instant> index_expiry_time_;  // Set while the cache reports to the index.
  std::shared_ptr<KeyPage> page_;             // Null unless the store is being read.
  WaiterId waiter_id_ = 0;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
