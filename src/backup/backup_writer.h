#pragma once

#include <mutex>

#include "backup/backup_format.h"
#include "backup/output_file.h"
#include "backup/record_stream.h"

namespace tandemkv {

// Writes one part of a backup from its start to its end.
class BackupWriter {
 public:
  explicit BackupWriter(const std::filesystem::path& path) : file_(path) {}

  Status create_file() { return file_.create_file(); }
  // Call after create_file, with the summary that finish_file will get.
  Status write_header(const BackupSummary& summary);
  // The sink needs records in key order. Those of different shards may run concurrently.
  std::unique_ptr<RecordSink> make_sink(ShardId shard);
  // Adds the blocks and the counts to index.
  Result<BackupSummary> finish_file(BackupIndex index);

 private:
  class BlockBuilder;

  Status append_bytes(std::string_view bytes);

  std::mutex mutex_;  // Guards the other members while sinks exist.
  OutputFile file_;
  std::uint64_t file_size_ = 0;
  std::uint64_t record_count_ = 0;
  std::uint64_t operation_count_ = 0;
  std::vector<BackupBlock> blocks_;
};

}  // namespace tandemkv
