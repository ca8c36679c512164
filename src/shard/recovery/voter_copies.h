#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "wire/messages.h"

namespace tandemkv {

// S7: the witness records of one vote. No field of a bad copy is reliable, so it may stand for any
// request of which the voter has no intact copy.
class VoterCopies {
 public:
  // witness_records must outlive it.
  explicit VoterCopies(const std::vector<std::string>& witness_records);

  [[nodiscard]] const std::map<RequestId, std::string_view>& get_intact_copies() const {
    return intact_copies_;
  }
  [[nodiscard]] bool may_have_request(const RequestId& id) const {
    return intact_copies_.contains(id) || !bad_copies_.empty();
  }
  // Returns the bytes in which the most similar bad copy differs, or SIZE_MAX if there is none.
  [[nodiscard]] std::size_t count_different_bytes(std::string_view encoded_request) const;

 private:
  std::map<RequestId, std::string_view> intact_copies_;
  std::vector<std::string_view> bad_copies_;
};

}  // namespace tandemkv
