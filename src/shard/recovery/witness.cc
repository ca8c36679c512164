#include "shard/recovery/witness.h"

#include <absl/algorithm/container.h>

#include "common/instrumentation.h"
#include "data/footprint.h"
#include "raft/wal_records.h"
#include "shard/request/transaction_parts.h"
#include "wire/fast_path.h"
#include "wire/request_checksum.h"

namespace tandemkv {
namespace {

// These bound the size of a vote and the time of a conflict test.
constexpr std::size_t max_witness_bytes = 4 * mebibyte;
constexpr std::size_t max_records_per_key = 32;

bool is_transaction_part(const ClientRequest& request) {
  return !request.transactions.empty() || !request.participants.empty();
}

}  // namespace

// A record of an earlier view is in the candidate's log if it ever completed.
std::vector<std::string_view> Witness::get_vote_records(Position view) const {
  std::vector<std::string_view> requests;
  for (const auto& [id, record] : records_.get_items()) {
    if (record.view == view) {
      requests.emplace_back(record.request);
    }
  }
  return requests;
}

// A vote carries the records that the witness had when it entered the later term, so it may accept
// none afterwards. The superquorum is defined for replica_count voters of one view.
SlowReason Witness::check_stamp(const ClientRequest& request, const RaftState& replica) const {
  if (!request.view.is_set()) {
    return SlowReason::NotStamped;
  }
  if (replica.get_trust() != Trust::Verified) {
    return SlowReason::Unverified;
  }
  const View& view = replica.get_last_view();
  const bool is_view_current = !replica.has_pending_view() && request.view == view.position;
  const bool is_term_current = request.view.term == replica.get_term();
  return is_view_current && is_term_current && view.get_voter_count() == environment_.replica_count
             ? SlowReason::None
             : SlowReason::OldView;
}

SlowReason Witness::check_footprint(const ClientRequest& request, Operations operations) const {
  const std::size_t record_count = records_.get_items().size();
  if (record_count >= environment_.settings.max_shard_witness_records ||
      reservation_.get_byte_count() >= max_witness_bytes ||
      environment_.memory_budget.is_full(MemoryPool::WitnessRecords) ||
      environment_.peers.get_own_state().disk.is_full()) {
    COVER_BRANCH("witness_full");
    return SlowReason::Capacity;
  }
  if (record_count >= max_records_per_key &&
      absl::c_any_of(operations, [&](const Operation& operation) {
        return records_.count_items(operation.key) >= max_records_per_key;
      })) {
    return SlowReason::WitnessConflict;
  }
  if (has_conflicting_record(request, operations)) {
    COVER_BRANCH("witness_conflict");
    return SlowReason::WitnessConflict;
  }
  return SlowReason::None;
}

// S1, S6. A replay follows the order of the ids, and a client allocates the id of a write that is
// no part of a transaction when it sends that write.
bool Witness::has_conflicting_record(const ClientRequest& request, Operations operations) const {
  if (!records_.may_share_record(operations)) {
    return false;
  }
  bool has_unordered_write = false;
  records_.visit_conflicts(
      add_record_reads(operations), [&](const RequestId& id, const WitnessRecord& record) {
        has_unordered_write = id.client != request.id.client || is_transaction_part(request) ||
                              is_transaction_part(decode_trusted<ClientRequest>(record.request));
        return !has_unordered_write;
      });
  return has_unordered_write || records_.find_conflict(operations) != nullptr;
}

SlowReason Witness::record_request(const ClientRequest& request, Operations operations,
                                   LogIndex fast_index, const RaftState& replica,
                                   const ControlState& committed) {
  if (const SlowReason reason = check_stamp(request, replica); reason != SlowReason::None) {
    return reason;
  }
  if (!is_request_intact(request)) [[unlikely]] {
    return SlowReason::BadChecksum;
  }
  if (committed.find_request(request.id).state != RequestState::New) {
    return SlowReason::AlreadyResolved;
  }
  if (const SlowReason reason = find_slow_reason({operations, request.operations.size()});
      reason != SlowReason::None) {
    return reason;
  }
  const WitnessRecord* record = records_.find_item(request.id);
  if (record != nullptr && record->view == request.view && record->fast_index == fast_index) {
    return SlowReason::None;
  }
  if (const SlowReason reason = check_footprint(request, operations); reason != SlowReason::None) {
    return reason;
  }
  // X5: a witness cannot confirm its clock, so no replay of its record may depend on the time.
  ClientRequest timed_request = request;
  timed_request.witness_time_ms = INT64_MAX;
  timed_request.start_time_us = 0;
  ByteBuffer& encoded_request = environment_.scratch.encoded_record;
  encoded_request.clear_contents();
  encode_fields(encoded_request, timed_request);
  add_record(timed_request, operations, encoded_request.get_view(),
             environment_.clock.get_time() + environment_.settings.witness_report_delay,
             fast_index);
  environment_.group_commit.append_awaited_record(WalWitness{shard_, encoded_request.get_view()});
  return SlowReason::None;
}

void Witness::add_record(const ClientRequest& request, Operations operations,
                         std::string_view encoded_request, Instant report_time,
                         LogIndex fast_index) {
  drop_record(request.id);
  reservation_.set_byte_count(reservation_.get_byte_count() + sizeof(WitnessRecord) +
                              encoded_request.size());
  records_.insert_item(request.id,
                       {std::string(encoded_request), request.view, report_time, fast_index},
                       operations);
}

void Witness::drop_record(const RequestId& id) {
  if (const WitnessRecord* record = records_.find_item(id)) {
    reservation_.set_byte_count(reservation_.get_byte_count() - sizeof(WitnessRecord) -
                                record->request.size());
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

void Witness::drop_all_records() {
  records_ = {};
  reservation_.set_byte_count(0);
}

void Witness::rewrite_wal_records() const {
  for (const auto& [id, record] : records_.get_items()) {
    // S7: the process stops while the WAL still has the right copy, from which it can restart.
    CHECK_INVARIANT(is_request_intact(decode_trusted<ClientRequest>(record.request)),
                    "the witness record of sequence={} in shard={} has changed in memory",
                    id.sequence, shard_);
    environment_.group_commit.append_record(WalWitness{shard_, record.request});
  }
}

void Witness::recover_record(std::string_view encoded_request, const ControlState& committed) {
  const auto request = decode_trusted<ClientRequest>(encoded_request);
  if (request.view >= committed.get_view().position &&
      committed.find_request(request.id).state == RequestState::New) {
    add_record(request, {}, encoded_request, environment_.clock.get_time(), 0);
  }
}

}  // namespace tandemkv
