#include "replication/witness.h"

#include <algorithm>
#include <vector>

#include "common/config.h"
#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// These bound the size of a vote and the time of a conflict test.
constexpr std::size_t max_witness_bytes = 4 * mebibyte;
constexpr std::size_t max_records_per_key = 32;

}  // namespace

SlowReason Witness::check_record(const ClientRequest& request, Operations operations,
                                 std::size_t max_record_count) const {
  if (records_.get_items().size() >= max_record_count || byte_count_ >= max_witness_bytes ||
      operations.size() > max_witness_operation_count ||
      request.operations.size() > max_witness_request_bytes) {
    COVER_BRANCH("witness_full");
    return SlowReason::Capacity;
  }
  if (records_.get_items().size() >= max_records_per_key &&
      std::any_of(operations.begin(), operations.end(), [&](const Operation& operation) {
        return records_.count_items(operation.key) >= max_records_per_key;
      })) {
    return SlowReason::WitnessConflict;
  }
  if (records_.find_conflict(operations) != nullptr && !IS_MUTATED("S1_ignore_conflict")) {
    COVER_BRANCH("witness_conflict");
    return SlowReason::WitnessConflict;
  }
  return SlowReason::None;
}

void Witness::add_record(const ClientRequest& request, std::string_view encoded_request,
                         Instant report_time, LogIndex fast_index) {
  drop_record(request.id);
  byte_count_ += encoded_request.size();
  const auto offset = static_cast<std::size_t>(request.operations.data() - encoded_request.data());
  records_.insert_item(
      request.id, {std::string(encoded_request), offset, request.operations.size(), request.view,
                   request.witness_time_ms, report_time, fast_index});
}

void Witness::drop_record(const RequestId& id) {
  if (const WitnessRecord* record = records_.find_item(id)) {
    byte_count_ -= record->request.size();
    records_.erase_item(id);
  }
}

void Witness::drop_records_before(Position view) {
  std::vector<RequestId> ids;
  for (const auto& [id, record] : records_.get_items()) {
    if (record.view < view) {
      ids.push_back(id);
    }
  }
  for (const RequestId& id : ids) {
    drop_record(id);
  }
}

}  // namespace tandemkv
