#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/string_map.h"
#include "shard/request/executor.h"

namespace tandemkv {

// Deletes expired records in the background. A request expires a record itself, so this only frees
// space. It cycles through the store's expiry index, the faster the more of that has expired.
// It also finds the unassigned deadlines that a failover has left (X8).
class ExpiryScanner {
 public:
  // One pass through the index. It deletes each record whose deadline an entry up to stored_index
  // has set, and which had expired at start_time_ms. The log then ends at last_index.
  struct Round {
    LogIndex stored_index = 0;
    std::int64_t start_time_ms = 0;
    LogIndex last_index = 0;
  };

  ExpiryScanner(const ShardEnvironment& environment, const RaftState& raft, const ShardState& state,
                Executor& executor)
      : environment_(environment),
        shard_(raft.get_shard()),
        log_(raft.get_log()),
        state_(state),
        executor_(executor) {}
  ExpiryScanner(const ExpiryScanner&) = delete;
  ExpiryScanner& operator=(const ExpiryScanner&) = delete;

  // True if run_slice has work. It schedules further slices itself until it has to pause.
  [[nodiscard]] bool is_due() const;
  // Returns the work that was done.
  std::size_t run_slice(std::size_t max_work);

  [[nodiscard]] const Round& get_finished_round() const { return finished_round_; }

  // Z7: from time_ms on, checks the record before all others, and again at each deadline that it
  // then finds. Replaces an earlier call for key.
  void schedule_check(std::string_view key, std::int64_t time_ms);
  void cancel_check(std::string_view key);

 private:
  // D1: a binary search for the first key from which the index is readable again.
  struct DamageSearch {
    static constexpr std::size_t key_bytes = 64;

    std::string probe_key = std::string(key_bytes, '\0');  // Without the index's prefix.
    std::size_t bit_count = 0;  // The bits of probe_key that have been probed.
    std::string readable_key;   // The store key of the last successful probe.
  };

  [[nodiscard]] bool has_due_check() const;
  void finish_check(const Record& record);
  void start_scan();
  void continue_damage_search(bool is_readable, std::string scan_key);
  void pause_scans(Duration duration);
  void collect_expired_keys(const ScanResult& result);
  std::size_t load_idempotency_records();
  std::size_t load_next_records();
  void load_records(const std::vector<Record*>& records, std::vector<CellLoad> loads);
  std::size_t expire_records(std::size_t max_work);

  const ShardEnvironment& environment_;
  const ShardId shard_;
  const Log& log_;
  const ShardState& state_;
  Executor& executor_;
  Round round_;
  Round finished_round_;
  bool is_reading_ = false;
  Instant next_scan_time_;
  std::string next_scan_key_;
  std::optional<DamageSearch> damage_search_;
  std::vector<std::string> expired_keys_;  // Of the last scan, as far as they are not loaded.
  bool has_new_keys_ = false;              // load_idempotency_records has not seen expired_keys_.
  std::vector<Record*> expired_records_;   // Loaded and pinned.
  RecordPins pins_;
  RecordPins neighbor_pins_;  // Of load_idempotency_records, until expired_keys_ is empty.
  StringMap<std::int64_t> check_times_;  // By key. It includes the checks in progress.
  absl::btree_set<std::pair<std::int64_t, std::string_view>> check_queue_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace tandemkv
