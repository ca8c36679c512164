#pragma once

// docs/backup.md describes the format.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "common/atomic_file.h"
#include "common/config.h"
#include "common/types.h"
#include "tandemkv/request.h"
#include "tandemkv/status.h"

namespace tandemkv {

struct BackupSummary {
  std::string cluster_name;
  std::uint64_t creation_time_ms = 0;  // Unix time.
  std::uint64_t record_count = 0;
  std::uint64_t operation_count = 0;
  ClusterId cluster_id = ClusterId::None;       // None in format version 1.
  std::vector<std::string> strong_only_fields;  // Empty in format version 1.

  static void visit_fields(auto& self, auto& visit) {
    visit(self.cluster_name, self.creation_time_ms, self.record_count, self.operation_count);
    visit.visit_added(self.cluster_id);
    visit.visit_added(self.strong_only_fields);
  }
};

// The file appears at its path in finish_file.
class BackupWriter {
 public:
  explicit BackupWriter(std::filesystem::path path) : file_(std::move(path)) {}

  // Fails if the file exists.
  Status create_file();
  // A DeleteRecord begins each record. The first error is kept for get_status.
  void add_operation(const Operation& operation);
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] std::uint64_t get_record_count() const { return summary_.record_count; }
  Result<BackupSummary> finish_file(const ClusterConfig& config, ClusterId cluster_id,
                                    std::uint64_t creation_time_ms);

 private:
  void write_block(char type, std::string_view contents);
  void write_bytes(std::string_view bytes);

  AtomicFile file_;
  Status status_;
  std::string operations_;
  std::size_t block_operation_count_ = 0;
  std::uint64_t checksum_ = 0;
  BackupSummary summary_;
};

// Passes every operation to handle_operation, each after the checksum of its block has matched.
// Stops at the first error, from the file or from handle_operation.
Result<BackupSummary> read_backup(const std::filesystem::path& path,
                                  const std::function<Status(const Operation&)>& handle_operation);

}  // namespace tandemkv
