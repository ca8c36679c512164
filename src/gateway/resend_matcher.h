#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>

#include "gateway/predecessor_search.h"

namespace tandemkv::gateway {

// Matches the first writes of a connection with those of its possible predecessors. Several can
// begin alike, so a write matches as often as it occurs in any one of them.
class ResendMatcher {
 public:
  ResendMatcher(const Predecessors& predecessors, Fingerprint first_fingerprint);

  // Returns false for a write that no predecessor can have executed. Writes execute in order, so
  // neither can it have executed a later one.
  bool match_write(Fingerprint fingerprint);
  [[nodiscard]] bool is_exhausted() const { return remaining_count_ == 0; }
  // A complete resend includes the last write of its predecessor.
  [[nodiscard]] bool may_be_complete() const;

  // Empties the one history that fits the matched writes best, and returns it, so that each failed
  // connection causes one refusal. If none fits, it shortens their lifetimes and returns null.
  std::shared_ptr<StoredHistory> consume_predecessor(Instant time);

 private:
  struct Counts {
    std::uint64_t limit = 0;
    std::uint64_t matched = 0;
  };
  struct Predecessor {
    std::shared_ptr<StoredHistory> history;
    std::uint64_t end_index = 0;  // When matching began.
    Fingerprint last_fingerprint = 0;
  };

  [[nodiscard]] bool has_matched_last_write(const Predecessor& predecessor) const;

  std::vector<Predecessor> predecessors_;
  absl::flat_hash_map<Fingerprint, Counts> counts_;
  std::uint64_t remaining_count_ = 0;
  std::uint64_t matched_count_ = 0;
  std::uint64_t overflow_count_ = 0;  // This many first writes match whatever they are.
};

}  // namespace tandemkv::gateway
