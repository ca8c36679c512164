#include "client/transaction_planner.h"

#include <algorithm>

namespace tandemkv {
namespace {

using std::chrono::milliseconds;

// Exceeds the longest backoff, so that a retry finds the conflict of the previous attempt.
constexpr Duration contention_duration = milliseconds(1500);
constexpr std::size_t max_contended_record_count = 16384;
constexpr std::uint32_t max_score = 64;
// A part with this many times the score of another is the decider despite the order of their
// shards.
constexpr std::uint32_t dominant_score_ratio = 4;
// A wait that can deadlock delays the holder of the lock, and so all of its waiters. Therefore only
// one retry in this many waits. The wait doubles each time, so that it outlasts slow holders.
constexpr std::uint32_t retries_per_wait = 4;
constexpr Duration initial_decider_wait = milliseconds(10);
constexpr Duration max_decider_wait = milliseconds(max_leader_wait_ms / 2);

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

// T6: a parallel write commits with its votes, so it could not be refused for their memory.
bool TransactionPlanner::is_parallel(const RequestPlan& plan, const AttemptHistory& history) const {
  return plan.parts.size() > 1 && !plan.named_decider &&
         !(plan.reserves_results && plan.has_mutation) && history.conflict_count == 0 &&
         can_list_parts(plan, history) &&
         std::ranges::none_of(plan.parts,
                              [&](const RequestPart& part) { return get_score(part) > 0; });
}

const RequestPart& TransactionPlanner::choose_decider(const RequestPlan& plan,
                                                      const AttemptHistory& history) const {
  if (plan.has_idempotency_key && !can_list_parts(plan, history)) {
    return plan.parts.front();  // I2.
  }
  if (plan.named_decider && !history.may_have_deadlocked) {
    return *std::ranges::find(plan.parts, *plan.named_decider, &RequestPart::shard);
  }
  // T7: a short wait has failed too. That of the highest shard cannot deadlock.
  if (history.conflict_count > retries_per_wait) {
    return *std::ranges::max_element(plan.parts, {}, [](const RequestPart& item) {
      return std::pair(!item.record_hashes.empty(), item.shard);
    });
  }
  std::uint32_t min_score = 1;
  if (!history.may_have_deadlocked) {
    for (const RequestPart& part : plan.parts) {
      min_score = std::max(min_score, get_score(part) / dominant_score_ratio + 1);
    }
  }
  const RequestPart* decider = nullptr;
  for (const RequestPart& part : plan.parts) {
    if (get_score(part) >= min_score && (decider == nullptr || part.shard > decider->shard)) {
      decider = &part;
    }
  }
  return decider != nullptr ? *decider : plan.parts.front();
}

// T7, I2, T8: no other part can become the decider.
bool TransactionPlanner::needs_leases(const RequestPlan& plan,
                                      const AttemptHistory& history) const {
  const bool is_starved = history.is_confirmation
                              ? history.conflict_count > 0
                              : retries_per_wait < history.conflict_count &&
                                    plan.has_idempotency_key && !can_list_parts(plan, history);
  return is_starved && std::ranges::all_of(plan.parts, [&](const RequestPart& part) {
           return router_.get_route(part.shard).has_ready_leader();
         });
}

AttemptPlan TransactionPlanner::plan_attempt(const RequestPlan& plan,
                                             const AttemptHistory& history) {
  const RequestPart* const decider =
      is_parallel(plan, history) ? nullptr : &choose_decider(plan, history);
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
  std::ranges::sort(std::span(indexes).first(attempt.queued_count), {},
                    [&](std::size_t index) { return plan.parts[index].shard; });
  if (decider == nullptr) {
    return attempt;
  }
  indexes.push_back(static_cast<std::size_t>(decider - plan.parts.data()));
  attempt.has_decider = true;
  attempt.is_decider_queued = is_queued(*decider);
  // At such a rate, the cost of witnesses matters more than the round trip that they save.
  attempt.uses_witnesses = get_score(*decider) < max_score;
  if (attempt.is_decider_queued && std::ranges::any_of(plan.parts, [&](const RequestPart& part) {
        return part.shard > decider->shard && !part.record_hashes.empty();
      })) {
    attempt.uses_leases = needs_leases(plan, history);
    // G4: only the leader knows the leases.
    attempt.uses_witnesses = attempt.uses_witnesses && !attempt.uses_leases;
    const std::uint32_t wait_number = history.conflict_count / retries_per_wait;
    attempt.is_decider_queued = wait_number > 0 && history.conflict_count % retries_per_wait == 0;
    if (attempt.is_decider_queued) {
      attempt.max_decider_wait_ms = static_cast<std::uint32_t>(
          context_.draw_backoff(initial_decider_wait, wait_number - 1, max_decider_wait) /
          milliseconds(1));
    }
  }
  return attempt;
}

}  // namespace tandemkv
