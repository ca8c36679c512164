#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tandemkv {

struct TableFile {
  std::string name;
  std::string first_key;
  std::string last_key;
  std::uint64_t byte_count = 0;
  std::uint64_t value_count = 0;
  std::uint64_t deletion_count = 0;  // Those that a compaction into the last level would drop.
};

inline constexpr std::size_t last_level = 6;
// Level 0 has one file per batch, the newest first. Each other level is one sorted run, in key
// order, and is older than the levels before it.
using TableLevels = std::array<std::vector<TableFile>, last_level + 1>;

struct CompactionLimits {
  std::size_t max_run_count = 0;
  std::uint64_t max_input_bytes = 0;
  std::uint64_t deleted_range_bytes = 0;  // Not yet reclaimed.
  bool needs_space = false;               // Any garbage is worth a full merge.
};

struct CompactionStep {
  std::vector<std::string> file_names;  // The files below them that overlap are inputs too.
  std::size_t output_level = 0;
  std::uint64_t max_file_bytes = 0;
  std::vector<std::string> split_keys;  // Sorted. Each starts a new output file.
};

// Size-tiered compaction with bounded temporary space. A merge of large runs proceeds in key order,
// and each step deletes its inputs. The newer runs are split where the oldest is, so the steps
// together write no more than one compaction would.
class CompactionPlanner {
 public:
  // Returns the next step, if one is due.
  std::optional<CompactionStep> plan_step(const TableLevels& levels,
                                          const CompactionLimits& limits);
  // Call if the last step has failed.
  void cancel_merge() { merge_.reset(); }
  // Counts the merges into the last level that have started. Each reclaims all earlier deletions.
  [[nodiscard]] std::uint64_t get_full_merge_count() const { return full_merge_count_; }

 private:
  struct Merge {
    std::size_t first_level = 0;
    std::size_t output_level = 0;
    std::string next_key;         // Files that end before it were written after the merge began.
    std::string last_output_key;  // Of the steps so far.
  };

  CompactionStep plan_batch_merge(const TableLevels& levels, const CompactionLimits& limits,
                                  bool is_reclaiming);
  void start_due_merge(const TableLevels& levels, bool is_reclaiming);
  // Selects no file if merge is complete.
  static CompactionStep plan_merge_step(const TableLevels& levels, std::uint64_t step_bytes,
                                        Merge& merge);

  std::optional<Merge> merge_;
  std::uint64_t full_merge_count_ = 0;
  bool is_full_merge_due_ = false;
};

}  // namespace tandemkv
