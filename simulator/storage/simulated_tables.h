#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <random>

#include "simulator/storage/simulated_files.h"
#include "store/tables/batch_writer.h"
#include "store/tables/table_merger.h"

namespace tandemkv {

// The production table store of one process, on simulated files. The seed stands in for its
// threads: it decides which merge steps and deletions run between the batches and reads. It also
// chooses small StoreSizes, and the operations that find the disk full.
class SimulatedTables {
 public:
  // Opens the store, sometimes after a start that a crash has interrupted.
  SimulatedTables(SimulatedFiles& files, std::uint64_t seed);

  [[nodiscard]] OpenedStore& get_store() { return process_->store; }
  void write_batch(const StoreBatch& batch);
  void run_background_work();
  // Leaves the files as they are at a random point of the background work and of writing batch,
  // which may be null. Only destruction may follow.
  void crash_process(const StoreBatch* batch);

 private:
  struct Process {
    Process(std::unique_ptr<StoreDirectory> directory, const StoreSizes& sizes,
            const CatalogContents& contents);

    OpenedStore store;
    BatchWriter batch_writer;
    TableMerger merger;
    std::optional<MergeStep> uncommitted_step;
  };

  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  StoreSizes draw_sizes();
  DiskBudget draw_disk_budget();
  void open_store();
  bool begin_change();
  void interrupt_work(const std::function<void()>& run_work);

  SimulatedFiles& files_;
  std::mt19937_64 random_;
  const std::uint64_t full_disk_percent_ = draw_below(2) * draw_below(10);
  const std::uint64_t max_background_step_count_ = 1 << draw_below(5);
  std::uint64_t remaining_full_disk_count_ = 0;  // Lets every retry end.
  // During interrupt_work: the number of changes so far, and the files before a random one.
  std::uint64_t change_count_ = 0;
  std::optional<SimulatedFiles> interrupted_files_;
  std::unique_ptr<Process> process_;
};

}  // namespace tandemkv
