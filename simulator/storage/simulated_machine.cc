#include "simulator/storage/simulated_machine.h"

#include "common/check.h"

namespace tandemkv {

void SimulatedMachine::await_extra_latency(DiskOperation operation, Duration waited_time,
                                           std::function<void()> completion) {
  const Duration step =
      std::min<Duration>(extra_latencies[operation] - waited_time, std::chrono::milliseconds(10));
  if (step <= Duration(0)) {
    completion();
    return;
  }
  options.schedule(step, [=, this, is_running = is_running, completion = std::move(completion)] {
    if (*is_running && !has_failed) {
      await_extra_latency(operation, waited_time + step, completion);
    }
  });
}

void SimulatedMachine::schedule_completion(DiskOperation operation,
                                           std::function<void()> completion) {
  const Duration latency =
      options.min_latency +
      Duration(draw_below((options.max_latency - options.min_latency).count() + 1));
  options.schedule(latency, [this, operation, is_running = is_running,
                             completion = std::move(completion)]() mutable {
    if (*is_running && !has_failed) {
      await_extra_latency(operation, {}, std::move(completion));
    }
  });
}

void SimulatedMachine::schedule_write_completion(DiskOperation operation,
                                                 std::function<void()> completion) {
  schedule_completion(operation, [this, completion = std::move(completion)] {
    if (!are_writes_failing) {
      completion();
      return;
    }
    has_failed = true;
    if (options.handle_failure) {
      options.handle_failure();
    }
  });
}

void SimulatedMachine::apply_change(const DiskChange& change) {
  auto& segments = durable.segments;
  if (const auto* write = std::get_if<BlockWrite>(&change)) {
    const auto [segment, offset] = write->position;
    const std::size_t byte_count = write->blocks.size();
    std::string& contents = segments.at(segment);
    CHECK_INVARIANT(offset % simulated_block_bytes == 0 && offset + byte_count <= contents.size(),
                    "write of {} bytes at offset {} of a segment of {} bytes", byte_count, offset,
                    contents.size());
    contents.replace(offset, byte_count, write->blocks);
    last_write_end = {segment, static_cast<std::uint32_t>(offset + byte_count)};
  } else if (const auto* creation = std::get_if<SegmentCreation>(&change)) {
    segments[creation->segment].assign(creation->byte_count, '\0');
  } else if (const auto* rename = std::get_if<SegmentRename>(&change)) {
    segments[rename->new_number] = std::move(segments.at(rename->old_number));
    segments.erase(rename->old_number);
  } else if (const auto* record = std::get_if<EndRecordWrite>(&change)) {
    durable.wal_end = record->end;
  } else {
    segments.erase(std::get<SegmentRemoval>(change).segment);
  }
}

}  // namespace tandemkv
