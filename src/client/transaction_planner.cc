#include "client/transaction_planner.h"

#include <algorithm>

namespace tandemkv {
namespace {

using std::chrono::milliseconds;

// Exceeds the longest backoff, so that a retry finds the conflict of the previous attempt.
constexpr Duration contention_duration = milliseconds(1500);
constexpr std::size_t max_contended_record_count = 16384;
constexpr std::uint32_t max_score = 64;
// A part with this many times the score of all others is the only hot one.
constexpr std::uint32_t dominant_score_ratio = 4;
constexpr std::int64_t max_time_lead_us = 1'000'000;
constexpr Duration max_lock_wait = milliseconds(max_leader_wait_ms / 2);

}  // namespace

void TransactionPlanner::Contention::add_event(Instant now) {
  score = now < deadline ? std::min(score + 1, max_score) : 1;
  deadline = now + contention_duration;
}

void TransactionPlanner::record_conflict(const RequestPart& part) {
  const Instant now = context_.get_time();
  if (contended_records_.size() >= max_contended_record_count) {
    for (std::uint32_t min_score = 1; contended_records_.size() > max_contended_record_count / 2;
         min_score *= 2) {
      absl::erase_if(contended_records_, [&](const auto& item) {
        return item.second.deadline <= now || item.second.score < min_score;
      });
    }
  }
  for (const std::uint64_t hash : part.record_hashes) {
    contended_records_[hash].add_event(now);
  }
}

void TransactionPlanner::record_contention(const RequestPart& part) {
  const Instant now = context_.get_time();
  for (const std::uint64_t hash : part.record_hashes) {
    if (const auto item = contended_records_.find(hash);
        item != contended_records_.end() && now < item->second.deadline) {
      item->second.add_event(now);
    }
  }
}

std::uint32_t TransactionPlanner::get_score(const RequestPart& part) const {
  std::uint32_t score = 0;
  for (const std::uint64_t hash : part.record_hashes) {
    if (const auto item = contended_records_.find(hash);
        item != contended_records_.end() && context_.get_time() < item->second.deadline) {
      score = std::max(score, item->second.score);
    }
  }
  return score;
}

// T6 and I5 add causes of conflicts, so they need retries. A shard without a leader would keep the
// others locked.
bool TransactionPlanner::can_list_parts(const RequestPlan& plan,
                                        const AttemptHistory& history) const {
  return plan.retries_conflicts && !history.has_large_result &&
         plan.parts.size() <= max_listed_part_count &&
         std::ranges::all_of(plan.parts, [&](const RequestPart& part) {
           return router_.get_route(part.shard).has_ready_leader();
         });
}

// T6: a parallel write commits with its votes, so it could not be refused for their memory. A
// deferral (T10) protects only a decider's part.
bool TransactionPlanner::can_omit_decider(const RequestPlan& plan,
                                          const AttemptHistory& history) const {
  return plan.parts.size() > 1 && !history.is_confirmation &&
         !(plan.reserves_results && plan.has_mutation) &&
         history.cancellation_deferral == Duration::zero() && can_list_parts(plan, history);
}

bool TransactionPlanner::is_parallel(const RequestPlan& plan, const AttemptHistory& history) const {
  return history.conflict_count == 0 && !plan.named_decider && can_omit_decider(plan, history) &&
         std::ranges::none_of(plan.parts,
                              [&](const RequestPart& part) { return get_score(part) > 0; });
}

const RequestPart* TransactionPlanner::choose_decider(const RequestPlan& plan,
                                                      const AttemptHistory& history) const {
  if (is_parallel(plan, history)) {
    return nullptr;
  }
  if (plan.has_idempotency_key && !can_list_parts(plan, history)) {
    return &plan.parts.front();  // I2.
  }
  std::uint32_t min_score = 1;
  for (const RequestPart& part : plan.parts) {
    min_score = std::max(min_score, get_score(part) / dominant_score_ratio + 1);
  }
  const RequestPart* decider = &plan.parts.front();
  std::size_t hot_count = 0;
  for (const RequestPart& part : plan.parts) {
    if (get_score(part) >= min_score && (hot_count++ == 0 || part.shard > decider->shard)) {
      decider = &part;
    }
  }
  // T12: a second hot record must be locked anyway, and a decider would more than double that time.
  // Transactions that name different deciders would also deadlock in most attempts.
  if (hot_count > 1 && history.start_time_us != 0 && can_omit_decider(plan, history)) {
    return nullptr;
  }
  return plan.named_decider
             ? &*std::ranges::find(plan.parts, *plan.named_decider, &RequestPart::shard)
             : decider;
}

AttemptPlan TransactionPlanner::plan_attempt(const RequestPlan& plan, AttemptHistory& history) {
  // Without a start time, a part that is not queued fails at its first conflict.
  if (history.start_time_us == 0 && plan.retries_conflicts) {
    const std::int64_t time_us =
        router_.get_cluster_time().value_or(context_.clock.get_wall_time()).count();
    // Equal times would make both transactions yield. A corrected clock must still take effect.
    const bool is_repeated =
        time_us <= last_start_time_us_ && last_start_time_us_ - time_us < max_time_lead_us;
    history.start_time_us = last_start_time_us_ = is_repeated ? last_start_time_us_ + 1 : time_us;
  }
  const RequestPart* const decider = choose_decider(plan, history);
  const auto is_queued = [&](const RequestPart& part) {
    return plan.retries_conflicts && get_score(part) > 0;
  };
  AttemptPlan attempt;
  auto& indexes = attempt.part_indexes;
  for (std::size_t index = 0; index < plan.parts.size(); ++index) {
    if (const RequestPart& part = plan.parts[index]; &part != decider) {
      indexes.insert(is_queued(part) ? indexes.begin() + attempt.queued_count++ : indexes.end(),
                     index);
    }
  }
  // All clients must lead with the same record, or each would hold what the other queues for.
  std::ranges::sort(std::span(indexes).first(attempt.queued_count), {},
                    [&](std::size_t index) { return plan.parts[index].shard; });
  // The wait doubles with each retry, so that it outlasts slow holders.
  attempt.max_lock_wait_ms = static_cast<std::uint32_t>(
      std::min<Duration>(
          milliseconds(initial_lock_wait_ms) * (1 << std::min(history.conflict_count, 16U)),
          max_lock_wait) /
      milliseconds(1));
  if (decider != nullptr) {
    indexes.push_back(static_cast<std::size_t>(decider - plan.parts.data()));
    attempt.has_decider = true;
    attempt.is_decider_queued = is_queued(*decider);
    // At such a rate, the cost of witnesses matters more than the round trip that they save.
    attempt.uses_witnesses = get_score(*decider) < max_score;
  } else {
    // T12: the leaders of the hot records await commits, which a fast vote would not expedite.
    attempt.uses_witnesses = attempt.queued_count == 0;
  }
  return attempt;
}

}  // namespace tandemkv
