#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"
#include "common/hash_range.h"
#include "common/types.h"
#include "tandemkv/status.h"

namespace tandemkv {

// Data format 2 counted each shard's generations from 0. Later ones are above this.
inline constexpr std::uint32_t max_format_2_generation = 1 << 24;

// An empty value deletes the key; no stored value is empty.
struct StorePair {
  std::string_view key;
  std::string_view value;

  static void visit_fields(auto& self, auto& visit) { visit(self.key, self.value); }
};

// The keys from begin up to but excluding end.
struct KeyRange {
  std::string begin;
  std::string end;
  // Scans and deletions pass over the keys for which get_stored_hash is outside this range. It
  // selects one of the replicas that share a generation after a split.
  HashRange hashes;
  // A scan can pass over gigabytes of such keys, or of deleted ones. With this it may return early.
  bool may_pause = false;
};

struct StoreBatch {
  // Whole generations that are never read again, except through an earlier StoreSnapshot. Or some
  // hashes of exactly one generation: pairs with those then have no effect until all of it is
  // deleted.
  std::vector<KeyRange> deleted_ranges;
  ByteBuffer pairs;  // Encoded StorePairs in any order. The last one of a key wins.
  // Unless it is null, the store calls it beside the event loop to append further pairs. While it
  // returns false, the store writes the pairs as a batch of their own, and calls it with none.
  std::function<bool(ByteBuffer& pairs)> complete_pairs;
  // Unless it is null, it receives the buffer of pairs before the callback runs, for reuse.
  std::shared_ptr<ByteBuffer> returned_buffer;
  // The store spreads the writes over this time, or over more on a congested disk. That ends
  // when a snapshot or a batch without a write_duration is submitted.
  Duration write_duration{};
};

struct ScanResult {
  ByteBuffer pairs;  // Encoded StorePairs in key order.
  // The first key that was not returned, or empty if the range is exhausted.
  std::string next_key;
  // The scan has ended early for KeyRange::may_pause. pairs may be empty, and next_key may be a
  // deleted key or one of other hashes. Where that happens differs between replicas.
  bool is_paused = false;
};

// A frozen state of the store, released with the last reference.
class StoreSnapshot {
 public:
  virtual ~StoreSnapshot() = default;
};

// The durable ordered map under the cell cache, implemented by files and by the simulator.
// Calls and callbacks are on the event-loop thread; a callback never runs inside the call. A read
// sees every write whose callback has run, and may see later ones. A read that meets damage returns
// an error and no part of its result. After a failed write no further callback runs and the process
// stops.
class RecordStore {
 public:
  using ScanCallback = std::function<void(Result<ScanResult>)>;
  using ValueCallback = std::function<void(Result<std::string>)>;
  using SnapshotCallback = std::function<void(std::shared_ptr<const StoreSnapshot>)>;

  static constexpr std::size_t max_load_bytes = 256 * 1024;
  // A cold load blocks its thread, so this is the read queue depth at the disk.
  static constexpr std::size_t load_concurrency = 8;

  virtual ~RecordStore() = default;

  // True if a corrupt store was quarantined, and nothing has been written to this empty one.
  [[nodiscard]] virtual bool has_lost_contents() const = 0;
  // Blocks. Call once recovery has accepted the store, before any batch or snapshot. A store may
  // keep its files unchanged until then.
  virtual Status start_writing() { return {}; }
  // Blocks; for start-up. The metadata keys are readable in every store that has just opened.
  virtual std::optional<std::string> read_value(std::string_view key) = 0;
  // Returns an empty string if key is absent. Damage to its older values has no effect.
  virtual void load_value(std::string key, ValueCallback callback) = 0;
  // Returns up to max_pair_count pairs, and stops once they reach max_load_bytes. range is within
  // the cells of one record.
  virtual void load_cells(KeyRange range, std::size_t max_pair_count, ScanCallback callback) = 0;
  // Returns false only if load_cells would find nothing in the range of this record prefix. It
  // neither blocks nor reads from the disk.
  [[nodiscard]] virtual bool may_have_record(std::string_view /*record_prefix*/) { return true; }
  // As scan_range without a snapshot, but with empty values. It reads no large value from the disk.
  virtual void scan_keys(KeyRange range, std::size_t max_bytes, ScanCallback callback) = 0;
  // Returns pairs until they reach max_bytes; at least one if there is any. snapshot may be null.
  // Scans never delay load_cells.
  virtual void scan_range(KeyRange range, std::size_t max_bytes,
                          std::shared_ptr<const StoreSnapshot> snapshot, ScanCallback callback) = 0;
  // Batches become durable, and call back, in the order of the calls. A batch is atomic.
  virtual void write_batch(StoreBatch batch, std::function<void()> callback) = 0;
  // While this is set, the store ignores StoreBatch::write_duration.
  virtual void set_urgent(bool /*is_urgent*/) {}
  // From 0 to 1, as a late checkpoint nears the point at which it slows down writers. The store's
  // minimum share of a core that it shares with the event loop follows it.
  virtual void set_backlog_ratio(double /*ratio*/) {}
  // Freezes range after all earlier batches and before all later ones.
  virtual void open_snapshot(KeyRange range, SnapshotCallback callback) = 0;
  // Replaces every file, so that none has a value that the earlier batches have overwritten or
  // deleted. A later call drops the callback of an unfinished one. A store without files only waits
  // for those batches.
  virtual void rewrite_files(std::function<void()> callback) {
    write_batch({}, std::move(callback));
  }
  // Estimates the disk space of one generation. Does not block.
  [[nodiscard]] virtual std::uint64_t count_group_bytes(
      std::string_view generation_prefix) const = 0;

  // Returns a generation above previous_generation that is unused in every shard.
  std::uint32_t allocate_generation(std::uint32_t previous_generation);

  // Returns an id of each load that the disk is serving. Later loads wait for one of them.
  [[nodiscard]] std::vector<std::uint64_t> list_running_loads() const;

  // Gets the first key of each background read that fails, before that read's callback, and a key
  // of the generation or the metadata in which the store itself finds damage.
  std::function<void(std::string_view key, const Status& error)> damage_handler;

 protected:
  explicit RecordStore(std::uint32_t highest_generation)
      : highest_generation_(highest_generation) {}

  // Every load of a request is between these two calls. begin_load returns its id.
  std::uint64_t begin_load() { return *pending_loads_.insert(pending_loads_.end(), ++load_count_); }
  void end_load(std::uint64_t id) { pending_loads_.erase(id); }

  void report_read(std::string_view key, const Status& status) const {
    if (!status.is_ok() && damage_handler) {
      damage_handler(key, status);
    }
  }

 private:
  std::uint32_t highest_generation_;
  std::uint64_t load_count_ = 0;
  absl::btree_set<std::uint64_t> pending_loads_;
};

}  // namespace tandemkv
