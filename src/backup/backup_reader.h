#pragma once

#include <filesystem>
#include <optional>

#include "backup/backup_source.h"

namespace tandemkv {

// Some or all parts of one backup, of any format version. A file of version 1 or 2 counts as that
// of a cluster with one shard.
class BackupReader final : public BackupSource {
 public:
  // Checks that the files are distinct parts of one backup, and that each was written to its end.
  // Precondition: paths is not empty.
  static Result<BackupReader> open_files(const std::vector<std::filesystem::path>& paths);

  [[nodiscard]] const BackupSummary& get_summary() const override { return summary_; }
  [[nodiscard]] const ShardTable& get_shard_table() const override { return shard_table_; }
  [[nodiscard]] bool has_shard(ShardId shard) const override { return find_file(shard) != nullptr; }
  [[nodiscard]] bool has_legacy_format() const override { return files_.front().is_legacy; }
  Status check_complete() const override;

  [[nodiscard]] std::vector<ShardId> list_shards() const override;
  // Reads only the blocks that may have such records, and checks their checksums.
  Status read_shard(std::size_t job_index, ShardId shard, std::string_view key_prefix,
                    const OperationHandler& handle_operation) override;
  Status verify_blocks(std::size_t job_count, const ProgressHandler& report_progress) override;

 private:
  struct File {
    std::filesystem::path path;
    BackupIndex index;
    bool is_legacy = false;
  };

  static Result<File> open_file(const std::filesystem::path& path);
  [[nodiscard]] const File* find_file(ShardId shard) const;

  std::vector<File> files_;
  BackupSummary summary_;
  ShardTable shard_table_{1};
};

}  // namespace tandemkv
