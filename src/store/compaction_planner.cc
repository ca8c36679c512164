#include "store/compaction_planner.h"

#include <algorithm>
#include <span>
#include <string_view>
#include <utility>

#include "common/config.h"

namespace tandemkv {
namespace {

constexpr std::uint64_t min_step_bytes = 8 * mebibyte;
constexpr std::uint64_t max_file_bytes = 256 * mebibyte;
constexpr std::uint64_t partitions_per_step = 8;

struct KeySpan {
  std::string_view first_key;
  std::string_view last_key;

  [[nodiscard]] bool overlaps_file(const TableFile& file) const {
    return file.first_key <= last_key && file.last_key >= first_key;
  }
  void include_file(const TableFile& file) {
    first_key = std::min<std::string_view>(first_key, file.first_key);
    last_key = std::max<std::string_view>(last_key, file.last_key);
  }
};

// Covers the levels from first to last.
std::uint64_t sum_files(const TableLevels& levels, std::size_t first, std::size_t last,
                        std::uint64_t TableFile::*field = &TableFile::byte_count) {
  std::uint64_t sum = 0;
  for (std::size_t level = first; level <= last; ++level) {
    for (const TableFile& file : levels[level]) {
      sum += file.*field;
    }
  }
  return sum;
}

// Returns last_level + 1 if only level 0 has files.
std::size_t find_newest_run(const TableLevels& levels) {
  std::size_t level = 1;
  while (level <= last_level && levels[level].empty()) {
    ++level;
  }
  return level;
}

// Merging only such runs rewrites each byte a logarithmic number of times.
bool has_similar_size(std::uint64_t older_bytes, std::uint64_t newer_bytes) {
  return 5 * older_bytes <= 6 * newer_bytes;
}

// All of the newer runs may be overwrites of the oldest one.
bool exceeds_space_amplification(const TableLevels& levels, std::size_t first_level) {
  return 2 * sum_files(levels, first_level, last_level - 1) >
         sum_files(levels, last_level, last_level);
}

// A deletion is small, so it is weighted like the value that it hides.
bool has_much_garbage(const TableLevels& levels, const CompactionLimits& limits) {
  const std::uint64_t store_bytes = sum_files(levels, 0, last_level);
  const std::uint64_t deleted_bytes =
      limits.deleted_range_bytes +
      store_bytes / (1 + sum_files(levels, 0, last_level, &TableFile::value_count)) *
          sum_files(levels, 0, last_level, &TableFile::deletion_count);
  return limits.needs_space
             ? deleted_bytes > 0 || sum_files(levels, 0, last_level - 1) >
                                        std::max<std::uint64_t>(store_bytes / 16, mebibyte)
             : deleted_bytes >
                   std::min(std::max(store_bytes / 4, min_step_bytes), limits.max_input_bytes);
}

std::vector<std::string> choose_split_keys(std::span<const TableFile> run,
                                           std::uint64_t partition_bytes) {
  std::vector<std::string> keys;
  std::uint64_t byte_count = 0;
  for (const TableFile& file : run) {
    if (byte_count > 0 && byte_count + file.byte_count > partition_bytes) {
      keys.push_back(file.first_key);
      byte_count = 0;
    }
    byte_count += file.byte_count;
  }
  return keys;
}

}  // namespace

std::optional<CompactionStep> CompactionPlanner::plan_step(const TableLevels& levels,
                                                           const CompactionLimits& limits) {
  const std::uint64_t step_bytes =
      std::min(std::max(sum_files(levels, 0, last_level) / 8, min_step_bytes),
               std::max<std::uint64_t>(limits.max_input_bytes, mebibyte));
  const std::size_t run_count =
      levels[0].size() + std::count_if(levels.begin() + 1, levels.end(),
                                       [](const auto& files) { return !files.empty(); });
  CompactionStep step;
  while (step.file_names.empty()) {
    const bool is_reclaiming = !merge_ && (is_full_merge_due_ || has_much_garbage(levels, limits));
    // While a merge leaves no level free, batches are merged into level 1.
    const bool has_output_level =
        levels[1].empty() || sum_files(levels, 0, 1) <= limits.max_input_bytes;
    if (!levels[0].empty() && has_output_level && !is_full_merge_due_ &&
        (run_count >= limits.max_run_count || is_reclaiming ||
         2 * sum_files(levels, 0, 0) > limits.max_input_bytes)) {
      step = plan_batch_merge(levels, limits, is_reclaiming);
      break;
    }
    const bool is_first_step = !merge_;
    if (is_first_step) {
      start_due_merge(levels, is_reclaiming);
    }
    step = merge_ ? plan_merge_step(levels, step_bytes, *merge_) : step;
    if (step.file_names.empty()) {
      merge_.reset();
      if (is_first_step) {
        return std::nullopt;
      }
    }
  }
  // A disk that is full for a moment must not leave thousands of files.
  const std::uint64_t partition_bytes =
      std::max(step_bytes / partitions_per_step, sum_files(levels, 0, last_level) / 128);
  step.max_file_bytes = std::min(partition_bytes, max_file_bytes);
  if (step.output_level < last_level) {
    step.split_keys = choose_split_keys(levels[last_level], partition_bytes);
  }
  return step;
}

// Any two batches may overlap, so this merge cannot proceed in steps. It includes older runs only
// while its size stays in proportion to that of the batches.
CompactionStep CompactionPlanner::plan_batch_merge(const TableLevels& levels,
                                                   const CompactionLimits& limits,
                                                   bool is_reclaiming) {
  CompactionStep step;
  std::uint64_t input_bytes = 0;
  for (auto file = levels[0].rbegin();
       file != levels[0].rend() &&
       (input_bytes == 0 || input_bytes + file->byte_count <= limits.max_input_bytes);
       ++file) {
    step.file_names.push_back(file->name);
    input_bytes += file->byte_count;
  }
  const bool has_all_batches = step.file_names.size() == levels[0].size();
  const bool is_full_merge =
      has_all_batches && (is_reclaiming || exceeds_space_amplification(levels, 0));
  const std::uint64_t max_bytes =
      std::min(std::max(3 * input_bytes, min_step_bytes), limits.max_input_bytes);
  const std::size_t newest_run = find_newest_run(levels);
  step.output_level =
      std::max<std::size_t>(std::min(newest_run, merge_ ? merge_->first_level : newest_run), 2) - 1;
  if (merge_) {
    return step;
  }
  if (is_full_merge && sum_files(levels, 0, last_level) > max_bytes) {
    is_full_merge_due_ = true;
    return step;
  }
  for (std::size_t level = newest_run; level <= last_level; ++level) {
    const std::uint64_t run_bytes = sum_files(levels, level, level);
    if (!is_full_merge &&
        (!has_similar_size(run_bytes, input_bytes) || input_bytes + run_bytes > max_bytes)) {
      break;
    }
    input_bytes += run_bytes;
    step.output_level = level;
    for (const TableFile& file : levels[level]) {
      step.file_names.push_back(file.name);
    }
  }
  full_merge_count_ += is_full_merge ? 1 : 0;
  return step;
}

void CompactionPlanner::start_due_merge(const TableLevels& levels, bool is_reclaiming) {
  is_full_merge_due_ = false;
  if (is_reclaiming || exceeds_space_amplification(levels, 1)) {
    merge_ = {std::min(find_newest_run(levels), last_level), last_level};
    full_merge_count_ += is_reclaiming ? 1 : 0;
  } else if (!levels[1].empty()) {  // The next batches need a free level.
    std::size_t level = 2;
    while (level + 1 < last_level &&
           has_similar_size(sum_files(levels, level + 1, level + 1), sum_files(levels, 1, level))) {
      ++level;
    }
    merge_ = {1, level};
  }
}

CompactionStep CompactionPlanner::plan_merge_step(const TableLevels& levels,
                                                  std::uint64_t step_bytes, Merge& merge) {
  std::vector<const TableFile*> sources;
  for (std::size_t level = merge.first_level; level <= merge.output_level; ++level) {
    for (const TableFile& file : levels[level]) {
      // The last level has deletions that a snapshot of the store had protected.
      if (level < merge.output_level ? file.last_key >= merge.next_key
                                     : level == last_level && file.deletion_count > 0 &&
                                           file.first_key > merge.last_output_key) {
        sources.push_back(&file);
      }
    }
  }
  std::ranges::sort(sources, {}, &TableFile::first_key);
  CompactionStep step{.output_level = merge.output_level};
  if (sources.empty()) {
    return step;
  }
  KeySpan source_span{sources.front()->first_key, sources.front()->last_key};
  KeySpan input_span = source_span;
  std::uint64_t input_bytes = 0;
  for (const TableFile* source : sources) {
    source_span.include_file(*source);
    KeySpan span = source_span;
    std::uint64_t byte_count = 0;
    for (std::size_t level = merge.first_level; level <= merge.output_level; ++level) {
      for (const TableFile& file : levels[level]) {
        if (source_span.overlaps_file(file)) {
          span.include_file(file);
          byte_count += file.byte_count;
        }
      }
    }
    // A step that ends within a partition makes the next one rewrite a part of its output.
    const bool starts_partition = source->first_key > input_span.last_key;
    if (input_bytes > 0 && byte_count > input_bytes &&
        (byte_count > step_bytes || (starts_partition && 2 * input_bytes > step_bytes))) {
      break;
    }
    step.file_names.push_back(source->name);
    merge.next_key = source->first_key;
    input_span = span;
    input_bytes = byte_count;
  }
  merge.last_output_key = std::max(merge.last_output_key, std::string(input_span.last_key));
  return step;
}

}  // namespace tandemkv
