#pragma once

// Backups, restores, exports and imports pass records as the operations that recreate them. Those
// of one record are adjacent: a DeleteRecord, the contents of each field, and then any deadline.

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "tandemkv/request.h"
#include "tandemkv/status.h"

namespace tandemkv {

// An error ends the stream.
using OperationHandler = std::function<Status(const Operation&)>;
// Receives one line of text, many times per second.
using ProgressHandler = std::function<void(std::string_view)>;

// Passes each of encoded_operations, which are at most max_operation_count, if all are valid.
Status visit_operations(std::string_view encoded_operations,
                        const OperationHandler& handle_operation);

class RecordSource {
 public:
  virtual ~RecordSource() = default;
  [[nodiscard]] virtual std::vector<ShardId> list_shards() const = 0;
  // Passes the records of shard whose keys start with key_prefix. Calls with different values of
  // job_index may run concurrently.
  virtual Status read_shard(std::size_t job_index, ShardId shard, std::string_view key_prefix,
                            const OperationHandler& handle_operation) = 0;
};

// Takes the records of one shard of a source.
class RecordSink {
 public:
  virtual ~RecordSink() = default;
  virtual Status add_operation(const Operation& operation) = 0;
  // Follows the last record, unless there was an error.
  virtual Status finish_records() = 0;
};

// The threads call it concurrently.
using SinkFactory = std::function<std::unique_ptr<RecordSink>(std::size_t job_index, ShardId)>;

// Copies the shards of source in job_count threads. Returns the number of records, or the first
// error, which stops all threads.
Result<std::uint64_t> copy_records(RecordSource& source, std::string_view key_prefix,
                                   std::size_t job_count, const SinkFactory& make_sink,
                                   const ProgressHandler& report_progress);
// As copy_records, but discards the records.
Result<std::uint64_t> verify_records(RecordSource& source, std::size_t job_count,
                                     const ProgressHandler& report_progress);

}  // namespace tandemkv
