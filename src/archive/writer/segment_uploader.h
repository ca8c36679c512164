#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <string>

#include "archive/catalog/sequence_follower.h"
#include "archive/writer/archiver_state.h"

namespace tandemkv {

using NumberedSegment = NumberedIndex<SegmentIndex>;

// CB7, CB15: creates the segments of one stream in its own thread. Its queue lets the log be read
// during an outage of the store, before a move or a purge ends the nodes' history.
class SegmentUploader {
 public:
  SegmentUploader(ArchiveCatalog catalog, SegmentStream stream, ArchiverState& state)
      : catalog_(std::move(catalog)),
        stream_(stream),
        state_(state),
        segments_(catalog_, make_stream_directory(stream)) {}

  // For the uploading thread. Waits briefly for a segment, and creates it.
  Status run_step();

  // The remaining functions are for the thread that reads the log.
  // Returns the store's last segment, if the added ones do not continue it and were discarded, and
  // once at the start. Later ones must continue the result.
  std::optional<NumberedSegment> take_new_start();
  // run_bytes is the size of blocks before compression.
  void add_segment(NumberedSegment segment, std::string blocks, std::size_t run_bytes);
  [[nodiscard]] bool is_full() const;

 private:
  struct QueuedSegment {
    NumberedSegment segment;
    std::string blocks;
    std::size_t run_bytes = 0;

    [[nodiscard]] std::size_t get_size() const {
      return blocks.size() + segment.index.chunks.size() * sizeof(SegmentChunk);
    }
  };

  // Returns null if the queue stays empty.
  const QueuedSegment* wait_for_segment();
  [[nodiscard]] bool is_last_segment(const NumberedSegment& segment) const;
  Status restart_stream();

  ArchiveCatalog catalog_;
  const SegmentStream stream_;
  ArchiverState& state_;
  SequenceFollower<SegmentIndex> segments_;
  std::optional<NumberedSegment> predecessor_;  // Of the queue's first segment.

  mutable std::mutex mutex_;  // For the rest. Only the uploading thread removes from queue_.
  std::condition_variable addition_signal_;
  std::deque<QueuedSegment> queue_;
  std::size_t queued_bytes_ = 0;
  std::optional<NumberedSegment> new_start_;
};

}  // namespace tandemkv
