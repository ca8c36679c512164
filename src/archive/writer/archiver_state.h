#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>
#include <set>

#include "archive/writer/segment_builder.h"

namespace tandemkv {

inline std::int64_t read_unix_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

// What the threads of one archiver share. Thread-safe.
class ArchiverState {
 public:
  void add_base(const FinishedBase& base) {
    const std::scoped_lock lock(mutex_);
    bases_[base.reference.id.shard] = base;
  }
  // The last one that this process has taken of each shard.
  [[nodiscard]] std::map<ShardId, FinishedBase> get_bases() const {
    const std::scoped_lock lock(mutex_);
    return bases_;
  }
  void discard_bases() {
    const std::scoped_lock lock(mutex_);
    bases_.clear();
  }

  // CB16: a base is unusable while the store lacks one of its objects, or a later segment. Returns
  // true if that is a change.
  bool set_base_usable(BaseId id, bool is_usable) {
    const std::scoped_lock lock(mutex_);
    return is_usable ? unusable_bases_.erase(id) != 0 : unusable_bases_.insert(id).second;
  }
  [[nodiscard]] bool is_base_usable(BaseId id) const {
    const std::scoped_lock lock(mutex_);
    return !unusable_bases_.contains(id);
  }

  // The rest is for the metrics. Every write before this time is restorable, if there is a cut.
  std::atomic<std::int64_t> recovery_time_ms = read_unix_time_ms();
  std::atomic<std::uint64_t> manifest_number = 0;
  std::atomic<std::uint64_t> log_bytes = 0;  // Before compression.
  std::atomic<std::uint64_t> segment_bytes = 0;
  std::atomic<std::uint64_t> base_bytes = 0;
  std::atomic<std::uint64_t> gap_count = 0;
  std::atomic<std::uint64_t> loss_count = 0;
  std::atomic<std::uint64_t> shards_without_base = 0;
  std::atomic<std::int64_t> oldest_base_time_ms = read_unix_time_ms();

 private:
  mutable std::mutex mutex_;
  std::map<ShardId, FinishedBase> bases_;
  std::set<BaseId> unusable_bases_;
};

}  // namespace tandemkv
