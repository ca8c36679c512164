#include "worker/batch_builder.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "tandemkv/request.h"

namespace tandemkv {

// A batch is submitted after the slice that fills it, which may end with a value of any size.
std::size_t BatchBuilder::get_buffer_capacity() const {
  return settings_.checkpoint_batch_bytes +
         std::min(settings_.checkpoint_batch_bytes, max_value_bytes + mebibyte);
}

// Growing by doubling would stall the loop with large copies. The allocator maps each new buffer of
// this size afresh, so the loop would take a page fault for every 4 KiB.
void BatchBuilder::reserve_batch() {
  if (pairs_.get_capacity() >= settings_.checkpoint_batch_bytes) {
    return;
  }
  ByteBuffer buffer;
  if (spare_buffers_.empty()) {
    buffer.reserve_tail(get_buffer_capacity());
  } else {
    buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  buffer.append_bytes(pairs_.get_view());
  pairs_ = std::move(buffer);
}

void BatchBuilder::keep_spare_buffer(ByteBuffer buffer) {
  if (buffer.get_capacity() == get_buffer_capacity() &&
      spare_buffers_.size() < max_unwritten_batches) {
    buffer.clear_contents();
    spare_buffers_.push_back(std::move(buffer));
  }
}

void BatchBuilder::submit_batch(MetadataPairs metadata_pairs, Duration write_duration,
                                std::function<void()> callback) {
  if (deferred_pairs_.get_byte_count() > 0) {
    reserve_batch();
  }
  captured_bytes_ = 0;
  const auto buffer = std::make_shared<ByteBuffer>();
  const auto deferred = std::make_shared<DeferredPairs>(std::exchange(deferred_pairs_, {}));
  // Pairs can be far larger than their entries, which repeat no key and delete ranges of slots.
  const std::size_t max_part_bytes = (settings_.checkpoint_batch_bytes + get_buffer_capacity()) / 2;
  StoreBatch batch{.pairs = std::move(pairs_), .returned_buffer = buffer};
  batch.write_duration = write_duration;
  batch.complete_pairs =
      [deferred, max_part_bytes,
       metadata = std::make_shared<MetadataPairs>(std::move(metadata_pairs))](ByteBuffer& pairs) {
        const bool is_complete = deferred->append_pairs(pairs, max_part_bytes);
        if (is_complete) {
          metadata->append_pairs(pairs);
        }
        return is_complete;
      };
  account_.total_bytes += deferred->get_byte_count();
  store_.write_batch(std::move(batch), [this, buffer, deferred, callback = std::move(callback),
                                        number = account_.open_store_batch++] {
    CHECK_INVARIANT(number == account_.durable_store_batch + 1,
                    "store batch number={} follows durable_store_batch={}", number,
                    account_.durable_store_batch);
    account_.durable_store_batch = number;
    account_.total_bytes -= deferred->get_byte_count();
    account_.written_cell_count += deferred->get_cell_count();
    keep_spare_buffer(std::move(*buffer));
    callback();
  });
}

}  // namespace tandemkv
