#include "backup/record_stream.h"

#include <fmt/format.h>

#include <atomic>
#include <future>

#include "wire/operations.h"

namespace tandemkv {

Status visit_operations(std::string_view encoded_operations,
                        const OperationHandler& handle_operation) {
  std::vector<Operation> operations;
  Status status = decode_operations(encoded_operations, operations);
  for (std::size_t index = 0; index < operations.size() && status.is_ok(); ++index) {
    status = handle_operation(operations[index]);
  }
  return status;
}

Result<std::uint64_t> copy_records(RecordSource& source, std::string_view key_prefix,
                                   std::size_t job_count, const SinkFactory& make_sink,
                                   const ProgressHandler& report_progress) {
  const std::vector<ShardId> shards = source.list_shards();
  std::atomic<std::size_t> next_index = 0;
  std::atomic<std::size_t> finished_count = 0;
  std::atomic<std::uint64_t> record_count = 0;
  std::stop_source stop;
  const auto run_job = [&](std::size_t job_index) {
    for (std::size_t index = 0; !stop.stop_requested() && (index = next_index++) < shards.size();
         ++finished_count) {
      const std::unique_ptr<RecordSink> sink = make_sink(job_index, shards[index]);
      Status status =
          source.read_shard(job_index, shards[index], key_prefix, [&](const Operation& operation) {
            if (operation.kind == OperationKind::DeleteRecord) {
              ++record_count;
            }
            return stop.stop_requested() ? Status{ErrorCode::Unavailable}
                                         : sink->add_operation(operation);
          });
      status = status.is_ok() ? sink->finish_records() : status;
      if (!status.is_ok() && stop.request_stop()) {
        return status;
      }
    }
    return Status{};
  };
  std::vector<std::future<Status>> jobs;
  while (jobs.size() < std::min(job_count, shards.size())) {
    jobs.push_back(std::async(std::launch::async, run_job, jobs.size()));
  }
  for (std::future<Status>& job : jobs) {
    while (job.wait_for(std::chrono::seconds(1)) != std::future_status::ready) {
      report_progress(fmt::format("{} of {} shards, {} records", finished_count.load(),
                                  shards.size(), record_count.load()));
    }
    if (Status status = job.get(); !status.is_ok()) {
      return status;
    }
  }
  return record_count.load();
}

Result<std::uint64_t> verify_records(RecordSource& source, std::size_t job_count,
                                     const ProgressHandler& report_progress) {
  struct DiscardingSink final : RecordSink {
    Status add_operation(const Operation& /*operation*/) override { return {}; }
    Status finish_records() override { return {}; }
  };
  return copy_records(
      source, "", job_count,
      [](std::size_t, ShardId) { return std::make_unique<DiscardingSink>(); },
      [&](std::string_view line) { report_progress(fmt::format("verified {}", line)); });
}

}  // namespace tandemkv
