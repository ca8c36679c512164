#include "archive/writer/segment_uploader.h"

#include <spdlog/spdlog.h>

namespace tandemkv {

std::optional<NumberedSegment> SegmentUploader::take_new_start() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(new_start_, std::nullopt);
}

void SegmentUploader::add_segment(NumberedSegment segment, std::string blocks,
                                  std::size_t run_bytes) {
  const std::scoped_lock lock(mutex_);
  if (!new_start_) {
    queue_.push_back({std::move(segment), std::move(blocks), run_bytes});
    queued_bytes_ += queue_.back().get_size();
    addition_signal_.notify_one();
  }
}

bool SegmentUploader::is_full() const {
  constexpr std::size_t max_queued_bytes = std::size_t{256} << 20;
  const std::scoped_lock lock(mutex_);
  return queued_bytes_ >= max_queued_bytes;
}

const SegmentUploader::QueuedSegment* SegmentUploader::wait_for_segment() {
  std::unique_lock lock(mutex_);
  addition_signal_.wait_for(lock, std::chrono::milliseconds(100), [&] { return !queue_.empty(); });
  return queue_.empty() ? nullptr : &queue_.front();
}

bool SegmentUploader::is_last_segment(const NumberedSegment& segment) const {
  const NumberedSegment& last = segments_.get_last();
  return last.number == segment.number &&
         encode_to_string(last.index) == encode_to_string(segment.index);
}

Status SegmentUploader::restart_stream() {
  const NumberedSegment& last = segments_.get_last();
  const Result<bool> has_predecessor =
      predecessor_ && predecessor_->number != 0
          ? catalog_.has_object(make_segment_name({stream_, predecessor_->number}),
                                predecessor_->index)
          : true;
  if (!has_predecessor.is_ok()) {
    return has_predecessor.get_status();
  }
  if (!*has_predecessor) {
    state_.discard_bases();
  }
  // A later one is that of a spare, and predecessor_ may be pruned.
  if (predecessor_ && last.number <= predecessor_->number) {
    spdlog::error(
        "the store has lost segment {}, and now ends at {}; reading the later entries from the "
        "nodes again",
        predecessor_->number, last.number);
    ++state_.loss_count;
  }
  predecessor_ = last;
  const std::scoped_lock lock(mutex_);
  queue_.clear();
  queued_bytes_ = 0;
  new_start_ = last;
  return {};
}

Status SegmentUploader::run_step() {
  const QueuedSegment* const next = predecessor_ ? wait_for_segment() : nullptr;
  if (predecessor_ && next == nullptr) {
    return {};
  }
  Status status = segments_.is_recent() ? Status() : segments_.read_new_objects();
  if (status.is_ok() && next != nullptr && is_last_segment(*predecessor_) &&
      segments_.is_recent()) {
    status = segments_.create_next_object(next->segment.index, next->blocks);
  }
  if (!status.is_ok()) {
    return status;
  }
  // It can be of an earlier attempt, whose reply was lost.
  if (next != nullptr && is_last_segment(next->segment)) {
    state_.log_bytes += next->run_bytes;
    state_.segment_bytes += next->blocks.size();
    predecessor_ = next->segment;
    const std::scoped_lock lock(mutex_);
    queued_bytes_ -= next->get_size();
    queue_.pop_front();
  } else if (!predecessor_ || !is_last_segment(*predecessor_)) {
    return restart_stream();
  }
  return {};
}

}  // namespace tandemkv
