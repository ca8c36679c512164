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
  bool is_confirmation = false;      // T8: the decider is fixed.
  std::int64_t start_time_us = 0;    // See ClientRequest.
  Duration cancellation_deferral{};  // T10: 0 unless T4 has cancelled an attempt.
};

// The order in which one attempt sends its parts. The first queues alone if any does, so that the
// transaction holds no lock during that wait. All other prepares follow at once, and then the
// decider's part.
struct AttemptPlan {
  absl::InlinedVector<std::size_t, 4> part_indexes;  // In RequestPlan::parts.
  std::size_t queued_count = 0;  // The first prepares, which wait in queues for their locks.
  bool has_decider = false;      // Otherwise the attempt is parallel (T6).
  bool uses_witnesses = true;
  bool is_decider_queued = false;
  std::uint32_t max_lock_wait_ms = 0;  // T7: for the queued parts after the first prepare.

  [[nodiscard]] bool is_queued(std::size_t part_index) const {
    return std::ranges::count(std::span(part_indexes).first(queued_count), part_index) > 0;
  }
};

// Chooses the form of each attempt, from the conflicts that this client has recently met (T6, T7).
class TransactionPlanner {
 public:
  TransactionPlanner(ClientContext& context, const ShardRouter& router)
      : context_(context), router_(router) {}

  // True if an attempt that starts now sends all of its parts at once.
  [[nodiscard]] bool is_parallel(const RequestPlan& plan, const AttemptHistory& history) const;
  // Sets history.start_time_us in the first attempt.
  AttemptPlan plan_attempt(const RequestPlan& plan, AttemptHistory& history);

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
  [[nodiscard]] bool can_omit_decider(const RequestPlan& plan, const AttemptHistory& history) const;
  // Returns null if the attempt needs none.
  [[nodiscard]] const RequestPart* choose_decider(const RequestPlan& plan,
                                                  const AttemptHistory& history) const;

  ClientContext& context_;
  const ShardRouter& router_;
  std::int64_t last_start_time_us_ = 0;
  absl::flat_hash_map<std::uint64_t, Contention> contended_records_;  // By the hash of a key.
};

}  // namespace tandemkv
