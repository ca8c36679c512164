#include <fmt/format.h>

#include <vector>

#include "backup/backup.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t batch_bytes = 128 * kibibyte;
constexpr std::size_t batch_operation_count = 1024;
constexpr std::size_t max_submitted_bytes = 32 * mebibyte;

// Sends operations in batches, through one session per shard, which keeps their order.
class BatchLoader {
 public:
  BatchLoader(Client& client, bool can_overwrite) : client_(client), can_overwrite_(can_overwrite) {
    for (std::uint32_t shard = 0; shard < client.get_shard_count(); ++shard) {
      batches_.push_back({client.open_session()});
    }
  }

  Status add_operation(const Operation& operation) {
    Batch& batch = batches_[client_.get_shard(operation.key)];
    // A request cannot delete a large record and then use its key again.
    const bool is_deletion = can_overwrite_ && operation.kind == OperationKind::DeleteRecord;
    (is_deletion ? batch.deletions : batch.writes).add_operation(operation);
    if (++batch.operation_count == batch_operation_count ||
        batch.writes.get_encoded_operations().size() >= batch_bytes ||
        batch.deletions.get_encoded_operations().size() >= batch_bytes) {
      submit_batch(batch);
      wait_for_replies(max_submitted_bytes);
    }
    return status_;
  }

  // Submits the remaining operations if is_complete, and waits for all replies in any case.
  Status finish_loading(bool is_complete) {
    for (Batch& batch : batches_) {
      if (is_complete) {
        submit_batch(batch);
      }
    }
    wait_for_replies(0);
    return status_;
  }

 private:
  struct Batch {
    Session session;
    Request deletions{Consistency::Strong};  // Submitted before writes.
    Request writes{Consistency::Strong};
    std::size_t operation_count = 0;
  };

  void submit_batch(Batch& batch) {
    batch.operation_count = 0;
    submit_request(batch.session, std::exchange(batch.deletions, Request(Consistency::Strong)));
    submit_request(batch.session, std::exchange(batch.writes, Request(Consistency::Strong)));
  }

  void submit_request(Session& session, Request request) {
    const std::size_t size = request.get_encoded_operations().size();
    if (size == 0) {
      return;
    }
    submitted_bytes_ += size;
    request.set_timeout(60s);
    session.submit_request(std::move(request), [this, size](const Reply& reply) {
      submitted_bytes_ -= size;
      status_ = status_.is_ok() ? reply.status : status_;
    });
  }

  void wait_for_replies(std::size_t max_remaining_bytes) {
    client_.poll_events(0us);
    while (submitted_bytes_ > max_remaining_bytes) {
      client_.poll_events(100ms);
    }
  }

  Client& client_;
  const bool can_overwrite_;
  std::vector<Batch> batches_;  // Indexed by shard.
  std::size_t submitted_bytes_ = 0;
  Status status_;  // The first error.
};

}  // namespace

Status restore_backup(Client& client, const std::filesystem::path& path, bool can_overwrite,
                      std::uint64_t record_count, const ProgressHandler& report_progress) {
  BatchLoader loader(client, can_overwrite);
  std::uint64_t read_count = 0;
  const Result<BackupSummary> summary = read_backup(path, [&](const Operation& operation) {
    if (operation.kind == OperationKind::DeleteRecord && ++read_count % 256 == 0) {
      report_progress(fmt::format("{} of {} records", read_count, record_count));
    }
    return loader.add_operation(operation);
  });
  const Status status = loader.finish_loading(summary.is_ok());
  return summary.is_ok() ? status : summary.get_status();
}

}  // namespace tandemkv
