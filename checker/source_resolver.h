#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "checker/causal_past.h"
#include "checker/model.h"
#include "checker/version_index.h"

namespace tandemkv::checker {

// Finds the version that each observation saw, and reports observations that none explains.
class SourceResolver {
 public:
  explicit SourceResolver(Model& model) : model_(model), index_(model), causal_past_(model) {}

  // For the observations of effective requests. Returns true if it found a new source.
  // searches_causal_past should be false until intervals have been propagated once.
  bool resolve_observations(Index cell, bool searches_causal_past);
  // For answered requests that are lost or undecided. These may see any write that a deposed leader
  // executed, but nothing older than a write of their own session.
  void check_unconfirmed_observations(Index cell);

 private:
  struct Candidates {
    Index version = no_index;
    bool is_ambiguous = false;
  };

  void load_cell(Index cell);
  bool resolve_observation(Observation& observation, bool searches_causal_past);
  [[nodiscard]] Candidates find_candidates(const Observation& observation, Interval window) const;
  [[nodiscard]] bool may_satisfy(Index version, const Predicate& predicate) const;
  [[nodiscard]] bool may_be_unknown_sum(const Value& value) const;
  void set_source(Observation& observation, Index version);
  void compare_causal_past(Observation& observation);
  void report_missing_source(const Observation& observation, Index newer_version);
  void report_stale_read(const Observation& observation, Index version, Index newer_version);

  Model& model_;
  VersionIndex index_;
  CausalPastSearch causal_past_;
  Index cell_ = 0;
  bool is_increasing_ = false;  // Only positive increments write the cell.
  // The sums of each non-empty subset of increments with no reply. Absent if there are too many.
  std::optional<std::vector<std::int64_t>> unknown_sums_;
};

}  // namespace tandemkv::checker
