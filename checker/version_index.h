#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "checker/model.h"

namespace tandemkv::checker {

// Finds the versions of one cell by value and by the intervals of their writers.
class VersionIndex {
 public:
  // Returns false to end the scan.
  using Visitor = absl::FunctionRef<bool(Index)>;

  explicit VersionIndex(const Model& model) : model_(model) {}

  // Call again after intervals have changed.
  void load_cell(const Cell& cell);

  // Visits the versions, of any final status, whose writer's interval overlaps window. With a
  // value, it may skip versions that are known to differ. Returns false if the scan ended or
  // reached its limit.
  [[nodiscard]] bool visit_versions(const std::optional<Value>& value, Interval window,
                                    Visitor visitor) const;
  // Of the effective versions that are written before `time`, returns the one with the greatest
  // `earliest`. Any version that ends before that one starts is overwritten at `time`.
  [[nodiscard]] Index find_newest_version(Timestamp time) const;

 private:
  struct Entry {
    std::uint64_t token;
    Timestamp earliest;
    Index version;
    Timestamp max_latest;  // Over the entries of this token up to this one.

    auto operator<=>(const Entry&) const = default;
  };
  struct Completion {
    Timestamp latest;
    Index newest_version;  // Over the completions up to this one.

    auto operator<=>(const Completion&) const = default;
  };

  static void sort_entries(std::vector<Entry>& entries);

  const Model& model_;
  std::vector<Index> unindexed_versions_;  // Unknown values and unbounded intervals.
  std::vector<Entry> entries_by_value_;
  std::vector<Entry> entries_by_time_;  // All tokens are 0.
  std::vector<Completion> completions_;
};

}  // namespace tandemkv::checker
