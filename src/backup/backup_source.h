#pragma once

#include <string>
#include <vector>

#include "backup/backup_format.h"
#include "backup/record_stream.h"
#include "common/shard_table.h"

namespace tandemkv {

// The stored records of one cut: a backup's files, or an archive at one time.
class BackupSource : public RecordSource {
 public:
  // Call it once, before any read. The reads will ask only for keys, which are whole keys, and for
  // key_prefixes.
  virtual Status prepare_reads(const std::vector<std::string>& /*keys*/,
                               const std::vector<std::string>& /*key_prefixes*/,
                               const ProgressHandler& /*report_progress*/) {
    return {};
  }

  // Its counts are those of the open parts, and are valid after verify_blocks.
  [[nodiscard]] virtual const BackupSummary& get_summary() const = 0;
  [[nodiscard]] virtual const ShardTable& get_shard_table() const = 0;
  [[nodiscard]] virtual bool has_shard(ShardId shard) const = 0;
  // True for the file formats 1 and 2, whose releases invalidated no idempotency key.
  [[nodiscard]] virtual bool has_legacy_format() const { return false; }
  // Returns an error that names the missing parts, if there are any.
  virtual Status check_complete() const = 0;
  // Reads every block.
  virtual Status verify_blocks(std::size_t job_count, const ProgressHandler& report_progress) = 0;
};

}  // namespace tandemkv
