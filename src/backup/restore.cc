#include <fmt/format.h>

#include <vector>

#include "backup/backup.h"
#include "wire/idempotency_record.h"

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

  // Adds operations on one record to the same batch.
  Status add_operations(std::initializer_list<Operation> operations) {
    Batch& batch = batches_[client_.get_shard(operations.begin()->key)];
    for (const Operation& operation : operations) {
      // A request cannot delete a large record and then use its key again.
      const bool is_deletion = can_overwrite_ && operation.kind == OperationKind::DeleteRecord;
      (is_deletion ? batch.deletions : batch.writes).add_operation(operation);
    }
    batch.operation_count += operations.size();
    if (batch.operation_count >= batch_operation_count ||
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
    request.set_timeout(60s).permit_reserved_keys();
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

// The name of a version 1 idempotency record depends on the shard count, so no request may find it
// here. Its deadline, which is its last operation, therefore also claims the key in today's format.
// Several records can have the same key: the first claim stays, with the latest deadline.
Status convert_version_1_record(BatchLoader& loader, const Operation& operation) {
  using enum OperationKind;
  const std::optional<std::string_view> idempotency_key =
      operation.kind == ExpireAt ? parse_version_1_record_key(operation.key) : std::nullopt;
  if (!idempotency_key) {
    return {};
  }
  const std::string key = make_idempotency_record_key(*idempotency_key);
  const Operation set_deadline{.kind = ExpireAt, .key = key, .integer = operation.integer};
  return loader.add_operations(
      {{.kind = RequireNoPrefix, .key = key, .skip_count = 2},
       {Set, key, outcome_field, applied_marker},
       set_deadline,
       {.kind = RequireExpiryAtMost, .key = key, .integer = operation.integer, .skip_count = 1},
       set_deadline});
}

}  // namespace

Status restore_backup(Client& client, const std::filesystem::path& path, bool can_overwrite,
                      std::uint64_t record_count, const ProgressHandler& report_progress) {
  BatchLoader loader(client, can_overwrite);
  std::uint64_t read_count = 0;
  const Result<BackupSummary> summary = read_backup(path, [&](const Operation& operation) {
    if (operation.kind == OperationKind::DeleteRecord && ++read_count % 256 == 0) {
      report_progress(fmt::format("{} of {} records", read_count, record_count));
    }
    const Status status = loader.add_operations({operation});
    return status.is_ok() ? convert_version_1_record(loader, operation) : status;
  });
  const Status status = loader.finish_loading(summary.is_ok());
  return summary.is_ok() ? status : summary.get_status();
}

}  // namespace tandemkv
