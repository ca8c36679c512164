#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "checker/model.h"

namespace tandemkv::checker {

// Searches backward from a request, through session order and observed writes. Vector clocks would
// need one entry per session; this search covers only the time for which a read is stale.
class CausalPastSearch {
 public:
  explicit CausalPastSearch(const Model& model) : model_(model), visits_(model.requests.size()) {}

  // Returns effective versions of cell in the causal past of reader, omitting requests that end
  // before horizon and those behind a returned version. Valid until the next call.
  const std::vector<Index>& find_versions(Index reader, Index cell, Timestamp horizon,
                                          std::size_t max_request_count);
  // These describe the last search.
  [[nodiscard]] bool is_truncated() const { return is_truncated_; }
  // Returns the requests from the writer of version to the reader, without the inner requests of
  // each run in one session.
  [[nodiscard]] std::vector<Index> get_path(Index version) const;

 private:
  struct Visit {
    std::uint64_t search_number = 0;
    Index successor = no_index;
  };

  const Model& model_;
  std::vector<Visit> visits_;  // By request.
  std::uint64_t search_number_ = 0;
  std::vector<Index> queue_;
  std::vector<Index> versions_;
  bool is_truncated_ = false;
};

}  // namespace tandemkv::checker
