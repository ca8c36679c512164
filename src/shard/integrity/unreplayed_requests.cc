#include "shard/integrity/unreplayed_requests.h"

#include <algorithm>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// Without watermarks, no entry frees the completions of a client id.
constexpr std::size_t max_completion_count = 1024;

}  // namespace

void UnreplayedRequests::add_request(const ClientRequest& request, Operations operations) {
  ids_.insert(request.id);
  clients_.insert(request.id.client);
  if (!request.transactions.empty()) {
    transactions_.insert(request.transactions.front());
  }
  for (const Operation& operation : operations) {
    keys_.emplace(operation.key);
  }
}

bool UnreplayedRequests::shares_record(Operations operations) const {
  return std::ranges::any_of(operations, [&](const Operation& operation) {
    return operation.kind == OperationKind::ScanKeys || keys_.contains(operation.key);
  });
}

bool UnreplayedRequests::blocks_attempt(const Attempt& attempt) const {
  const ClientRequest& request = attempt.request;
  switch (request.kind) {
    case RequestKind::CausalRead:
    case RequestKind::StrongRead:
    case RequestKind::CausalWrite:
    case RequestKind::StrongWrite:
    case RequestKind::Prepare:
      return has_id(request.id) || shares_record(attempt.operations);
    case RequestKind::Cancel:
      return has_id(request.id);
    // A later replay would skip the remaining writes, which may be complete (R11).
    case RequestKind::Fence:
      return true;
    // T2, T4: their answers promise that no replay can restore the lock.
    case RequestKind::CommitTransaction:
    case RequestKind::AbortTransaction:
    case RequestKind::ConfirmRelease:
      return std::ranges::any_of(request.transactions, [&](const TransactionId& transaction) {
        return transactions_.contains(transaction);
      });
    case RequestKind::Flush:
    case RequestKind::DiscardResults:
    case RequestKind::CloseClient:
    case RequestKind::Subscribe:
    case RequestKind::DeferCancellation:
    case RequestKind::Witness:
    case RequestKind::Probe:
      break;
  }
  return false;
}

bool UnreplayedRequests::must_retire_client(const ClientRequest& request) const {
  const ControlState& latest = executor_.get_latest();
  return (request.kind == RequestKind::CausalWrite || request.kind == RequestKind::StrongWrite ||
          request.kind == RequestKind::Prepare) &&
         latest.count_completions(request.id.client, 0) > max_completion_count &&
         latest.find_request(request.id).state == RequestState::New;
}

// R7: the client repeats the request under a new client id. The entry bars the old request id.
void UnreplayedRequests::retire_client(Attempt& attempt) {
  if (gate_.reserve_capacity(attempt, {.entry = AdmissionClass::Control})) {
    COVER_BRANCH("D7_client_retired");
    executor_.append_entry({.kind = EntryKind::Cancel, .id = attempt.request.id});
    replies_.send_reply_after_commit(attempt.get_address(), {.kind = ReplyKind::Expired},
                                     raft_.get_log().get_last_index());
  }
}

void UnreplayedRequests::filter_attempt(Attempt& attempt,
                                        const std::function<void(Attempt&)>& run_attempt) {
  if (!leader_.is_serving()) {
    gate_.await_admission(attempt);
  } else if (blocks_attempt(attempt)) {
    COVER_BRANCH("D7_request_refused");
    replies_.send_reply(attempt.get_address(), {.kind = ReplyKind::Damaged});
  } else if (!clients_.contains(attempt.request.id.client)) {
    run_attempt(attempt);
  } else if (must_retire_client(attempt.request)) {
    retire_client(attempt);
  } else {
    // F2 skips an id below the watermark.
    ClientRequest request = attempt.request;
    request.watermark = 0;
    Attempt copy{attempt.connection, request, attempt.encoded_request, attempt.operations,
                 attempt.waiter};
    run_attempt(copy);
    attempt.is_waiting = copy.is_waiting;
  }
}

}  // namespace tandemkv
