#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "wire/messages.h"
#include "wire/operations.h"

namespace tandemkv {

struct UnreplayedRequest {
  std::string request;             // The encoded ClientRequest of a witness record.
  bool locks_only_fields = false;  // As in Executor::append_write.

  static void visit_fields(auto& self, auto& visit) { visit(self.request, self.locks_only_fields); }
};

// The witness records that a leader could not replay, since it had no usable copy of their records.
// They may be complete, and a later leader must give them the same results, so until then nothing
// may observe or change their records, ids and transactions (D7).
class UnreplayedRequests {
 public:
  // Precondition: !has_id for its id.
  void add_request(UnreplayedRequest item);
  // Returns false if there is no such request.
  bool erase_request(const RequestId& id);

  // In the order of their replay.
  [[nodiscard]] const std::vector<UnreplayedRequest>& get_requests() const { return requests_; }
  [[nodiscard]] bool is_empty() const { return requests_.empty(); }
  [[nodiscard]] bool has_id(const RequestId& id) const {
    return std::ranges::find(ids_, id) != ids_.end();
  }
  // True if one of operations uses a record of these requests.
  [[nodiscard]] bool shares_record(Operations operations) const;
  [[nodiscard]] bool blocks_request(const ClientRequest& request, Operations operations) const;

 private:
  std::vector<UnreplayedRequest> requests_;
  std::vector<RequestId> ids_;                 // Of requests_, in the same order.
  std::multiset<TransactionId> transactions_;  // Of the prepares.
  std::multiset<std::string, std::less<>> keys_;
};

}  // namespace tandemkv
