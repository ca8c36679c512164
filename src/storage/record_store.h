#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/byte_buffer.h"

namespace tandemkv {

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
};

struct StoreBatch {
  std::vector<KeyRange> deleted_ranges;  // Applied before pairs.
  ByteBuffer pairs;  // Encoded StorePairs in any order. The last one of a key wins.
};

struct ScanResult {
  ByteBuffer pairs;  // Encoded StorePairs in key order.
  // The first key that was not returned, or empty if the range is exhausted.
  std::string next_key;
};

// A frozen state of the store, released with the last reference.
class StoreSnapshot {
 public:
  virtual ~StoreSnapshot() = default;
};

// The durable ordered map under the cell cache, implemented by RocksDB and by the simulator.
// Calls and callbacks are on the event-loop thread; a callback never runs inside the call. A read
// sees every write whose callback has run, and may see later ones. After an I/O error no further
// callback runs and the process stops.
class RecordStore {
 public:
  using ScanCallback = std::function<void(ScanResult)>;
  using SnapshotCallback = std::function<void(std::shared_ptr<const StoreSnapshot>)>;

  virtual ~RecordStore() = default;

  // True if a corrupt store was set aside, and nothing has been written to this empty one.
  [[nodiscard]] virtual bool has_lost_contents() const = 0;
  // Blocks; for start-up.
  virtual std::optional<std::string> read_value(std::string_view key) = 0;
  // Returns all pairs of one record. record_prefix comes from append_record_prefix.
  virtual void load_record(std::string record_prefix, ScanCallback callback) = 0;
  // Returns pairs until they reach max_bytes; at least one if there is any. snapshot may be null.
  // Scans never delay load_record.
  virtual void scan_range(KeyRange range, std::size_t max_bytes,
                          std::shared_ptr<const StoreSnapshot> snapshot, ScanCallback callback) = 0;
  // Batches become durable, and call back, in the order of the calls. The pairs of one batch are
  // atomic. A crash may apply deleted_ranges without pairs.
  virtual void write_batch(StoreBatch batch, std::function<void()> callback) = 0;
  // Freezes the state after all earlier batches and before all later ones.
  virtual void open_snapshot(SnapshotCallback callback) = 0;
};

}  // namespace tandemkv
