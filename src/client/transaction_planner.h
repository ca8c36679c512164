#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>

#include "client/request_plan.h"

namespace tandemkv {

// What the earlier attempts of one transaction have shown.
struct AttemptHistory {
  std::uint32_t conflict_count = 0;
  bool has_large_result = false;     // I5: a part could not share its result.
  bool may_have_deadlocked = false;  // The decider's part had a conflict after others had queued.
  bool is_confirmation = false;      // T8: the decider is fixed.
  Duration cancellation_deferral{};  // T10: 0 unless T4 has cancelled an attempt.
};

// The order in which one attempt sends its parts: the queued ones singly, then all other prepares
// at once, and then the decider's part.
struct AttemptPlan {
  absl::InlinedVector<std::size_t, 4> part_indexes;  // In RequestPlan::parts.
  std::size_t queued_count = 0;
  bool has_decider = false;  // Otherwise the attempt is parallel (T6), and no part is queued.
  bool uses_witnesses = true;
  bool is_decider_queued = false;
  bool uses_leases = false;               // See attempt_leases.h.
  std::uint32_t max_decider_wait_ms = 0;  // T7: 0 if its wait cannot deadlock.

  [[nodiscard]] bool is_queued(std::size_t part_index) const {
    return std::ranges::count(std::span(part_indexes).first(queued_count), part_index) > 0;
  }
};

// Chooses the form of each attempt, from the conflicts that this client has recently met (T6, T7).
class TransactionPlanner {
 public:
  TransactionPlanner(ClientContext& context, const ShardRouter& router)
      : context_(context), router_(router) {}

  [[nodiscard]] bool is_parallel(const RequestPlan& plan, const AttemptHistory& history) const;
  AttemptPlan plan_attempt(const RequestPlan& plan, const AttemptHistory& history);

  void record_conflict(const RequestPart& part);
  // The leader has called part contended (S3). Only records that have had a conflict count that.
  void record_contention(const RequestPart& part);

 private:
  struct Contention {
    Instant deadline;
    std::uint32_t score = 0;  // The number of events, up to a limit.

    void add_event(Instant now);
  };

  // Returns 0 unless a record of part is contended.
  [[nodiscard]] std::uint32_t get_score(const RequestPart& part) const;
  [[nodiscard]] bool can_list_parts(const RequestPlan& plan, const AttemptHistory& history) const;
  // Precondition: the wait of the attempt's decider can deadlock.
  [[nodiscard]] bool needs_leases(const RequestPlan& plan, const AttemptHistory& history) const;
  [[nodiscard]] const RequestPart& choose_decider(const RequestPlan& plan,
                                                  const AttemptHistory& history) const;

  ClientContext& context_;
  const ShardRouter& router_;
  absl::flat_hash_map<std::uint64_t, Contention> contended_records_;  // By the hash of a key.
};

}  // namespace tandemkv
