#include "shard/integrity/unreplayed_requests.h"

#include <algorithm>
#include <utility>

#include "wire/codec.h"

namespace tandemkv {
namespace {

std::vector<Operation> list_request_operations(const ClientRequest& request) {
  std::vector<Operation> operations;
  decode_trusted_operations(request.operations, operations);
  return operations;
}

}  // namespace

void UnreplayedRequests::add_request(UnreplayedRequest item) {
  const auto request = decode_trusted<ClientRequest>(item.request);
  ids_.push_back(request.id);
  if (!request.transactions.empty()) {
    transactions_.insert(request.transactions.front());
  }
  for (const Operation& operation : list_request_operations(request)) {
    keys_.emplace(operation.key);
  }
  requests_.push_back(std::move(item));
}

bool UnreplayedRequests::erase_request(const RequestId& id) {
  const auto id_item = std::ranges::find(ids_, id);
  if (id_item == ids_.end()) {
    return false;
  }
  const auto item = requests_.begin() + (id_item - ids_.begin());
  const auto request = decode_trusted<ClientRequest>(item->request);
  if (!request.transactions.empty()) {
    transactions_.erase(transactions_.find(request.transactions.front()));
  }
  for (const Operation& operation : list_request_operations(request)) {
    keys_.erase(keys_.find(operation.key));
  }
  ids_.erase(id_item);
  requests_.erase(item);
  return true;
}

bool UnreplayedRequests::shares_record(Operations operations) const {
  return std::ranges::any_of(operations, [&](const Operation& operation) {
    return operation.kind == OperationKind::ScanKeys || keys_.contains(operation.key);
  });
}

bool UnreplayedRequests::blocks_request(const ClientRequest& request, Operations operations) const {
  switch (request.kind) {
    case RequestKind::CausalRead:
    case RequestKind::StrongRead:
    case RequestKind::CausalWrite:
    case RequestKind::StrongWrite:
    case RequestKind::Prepare:
      return has_id(request.id) || shares_record(operations);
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
    case RequestKind::ReadTime:
    case RequestKind::DeferCancellation:
    case RequestKind::Witness:
    case RequestKind::Probe:
      break;
  }
  return false;
}

}  // namespace tandemkv
