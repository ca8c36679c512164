#include "backup/record_loader.h"

#include <algorithm>
#include <condition_variable>
#include <utility>

#include "backup/tool_requests.h"
#include "common/checksum.h"
#include "common/config.h"
#include "common/keys.h"
#include "runtime/random_seed.h"
#include "wire/idempotency_record.h"
#include "wire/key_deadline.h"
#include "wire/operations.h"

namespace tandemkv {
namespace {

using enum OperationKind;

// A request of this size delays its node's other requests by less than a millisecond.
constexpr std::size_t batch_bytes = 128 * kibibyte;
constexpr std::size_t max_queued_bytes = 4 * mebibyte;
// The test of the version and one operation on the loader's field. A record's last request has two.
constexpr std::size_t max_added_operation_count = 2;
// Exceeds the encoding of those, and of an operation without its strings.
constexpr std::size_t max_overhead_bytes = 3 * max_key_bytes + 256;

// A request cannot delete more than max_deleted_cell_count cells of records that it uses again.
// After any other error, a deletion by itself would leave its record without the new contents.
bool exceeds_deletion_limit(const Status& status) {
  return status.code == ErrorCode::InvalidArgument &&
         status.message.ends_with("delete it in a request of its own");
}

// Returns a request for each record. A single record gets one for its deletion, and is then
// replaced as a whole, since another command may write it in between.
std::vector<Request> split_request(const Request& request) {
  const std::vector<Operation> operations = request.get_operations();
  // The deletion of an idempotency key must stay behind the condition that skips it.
  const auto starts_record = [](const Operation& operation) {
    return operation.kind == DeleteRecord && !is_idempotency_record(operation.key);
  };
  if (std::none_of(operations.begin() + 1, operations.end(), starts_record)) {
    return {Request().add_operation(operations.front()), request};
  }
  std::vector<Request> requests;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    if (index == 0 || starts_record(operations[index])) {
      requests.emplace_back();
    }
    requests.back().add_operation(operations[index]);
  }
  return requests;
}

// Returns the operations that load the record of an idempotency key. They keep a later deadline,
// with its outcome: the key has been used again since it was saved. The result has views of origin.
std::vector<Operation> make_outcome_operations(std::vector<Operation> record,
                                               std::int64_t cut_time_ms, std::string& origin) {
  // A key whose deadline counts from a restore has the checksum of its loaded outcome here. It
  // outlasts an invalidation, and tells that later deadline from the one of a later use.
  constexpr std::string_view origin_field = "restored";
  const std::string_view key = record[0].key;
  const auto outcome = std::ranges::find_if(record, [](const Operation& operation) {
    return operation.kind == Set && operation.field == outcome_field;
  });
  // No request writes such a record, so it replaces no key that is in use.
  if (record.back().kind != ExpireAt || outcome == record.end()) {
    const Operation condition{.kind = RequireAbsent,
                              .key = key,
                              .field = outcome_field,
                              .skip_count = static_cast<std::uint32_t>(record.size())};
    record.insert(record.begin(), condition);
    return record;
  }
  origin = fmt::format("{:016x}", compute_checksum(outcome->value));
  std::int64_t deadline_ms = record.back().integer;
  // X8. The cut time is unconfirmed, so it only tells the same use of the key from a later one.
  // The record is loaded with its unassigned deadline.
  if (const auto time_to_live_ms = find_unassigned_time_to_live(key, deadline_ms)) {
    constexpr std::int64_t max_assignment_delay_ms = 1000;
    const Operation& estimate = record[record.size() - 2];  // An export has no cut time, but this.
    deadline_ms = make_assigned_deadline(
        max_assignment_delay_ms, estimate.kind == ExpireAt
                                     ? estimate.integer
                                     : make_assigned_deadline(cut_time_ms, *time_to_live_ms));
    record.insert(outcome + 1, {Set, key, origin_field, origin});
  }
  std::vector<Operation> operations = make_claim_operations(key, replaced_marker, deadline_ms);
  operations.insert(
      operations.begin(),
      {{.kind = RequireEqual, .key = key, .field = origin_field, .value = origin, .skip_count = 1},
       {DeleteRecord, key}});
  operations.push_back({.kind = RequireExpiryAtMost,
                        .key = key,
                        .integer = deadline_ms,
                        .skip_count = static_cast<std::uint32_t>(record.size())});
  operations.insert(operations.end(), record.begin(), record.end());
  return operations;
}

// True if no read at time_ms would have found a field of record. Up to release 0.4.0, a backup
// has the deadline of an empty record between the creation and the deletion of a field.
bool is_absent_at(const std::vector<Operation>& record, std::int64_t time_ms) {
  return (record.back().kind == ExpireAt && record.back().integer <= time_ms) ||
         (record.size() == 4 && record[1].kind == Set && record[2].kind == ExpireAt &&
          record[3].kind == DeleteField);
}

// Returns a read of the version of each record of request.
Request make_version_reads(const Request& request, std::int64_t lease_id,
                           std::string_view lease_duration_ms) {
  Request reads(Consistency::Strong);
  std::string_view previous_key;
  for (const Operation& operation : request.get_operations()) {
    if (std::exchange(previous_key, operation.key) != operation.key) {
      reads.add_operation({GetVersion, operation.key, {}, lease_duration_ms, lease_id});
    }
  }
  reads.set_timeout(tool_request_timeout).permit_reserved_keys();
  return reads;
}

Status describe_interference(const Request& request, std::size_t operation_index) {
  return make_error(ErrorCode::Conflict,
                    "another command or client deleted or replaced key {} while it was loaded",
                    quote_bytes(request.get_operations().at(operation_index).key));
}

}  // namespace

RecordLoader::RecordLoader(Client& client, bool is_legacy_backup,
                           std::optional<std::int64_t> cut_time_ms)
    : client_(client),
      is_legacy_backup_(is_legacy_backup),
      cut_time_ms_(cut_time_ms),
      loader_field_(fmt::format("{}{:016x}", loader_field_prefix, make_random_seed())) {}

RecordLoader::~RecordLoader() {
  poll_thread_ = {};
  status_.code = ErrorCode::Unavailable;
  while (in_flight_count_ > 0) {
    client_.poll_events(retry_interval);
  }
}

void RecordLoader::start_polling() {
  poll_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    std::mutex sleep_mutex;
    std::unique_lock sleep_lock(sleep_mutex);
    std::condition_variable_any stop_signal;
    while (!stop_signal.wait_for(sleep_lock, stop_token, retry_interval,
                                 [&] { return stop_token.stop_requested(); })) {
      // Whoever holds mutex_ is not blocked by the source.
      if (const std::unique_lock lock(mutex_, std::try_to_lock); lock.owns_lock()) {
        poll_client({});
      }
    }
  });
}

Status RecordLoader::add_operation(const Operation& operation) {
  const std::scoped_lock lock(mutex_);
  if (is_published_message(operation)) {
    return status_;
  }
  if (operation.kind == DeleteRecord) {
    finish_record();
    record_key_ = operation.key;
  } else if (record_.operation_count + (is_record_partial_ ? 1 : 0) ==
                 max_operation_count - max_added_operation_count ||
             record_.get_size() + operation.key.size() + operation.field.size() +
                     operation.value.size() >
                 max_request_bytes - max_overhead_bytes) {
    finish_record(/*has_more_operations=*/true);
  }
  record_.request.add_operation(operation);
  ++record_.operation_count;
  if (operation.kind == ExpireAt) {
    convert_version_1_record(operation, applied_marker);
  }
  return status_;
}

Status RecordLoader::finish_records() {
  const std::scoped_lock lock(mutex_);
  finish_record();
  finish_batches();
  return status_;
}

void RecordLoader::finish_batches() {
  for (auto& [number, shard] : shards_) {
    queue_batch(shard);
  }
  wait_for_replies(0);
}

Status RecordLoader::invalidate_outcome(std::string_view record_key, std::int64_t deadline_ms) {
  const std::scoped_lock lock(mutex_);
  if (is_idempotency_record(record_key)) {
    // A record that has expired must not be created again, without a deadline.
    append_operations(
        {{.kind = RequireExists, .key = record_key, .field = outcome_field, .skip_count = 1},
         {Set, record_key, outcome_field, replaced_marker}});
  } else {
    convert_version_1_record({.kind = ExpireAt, .key = record_key, .integer = deadline_ms},
                             replaced_marker);
  }
  return status_;
}

// A record that takes several requests has loader_field_ until the last one. Whoever deletes or
// replaces the record meanwhile deletes that field, so the next request fails.
void RecordLoader::finish_record(bool has_more_operations) {
  if (record_.operation_count == 0) {
    return;
  }
  Batch batch = std::exchange(record_, {});
  if (std::exchange(is_record_partial_, has_more_operations)) {
    Request request(Consistency::Strong);
    request.require_exists(record_key_, loader_field_);
    if (!has_more_operations) {
      request.delete_field(record_key_, loader_field_);
    }
    batch = {std::move(request.add_operations(batch.request)),
             batch.operation_count + (has_more_operations ? 1 : 2)};
  } else if (has_more_operations) {
    batch.request.set_field(record_key_, loader_field_, "");
    ++batch.operation_count;
  } else if (is_idempotency_record(record_key_)) {
    std::string origin;
    append_operations(
        make_outcome_operations(batch.request.get_operations(), cut_time_ms_.value_or(0), origin));
    return;
  } else if (cut_time_ms_) {
    if (std::vector<Operation> operations = batch.request.get_operations();
        is_absent_at(operations, *cut_time_ms_)) {
      // This takes the place of DeleteRecord.
      operations.front() = {.kind = RequireNoPrefix,
                            .key = record_key_,
                            .skip_count = static_cast<std::uint32_t>(operations.size() - 1)};
      append_operations(operations);
      return;
    }
  }
  append_operations(get_shard(record_key_), batch);
}

RecordLoader::Shard& RecordLoader::get_shard(std::string_view key) {
  // After a split, a key gets another session, which must not pass its earlier requests.
  if (const std::uint32_t count = client_.get_shard_count();
      std::exchange(shard_count_, count) != count) {
    finish_batches();
    shard_table_ = get_shard_table(client_);
  }
  const ShardId number = shard_table_.get_key_shard(key);
  const auto item = shards_.find(number);
  return item != shards_.end()
             ? item->second
             : shards_.emplace(number, Shard{client_.open_session()}).first->second;
}

void RecordLoader::append_operations(Shard& shard, const Batch& operations) {
  const std::size_t operation_count = operations.operation_count + 1;  // With RequireVersion.
  if (shard.batch.operation_count + operation_count > max_unpaced_operation_count ||
      shard.batch.get_size() + operations.get_size() > batch_bytes) {
    queue_batch(shard);
  }
  shard.batch.request.add_operations(operations.request);
  shard.batch.operation_count += operation_count;
  if (shard.batch.get_size() > batch_bytes) {
    queue_batch(shard);
  }
}

void RecordLoader::append_operations(const std::vector<Operation>& operations) {
  Batch batch{.operation_count = operations.size()};
  for (const Operation& operation : operations) {
    batch.request.add_operation(operation);
  }
  append_operations(get_shard(operations.begin()->key), batch);
}

void RecordLoader::queue_batch(Shard& shard) {
  if (shard.batch.operation_count > 0) {
    queued_bytes_ += shard.batch.get_size();
    shard.requests.push_back(std::exchange(shard.batch, {}).request);
    if (shard.requests.size() == 1) {
      send_request(shard);
    }
    wait_for_replies(max_queued_bytes);
  }
}

void RecordLoader::send_request(Shard& shard) {
  shard.retry_time.reset();
  if (status_.is_ok() && !shard.requests.empty()) {
    ++in_flight_count_;
    // G4: without a lease, a record that clients write often would fail every attempt.
    const bool takes_lease = shard.conflict_count > 0 && lease_ == nullptr;
    const Request reads = make_version_reads(
        shard.requests.front(), takes_lease ? conflict_lease_id_ : 0,
        takes_lease ? std::to_string(shard.conflict_count * SelectionLease::duration_step.count())
                    : "");
    shard.session.submit_request(reads, [this, &shard, reads](const Reply& reply) {
      if (reply.is_ok() && status_.is_ok()) {
        send_write(shard, reads, reply);
      } else {
        handle_reply(shard, reply);
      }
    });
  }
}

void RecordLoader::send_write(Shard& shard, const Request& version_reads, const Reply& versions) {
  Request request(Consistency::Strong);
  std::size_t count = 0;
  for (const Operation& read : version_reads.get_operations()) {
    request.add_operation({RequireVersion,
                           read.key,
                           {},
                           versions.results.at(count++).value.value_or(""),
                           lease_ != nullptr ? lease_->get_id() : read.integer});
  }
  request.add_operations(shard.requests.front());
  request.set_timeout(tool_request_timeout).permit_reserved_keys();
  shard.session.submit_request(std::move(request), [this, &shard, count](const Reply& reply) {
    handle_reply(shard, reply, count);
  });
}

void RecordLoader::handle_reply(Shard& shard, const Reply& reply, std::size_t condition_count) {
  --in_flight_count_;
  if (shard.conflict_count > 0 && lease_ == nullptr) {
    ++in_flight_count_;  // A read without a duration releases the lease.
    shard.session.submit_request(make_version_reads(shard.requests.front(), conflict_lease_id_, ""),
                                 [this](const Reply&) { --in_flight_count_; });
  }
  const bool has_conflict = reply.status.code == ErrorCode::ConditionFailed &&
                            reply.failed_operation_index < condition_count;
  shard.conflict_count += has_conflict ? 1 : 0;
  const Status status =
      has_conflict ? make_error(ErrorCode::Conflict,
                                "other clients have written loaded records during every attempt "
                                "for {} s",
                                tool_request_timeout.count())
                   : reply.status;
  const Time now = std::chrono::steady_clock::now();
  shard.failure_time = shard.failure_time.value_or(now);
  if (is_refusal(status.code) && now < *shard.failure_time + tool_request_timeout) {
    shard.retry_time = now + retry_interval;
    return;
  }
  const std::vector<Request> replacements = exceeds_deletion_limit(status)
                                                ? split_request(shard.requests.front())
                                                : std::vector<Request>();
  if (!status.is_ok() && replacements.size() <= 1 && status_.is_ok()) {
    status_ = status.code == ErrorCode::ConditionFailed
                  ? describe_interference(shard.requests.front(),
                                          reply.failed_operation_index - condition_count)
                  : status;
  }
  for (const Request& replacement : replacements) {
    queued_bytes_ += replacement.get_encoded_operations().size();
  }
  queued_bytes_ -= shard.requests.front().get_encoded_operations().size();
  shard.requests.pop_front();
  shard.requests.insert(shard.requests.begin(), replacements.begin(), replacements.end());
  shard.failure_time.reset();
  shard.conflict_count = 0;
  send_request(shard);
}

void RecordLoader::wait_for_replies(std::size_t max_remaining_bytes) {
  for (Duration timeout{};
       status_.is_ok() && (timeout == Duration() || queued_bytes_ > max_remaining_bytes);
       timeout = retry_interval) {
    poll_client(timeout);
  }
}

void RecordLoader::poll_client(Duration timeout) {
  client_.poll_events(timeout);
  for (auto& [number, shard] : shards_) {
    if (shard.retry_time && *shard.retry_time <= std::chrono::steady_clock::now()) {
      send_request(shard);
    }
  }
}

// The name of a version 1 idempotency record depends on the shard count, so no request may find it
// here. Its deadline therefore also claims the key in today's format.
void RecordLoader::convert_version_1_record(const Operation& deadline, std::string_view marker) {
  const std::optional<std::string_view> idempotency_key = parse_version_1_record_key(deadline.key);
  if (!idempotency_key) {
    return;
  }
  const std::string key = make_idempotency_record_key(*idempotency_key);
  std::vector<Operation> operations = make_claim_operations(key, marker, deadline.integer);
  // The restore has invalidated this use of the key, and now loads its effects. A later backup may
  // itself hold the key as invalid.
  if (is_legacy_backup_) {
    operations.insert(
        operations.end(),
        {{.kind = RequireExpiryAtMost, .key = key, .integer = deadline.integer, .skip_count = 2},
         {.kind = RequireEqual,
          .key = key,
          .field = outcome_field,
          .value = replaced_marker,
          .skip_count = 1},
         {Set, key, outcome_field, marker}});
  }
  append_operations(operations);
}

}  // namespace tandemkv
