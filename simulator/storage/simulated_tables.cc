#include "simulator/storage/simulated_tables.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/check.h"

namespace tandemkv {
namespace {

constexpr std::uint64_t max_full_disk_count = 3;

}  // namespace

SimulatedTables::Process::Process(std::unique_ptr<StoreDirectory> directory,
                                  const StoreSizes& sizes, const CatalogContents& contents)
    : store(std::move(directory), sizes, contents),
      batch_writer(store, ignore_transfer),
      merger(store, ignore_transfer) {}

SimulatedTables::SimulatedTables(SimulatedFiles& files, std::uint64_t seed)
    : files_(files), random_(seed) {
  while (draw_below(3) == 0) {
    interrupt_work([this] { open_store(); });
    if (draw_below(2) == 0) {
      files_.lose_power(random_);
    }
  }
  open_store();
}

StoreSizes SimulatedTables::draw_sizes() {
  const std::size_t block_bytes = 16 << draw_below(6);
  const std::size_t table_bytes = block_bytes << (2 + draw_below(4));
  return {.index_cache_bytes = std::size_t{1} << draw_below(24),
          .block_bytes = block_bytes,
          .max_block_bytes = block_bytes << draw_below(4),
          .blocks_per_index_block = 1 + draw_below(4),
          .min_table_bytes = table_bytes,
          .max_table_bytes = 4 * table_bytes,
          .min_garbage_bytes = std::size_t{64} << draw_below(6),
          .min_spare_bytes = 1 + direct_alignment_bytes * (draw_below(4) / 3),
          .deletion_step_bytes = std::size_t{2048} << draw_below(4)};
}

// From ample to full.
DiskBudget SimulatedTables::draw_disk_budget() {
  constexpr std::array<std::uint64_t, 5> free_mebibytes = {5000, 5000, 500, 200, 100};
  return {.free_bytes = free_mebibytes[draw_below(free_mebibytes.size())] * mebibyte,
          .own_bytes = 1000 * mebibyte};
}

void SimulatedTables::open_store() {
  remaining_full_disk_count_ = max_full_disk_count;
  std::unique_ptr<StoreDirectory> directory = make_simulated_directory(
      files_, random_, {[this] { return begin_change(); }, draw_disk_budget()});
  CatalogContents contents;
  const std::optional<OpenFailure> failure = read_catalog(*directory, contents);
  CHECK_INVARIANT(!failure, "the table store does not open: {}", failure->message);
  process_ = std::make_unique<Process>(std::move(directory), draw_sizes(), contents);
  process_->store.start_writing();
}

bool SimulatedTables::begin_change() {
  if (interrupted_files_ && draw_below(++change_count_) == 0) {
    interrupted_files_ = files_;
  }
  const bool is_full = remaining_full_disk_count_ > 0 && draw_below(100) < full_disk_percent_;
  remaining_full_disk_count_ -= is_full ? 1 : 0;
  return !is_full;
}

void SimulatedTables::write_batch(const StoreBatch& batch) {
  run_background_work();
  for (remaining_full_disk_count_ = max_full_disk_count;
       !process_->batch_writer.write_batch(batch);) {
  }
  run_background_work();
}

void SimulatedTables::run_background_work() {
  remaining_full_disk_count_ = max_full_disk_count;
  auto& [store, batch_writer, merger, uncommitted_step] = *process_;
  for (std::uint64_t count = draw_below(2 * max_background_step_count_); count > 0; --count) {
    if (draw_below(3) == 0) {
      store.catalog.release_unused_files();
      store.files.spare_files.delete_excess(draw_below(8) * direct_alignment_bytes);
    } else if (uncommitted_step) {
      merger.commit_step(*std::exchange(uncommitted_step, std::nullopt));
    } else if (std::optional<MergePlan> plan = store.plan_merge()) {
      uncommitted_step = merger.write_step(std::move(*plan));
    }
  }
}

void SimulatedTables::interrupt_work(const std::function<void()>& run_work) {
  change_count_ = 0;
  interrupted_files_.emplace();
  run_work();
  begin_change();  // The crash may also follow the last one.
  process_.reset();
  files_ = *std::exchange(interrupted_files_, std::nullopt);
}

void SimulatedTables::crash_process(const StoreBatch* batch) {
  interrupt_work([&] { batch != nullptr ? write_batch(*batch) : run_background_work(); });
}

}  // namespace tandemkv
