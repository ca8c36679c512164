#include "backup/selection_transaction.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "backup/tool_requests.h"
#include "common/check.h"

namespace tandemkv {
namespace {

bool fits_one_request(const RecordWrites& records, std::size_t operation_count) {
  std::size_t byte_count = 0;
  for (const auto& [key, record] : records) {
    byte_count += record.get_encoded_operations().size();
    operation_count += record.get_operations().size();
  }
  return byte_count <= max_request_bytes && operation_count <= max_operation_count;
}

}  // namespace

Result<std::set<std::string>> find_other_keys(Client& client,
                                              const std::vector<std::string>& key_prefixes,
                                              const RecordWrites& records) {
  std::set<std::string> other_keys;
  for (const std::string& key_prefix : key_prefixes) {
    const auto add_keys = [&](const std::vector<std::string>& keys) {
      for (const std::string& key : keys) {
        if (is_deleted_by_prefix(key, key_prefix) && !records.contains(key)) {
          other_keys.insert(key);
        }
      }
      return other_keys.size() <= max_operation_count;
    };
    if (Status status =
            scan_keys(client, {.key_prefix = key_prefix, .lists_deadlines = true}, add_keys);
        !status.is_ok()) {
      return status;
    }
  }
  return other_keys;
}

Status execute_writes(Session& session, Request transaction, const RecordWrites& records) {
  if (!fits_one_request(records, 0)) {
    return {ErrorCode::InvalidArgument, "they exceed the limits of a request"};
  }
  for (const auto& [key, record] : records) {
    transaction.add_operations(record);
  }
  return execute_with_retries(session, std::move(transaction.permit_reserved_keys())).status;
}

// A scan is no snapshot. But if no record with a prefix has been written between the read of its
// version and the transaction, the scan in between has listed exactly those that exist then.
Result<std::optional<std::set<std::string>>> replace_selection(Client& client,
                                                               const KeySelection& selection,
                                                               const RecordWrites& records) {
  using Keys = std::optional<std::set<std::string>>;
  SelectionLease lease(client, selection);
  if (!fits_one_request(records, lease.get_condition_count())) {
    return Keys();
  }
  Session session = client.open_session();
  const auto deadline = std::chrono::steady_clock::now() + tool_request_timeout;
  for (int attempt_count = 1; std::chrono::steady_clock::now() < deadline; ++attempt_count) {
    Result<Request> transaction =
        lease.acquire_records(attempt_count * SelectionLease::duration_step);
    if (!transaction.is_ok()) {
      return transaction.get_status();
    }
    Result<std::set<std::string>> other_keys =
        find_other_keys(client, selection.key_prefixes, records);
    if (!other_keys.is_ok()) {
      return other_keys.get_status();
    }
    for (const std::string& key : *other_keys) {
      transaction->delete_record(key);
    }
    const Status status = execute_writes(session, std::move(*transaction), records);
    if (status.code == ErrorCode::InvalidArgument) {
      return Keys();
    }
    if (status.code != ErrorCode::ConditionFailed) {
      return status.is_ok() ? Result(Keys(std::move(*other_keys))) : status;
    }
  }
  return make_error(ErrorCode::Conflict,
                    "other clients have written selected records during every attempt for {} s",
                    tool_request_timeout.count());
}

}  // namespace tandemkv
