#include "shard/recovery/voter_copies.h"

#include <algorithm>

#include "wire/codec.h"
#include "wire/operations.h"
#include "wire/request_checksum.h"

namespace tandemkv {

VoterCopies::VoterCopies(const std::vector<std::string>& witness_records) {
  std::vector<Operation> operations;
  for (const std::string& encoded_request : witness_records) {
    ClientRequest request;
    const bool is_intact = decode_fields(encoded_request, request) && is_request_intact(request) &&
                           decode_operations(request.operations, operations).is_ok();
    if (is_intact) {
      intact_copies_.emplace(request.id, encoded_request);
    }
    // A copy without a checksum is of an earlier release, or has lost it.
    if (!is_intact || request.checksum == 0) {
      bad_copies_.push_back(encoded_request);
    }
  }
}

std::size_t VoterCopies::count_different_bytes(std::string_view encoded_request) const {
  std::size_t min_count = SIZE_MAX;
  for (const std::string_view copy : bad_copies_) {
    std::size_t count = std::max(copy.size(), encoded_request.size());
    for (std::size_t index = 0; index < std::min(copy.size(), encoded_request.size()); ++index) {
      count -= copy[index] == encoded_request[index] ? 1 : 0;
    }
    min_count = std::min(min_count, count);
  }
  return min_count;
}

}  // namespace tandemkv
