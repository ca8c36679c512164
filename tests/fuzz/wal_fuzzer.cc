// Writes a WAL, damages it as the input directs, and recovers it. Raw input would never get past
// the checksums.

#include <algorithm>
#include <iterator>

#include "common/check.h"
#include "simulator/storage/simulated_machine.h"
#include "tests/fuzz/fuzz_input.h"
#include "tests/storage/storage_support.h"

namespace tandemkv {
namespace {

auto take_segment(FuzzInput& input, DiskImage& image) {
  return std::next(image.segments.begin(), input.take_below(image.segments.size()));
}

std::uint32_t take_block_offset(FuzzInput& input, const std::string& contents) {
  return input.take_below(contents.size() / simulated_block_bytes + 1) * simulated_block_bytes;
}

void damage_image(FuzzInput& input, DiskImage& image, std::uint64_t log_id) {
  const auto segment = take_segment(input, image);
  std::string& contents = segment->second;
  const std::uint32_t offset = take_block_offset(input, contents);
  switch (input.take_below(6)) {
    case 0: {
      // Masked, or libFuzzer would copy expected checksums from the comparisons that it traces.
      // Damage does not forge a checksum, and no reader could detect it if it did.
      std::string bytes(input.take_bytes(input.take_below(128)));
      std::ranges::transform(bytes, bytes.begin(),
                             [](char byte) { return static_cast<char>(byte ^ 0xA5); });
      contents.replace(input.take_below(contents.size() + 1), bytes.size(), bytes);
      break;
    }
    case 1: {  // A misdirected write.
      const std::string& source = take_segment(input, image)->second;
      const std::string blocks =
          source.substr(take_block_offset(input, source), input.take_below(1024));
      contents.replace(offset, blocks.size(), blocks);
      break;
    }
    case 2:
      contents.resize(input.take_below(8192));
      break;
    case 3:
      image.segments[input.take_below(32)] = contents;
      break;
    case 4:
      image.segments.erase(segment);
      break;
    case 5: {  // A header whose own checksum is valid.
      contents.resize(std::max<std::size_t>(contents.size(), offset + sizeof(FragmentHeader)));
      FragmentHeader header;
      header.payload_bytes = input.take_below(std::uint64_t{1} << input.take_below(33));
      header.batch_start.segment = input.take_below(32);
      header.batch_start.offset = take_block_offset(input, contents);
      header.version += input.take_below(8) == 7 ? input.take_below(256) : 0;
      encode_fragment_header(header, log_id, {segment->first, offset}, &contents[offset]);
      break;
    }
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  FuzzInput input(data, size);
  TaskQueue tasks;
  SimulatedStorage storage({.schedule = tasks.get_schedule_function(), .segment_bytes = 2048});
  std::unique_ptr<Wal> wal = storage.open_wal();
  recover_payloads(*wal, "", BootId{1});
  std::string cursor = wal->start_checkpoint();
  std::vector<std::string> payloads;
  const auto commit_batch = [&] {
    append_payload(*wal, payloads.emplace_back(input.take_below(3000), 'a' + payloads.size()));
    wal->start_write();
    tasks.run_all_tasks();
  };
  commit_batch();
  for (std::uint64_t count = input.take_below(12); count > 0; --count) {
    if (input.take_below(4) == 0) {
      cursor = wal->start_checkpoint();
      payloads.clear();
    }
    commit_batch();
    wal->release_segments(cursor);
  }

  const bool has_marker = input.take_below(2) == 0;
  has_marker ? storage.crash_process() : storage.lose_power();
  DiskImage image = *storage.copy_disk();
  const auto intact_segments = image.segments;
  while (!input.is_exhausted() && !image.segments.empty()) {
    damage_image(input, image, decode_cursor(cursor).log_id);
  }
  const bool is_changed = image.segments != intact_segments;
  storage.restore_disk(image);
  wal = storage.open_wal();
  const RecoveredWal recovered = recover_payloads(*wal, cursor, BootId{2});
  const std::size_t count = recovered.payloads.size();
  CHECK_INVARIANT(
      count <= payloads.size() &&
          std::equal(recovered.payloads.begin(), recovered.payloads.end(), payloads.begin()),
      "the {} recovered batches are not a prefix of the written ones", count);
  if (!recovered.status.is_ok()) {
    CHECK_INVARIANT(is_changed && storage.copy_disk()->segments == image.segments,
                    "recovery failed with is_changed={}, or wrote to the disk: {}", is_changed,
                    recovered.status.message);
    return 0;
  }
  CHECK_INVARIANT(
      !has_marker || count == payloads.size() || recovered.condition == WalCondition::Damaged ||
          recovered.condition == WalCondition::Old,
      "condition={} with {} of {} batches", recovered.condition, count, payloads.size());

  // Whatever the damage, the WAL works from a new cursor.
  cursor = wal->start_checkpoint();
  payloads.clear();
  commit_batch();
  wal->release_segments(cursor);
  tasks.run_all_tasks();
  storage.crash_process();
  wal = storage.open_wal();
  CHECK_INVARIANT(recover_payloads(*wal, cursor, BootId{3}).payloads == payloads,
                  "a batch written after condition={} is lost", recovered.condition);
  return 0;
}

}  // namespace tandemkv
