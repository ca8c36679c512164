#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "archive/catalog/archive_tail.h"
#include "archive/catalog/catalog_pool.h"
#include "archive/catalog/manifest_search.h"
#include "archive/reader/effect_sorter.h"
#include "backup/backup_source.h"

namespace tandemkv {

struct ArchiveReadOptions {
  std::string url;
  CutSelector cut;
  BackupPart part;  // Only the shards whose ids are in it are read.
  std::size_t job_count = 8;
  std::size_t buffer_bytes = std::size_t{512} << 20;  // For unsorted effects, in all.
  bool allows_incomplete = false;  // Also the entries after the last cut. See ArchiveTail.
};

// The records of an archive at one cut: each shard's base, the later effects, and the committed
// locks. Its shard ids are its own, since a cut can have a split without the one before it.
class ArchiveReader final : public BackupSource {
 public:
  // Selects the cut, and reads no record.
  static Result<std::unique_ptr<ArchiveReader>> open_cut(const ArchiveReadOptions& options);
  ArchiveReader(const ArchiveCatalog& catalog, Manifest manifest, ArchiveReadOptions options);

  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }
  // Set only if open_cut has selected the last cut.
  [[nodiscard]] const std::optional<ArchiveTail>& get_tail() const { return tail_; }

  // Reads the logs of the shards that can have such keys into a temporary file.
  Status prepare_reads(const std::vector<std::string>& keys,
                       const std::vector<std::string>& key_prefixes,
                       const ProgressHandler& report_progress) override;
  [[nodiscard]] const BackupSummary& get_summary() const override { return summary_; }
  [[nodiscard]] const ShardTable& get_shard_table() const override { return table_; }
  [[nodiscard]] bool has_shard(ShardId shard) const override { return shards_.contains(shard); }
  Status check_complete() const override;
  Status verify_blocks(std::size_t job_count, const ProgressHandler& report_progress) override;

  [[nodiscard]] std::vector<ShardId> list_shards() const override;
  // Precondition: job_index is below the job_count of the options.
  Status read_shard(std::size_t job_index, ShardId shard, std::string_view key_prefix,
                    const OperationHandler& handle_operation) override;

  // For a standby, in place of prepare_reads and read_shard. The second passes the cells of hashes,
  // which is one of ranges, without the effects of locks. Their keys ascend within each shard.
  Status prepare_hashes(const std::vector<HashRange>& ranges,
                        const ProgressHandler& report_progress);
  Status read_cells(std::size_t job_index, HashRange hashes, const PairHandler& handle_pair);

 private:
  struct SourceShard {
    std::size_t item_index = 0;           // In the manifest.
    std::optional<EffectSorter> effects;  // Unset if prepare_reads has selected none of its keys.
    std::vector<std::string> lock_effects;
  };

  [[nodiscard]] const ManifestIndex::Shard& get_item(const SourceShard& shard) const {
    return manifest_.index.shards[shard.item_index];
  }
  Status merge_cells(std::size_t job_index, const SourceShard& shard, const KeyRange& range,
                     const PairHandler& handle_pair);
  Status replay_effects(const std::vector<SourceShard*>& shards,
                        const std::vector<std::string>& key_prefixes,
                        const ProgressHandler& report_progress);

  const ArchiveReadOptions options_;
  const Manifest manifest_;
  std::optional<ArchiveTail> tail_;
  CatalogPool pool_;
  BackupSummary summary_;
  ShardTable table_{1};
  std::unique_ptr<RunFile> run_file_;
  std::map<ShardId, SourceShard> shards_;  // Those of the part.
};

// Fails unless entry, which is at index, is what item says of its base's and its cut's index.
Status check_span_end(const ManifestIndex::Shard& item, LogIndex index, const Entry& entry);

}  // namespace tandemkv
