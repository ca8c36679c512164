#include "migration/witness_records.h"

#include <algorithm>
#include <map>

#include "wire/codec.h"
#include "wire/operations.h"

namespace tandemkv {

std::string_view select_replay_copy(WitnessCopies copies, std::size_t threshold) {
  std::ranges::sort(copies);
  return copies[threshold - 1].second;
}

std::set<RequestId> find_overlapping_ids(
    const std::vector<std::string>& witness_records,
    const std::function<bool(const ClientRequest&)>& is_ignored) {
  std::set<RequestId> ids;
  std::map<std::string_view, RequestId> first_writers;  // By key.
  std::vector<Operation> operations;
  for (const std::string& encoded_request : witness_records) {
    const auto request = decode_trusted<ClientRequest>(encoded_request);
    if (is_ignored(request)) {
      continue;
    }
    decode_trusted_operations(request.operations, operations);
    for (const Operation& operation : operations) {
      if (!operation.is_mutation()) {
        continue;
      }
      if (const RequestId& id = first_writers.try_emplace(operation.key, request.id).first->second;
          id != request.id) {
        ids.insert({id, request.id});
      }
    }
  }
  return ids;
}

}  // namespace tandemkv
