#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "backup/record_stream.h"
#include "backup/selection_lease.h"
#include "common/feed_record.h"
#include "common/types.h"
#include "tandemkv/client.h"

namespace tandemkv {

// Of the field that a record has until its last request.
inline constexpr std::string_view loader_field_prefix = "tandemkv:loading:";

// Writing such an operation back would deliver its message again.
inline bool is_published_message(const Operation& operation) {
  return operation.kind != OperationKind::DeleteRecord &&
         operation.key.starts_with(feed_record_prefix);
}

// Replaces records in a cluster with batches of strong writes, in their order within each shard.
// A record that fits one request is replaced atomically. It repeats requests that were refused.
// Each request tests the versions of its records (G1), which a read has just returned. So one that
// outlives a killed command cannot undo a later write.
class RecordLoader final : public RecordSink {
 public:
  // client must have no I/O thread.
  // is_legacy_backup: as BackupSource::has_legacy_format.
  // With cut_time_ms, a record of one request replaces none if it had expired at that time, or has
  // only a deadline.
  explicit RecordLoader(Client& client, bool is_legacy_backup = false,
                        std::optional<std::int64_t> cut_time_ms = std::nullopt);
  RecordLoader(const RecordLoader&) = delete;
  RecordLoader& operator=(const RecordLoader&) = delete;
  // Waits for the requests that were sent, and sends no others.
  ~RecordLoader() override;

  // Its requests then pass lease. Precondition: no operation has been added.
  void set_lease(const SelectionLease& lease) { lease_ = &lease; }
  // For a source that can block: a thread continues the requests between the calls of this object.
  // Until the destruction, nothing else may use the client.
  void start_polling();
  Status add_operation(const Operation& operation) override;
  Status finish_records() override;
  // Marks the idempotency key of record_key as one whose effects may have been replaced.
  // deadline_ms is needed only for a version 1 record.
  Status invalidate_outcome(std::string_view record_key, std::int64_t deadline_ms = 0);

 private:
  using Time = std::chrono::steady_clock::time_point;

  struct Batch {
    Request request{Consistency::Strong};
    std::size_t operation_count = 0;

    [[nodiscard]] std::size_t get_size() const { return request.get_encoded_operations().size(); }
  };
  struct Shard {
    Session session;
    Batch batch;
    std::deque<Request> requests;    // The first is in flight, or awaits retry_time.
    std::optional<Time> retry_time;  // The remaining members are for the first request.
    std::optional<Time> failure_time;
    int conflict_count = 0;  // Of the attempts that met another version.
  };

  void finish_record(bool has_more_operations = false);
  Shard& get_shard(std::string_view key);
  // Adds all of operations to one request.
  void append_operations(Shard& shard, const Batch& operations);
  void append_operations(const std::vector<Operation>& operations);  // Of one key.
  void finish_batches();
  void queue_batch(Shard& shard);
  void send_request(Shard& shard);
  void send_write(Shard& shard, const Request& version_reads, const Reply& versions);
  // The first condition_count operations of the request were tests of versions.
  void handle_reply(Shard& shard, const Reply& reply, std::size_t condition_count = 0);
  void poll_client(Duration timeout);
  void wait_for_replies(std::size_t max_remaining_bytes);
  void convert_version_1_record(const Operation& deadline, std::string_view marker);

  Client& client_;
  const bool is_legacy_backup_;
  const std::optional<std::int64_t> cut_time_ms_;
  const std::string loader_field_;                          // Its name is random.
  const std::int64_t conflict_lease_id_ = draw_lease_id();  // Unused with lease_.
  const SelectionLease* lease_ = nullptr;
  std::uint32_t shard_count_ = 0;  // Of the client when shard_table_ was copied from it.
  ShardTable shard_table_{1};
  std::map<ShardId, Shard> shards_;
  Batch record_;  // The operations of the current record that no shard has yet.
  std::string record_key_;
  bool is_record_partial_ = false;  // A shard has the earlier operations of the current record.
  std::size_t queued_bytes_ = 0;
  std::size_t in_flight_count_ = 0;
  Status status_;     // The first error.
  std::mutex mutex_;  // Guards the other members and the client against poll_thread_.
  std::jthread poll_thread_;
};

}  // namespace tandemkv
