#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <vector>

#include "archive/reader/pair_merge.h"
#include "data/effects.h"
#include "runtime/file_descriptor.h"

namespace tandemkv {

// A file without a name in $TMPDIR, so that no kill leaves players' data behind. Thread-safe.
class RunFile {
 public:
  static Result<std::unique_ptr<RunFile>> create_file();

  Result<ObjectBlock> write_block(std::string_view contents);
  [[nodiscard]] Result<std::string> read_block(const ObjectBlock& block) const;
  void free_block(const ObjectBlock& block);

 private:
  std::filesystem::path directory_;
  FileDescriptor descriptor_;
  std::atomic<std::uint64_t> end_offset_ = 0;
};

// The last value that the effects of a log give to each cell, by an external merge sort.
class EffectSorter {
 public:
  EffectSorter(RunFile& file, std::size_t buffer_bytes)
      : file_(file), buffer_bytes_(buffer_bytes) {}

  Status add_effect(const Effect& effect);
  // Call after the last effect.
  Status flush_buffer();
  // Appends the sources of the pairs, the latest last. Thread-safe.
  void append_sources(const KeyRange& range, std::vector<PairSource>& sources) const {
    append_sources(runs_, range, sources);
  }

 private:
  struct SortedRun {
    int level = 0;  // The number of merges that its pairs have passed.
    std::vector<PairBlock> blocks;
  };

  void append_sources(std::span<const SortedRun> runs, const KeyRange& range,
                      std::vector<PairSource>& sources) const;
  // visit_pairs passes the pairs of the result in key order.
  Result<SortedRun> write_run(int level,
                              const std::function<Status(const PairHandler&)>& visit_pairs);
  Status merge_last_runs();

  RunFile& file_;
  const std::size_t buffer_bytes_;
  ByteBuffer buffer_;
  std::vector<SortedRun> runs_;  // The oldest first. Their levels never ascend.
};

}  // namespace tandemkv
