#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "checker/model.h"

namespace tandemkv::checker {

// Traces each notified change to the requests that can have made it, and checks the promises of
// subscriptions against them.
class NotificationChecker {
 public:
  explicit NotificationChecker(Model& model) : model_(model) {}

  // Call after extract_accesses. It confirms the notified writes, so reads must see them too.
  void resolve_writers();
  // Call once the orders are derived.
  void check_orders();

 private:
  // One entry's change of one record.
  struct Commit {
    const RecordedNotification* notification = nullptr;  // The earliest.
    bool is_traced = false;                              // writers is complete.
    std::vector<Index> writers;                          // The candidates, ascending.

    [[nodiscard]] Index get_writer() const { return writers.size() == 1 ? writers[0] : no_index; }
  };
  using Commits = absl::btree_map<std::uint64_t, Commit>;  // By log index.
  // The notifications of one subscription, in the order of their delivery.
  using Sequence = std::vector<const RecordedNotification*>;
  // The log index and the version of the writes of one cell that have a single candidate.
  using CellCommits = std::vector<std::pair<std::uint64_t, Index>>;

  void add_notification(const RecordedNotification& notification);
  void trace_changes();
  void confirm_writers(const Commits& commits);
  // segment starts with Subscribed or Gap, and has only changes after that.
  void check_segment(std::span<const RecordedNotification* const> segment);
  // Whether a notification of the write would name its value.
  [[nodiscard]] bool is_certainly_notified(Index version) const;
  void check_record(std::string_view key, const Commits& commits);
  void check_reads(Index cell, const CellCommits& commits);
  void report_violation(ViolationKind kind, std::string_view problem,
                        const RecordedNotification& notification, std::vector<Index> requests = {});

  Model& model_;
  std::map<SessionKey, Sequence> subscriptions_;
  std::map<std::string_view, Commits> commits_;  // By key.
  // By key and field, for the keys with commits.
  std::map<std::string_view, std::map<std::string_view, Index>> cells_;
  // By client and key: the notifications that raised the highest index, in the order of time.
  std::map<std::pair<std::uint64_t, std::string_view>, Sequence> client_progress_;
};

}  // namespace tandemkv::checker
