#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "common/config.h"
#include "shard/state/deferred_pairs.h"
#include "store/cell_cache.h"
#include "worker/metadata_pairs.h"

namespace tandemkv {

// The open store batch of a node's checkpoints, and the memory and the numbers of its batches.
class BatchBuilder {
 public:
  BatchBuilder(const Settings& settings, RecordStore& store, CacheAccount& account)
      : settings_(settings), store_(store), account_(account) {}

  // In the store, the deferred pairs follow the others.
  [[nodiscard]] ByteBuffer& get_pairs() { return pairs_; }
  [[nodiscard]] DeferredPairs& get_deferred_pairs() { return deferred_pairs_; }
  [[nodiscard]] bool is_full() const {
    return pairs_.get_size() + deferred_pairs_.get_byte_count() + captured_bytes_ >=
           settings_.checkpoint_batch_bytes;
  }
  // The memory of a CapturedMetadata, which this or the next batch frees.
  void add_captured_bytes(std::size_t byte_count) { captured_bytes_ += byte_count; }
  [[nodiscard]] std::size_t count_unwritten_batches() const {
    return account_.open_store_batch - 1 - account_.durable_store_batch;
  }
  [[nodiscard]] bool can_submit() const {
    return count_unwritten_batches() < max_unwritten_batches;
  }
  // Call while more pairs are expected.
  void reserve_batch();
  // Submits the open batch, with metadata_pairs last. See StoreBatch::write_duration.
  void submit_batch(MetadataPairs metadata_pairs, Duration write_duration,
                    std::function<void()> callback);

 private:
  static constexpr std::size_t max_unwritten_batches = 2;

  [[nodiscard]] std::size_t get_buffer_capacity() const;
  void keep_spare_buffer(ByteBuffer buffer);

  const Settings& settings_;
  RecordStore& store_;
  CacheAccount& account_;
  ByteBuffer pairs_;
  DeferredPairs deferred_pairs_;
  std::size_t captured_bytes_ = 0;
  std::vector<ByteBuffer> spare_buffers_;  // Of earlier batches.
};

}  // namespace tandemkv
