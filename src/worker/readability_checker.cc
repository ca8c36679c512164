#include "worker/readability_checker.h"

#include <algorithm>
#include <functional>

#include "store/store_keys.h"

namespace tandemkv {
namespace {

bool needs_check(const Replica& replica) {
  const RaftLeader* const leader = replica.get_raft_leader();
  if (leader == nullptr || replica.get_integrity().get_condition() != CellCondition::Unreadable) {
    return false;
  }
  const ProgressTracker& progress = leader->get_progress();
  return std::ranges::any_of(progress.get_links(), &FollowerLink::needs_snapshot) &&
         std::ranges::none_of(progress.get_links(), [&](const FollowerLink& link) {
           return progress.is_undamaged_candidate(link);
         });
}

}  // namespace

void ReadabilityChecker::run_timers() {
  const Instant now = environment_.clock.get_time();
  if (check_ || now < next_start_time_) {
    return;
  }
  next_start_time_ = now + environment_.settings.failure_timeout;
  const std::vector<Replica*>& replicas = replicas_.get_replicas();
  for (std::size_t count = 0; count < replicas.size() && !check_; ++count) {
    if (Replica* const replica = replicas[replica_cursor_++ % replicas.size()];
        needs_check(*replica)) {
      const ShardState& state = replica->get_state();
      check_ = Check{replica, state.get_generation(),
                     get_prefix_range(state.get_cache().get_generation_prefix())};
    }
  }
}

void ReadabilityChecker::run_pending_work() {
  if (check_ && !is_reading_ && environment_.work_scheduler.may_run(Activity::Scrub)) [[unlikely]] {
    is_reading_ = true;
    environment_.store.scan_range(check_->remaining_range, 256 * kibibyte, nullptr,
                                  std::bind_front(&ReadabilityChecker::handle_chunk, this));
  }
}

void ReadabilityChecker::handle_chunk(const Result<ScanResult>& result) {
  is_reading_ = false;
  if (!result.is_ok() || check_->replica->get_state().get_generation() != check_->generation) {
    next_start_time_ = environment_.clock.get_time() + environment_.settings.get_shard_timeout();
    check_.reset();
    return;
  }
  environment_.work_scheduler.charge_activity(Activity::Scrub,
                                              static_cast<std::int64_t>(result->pairs.get_size()));
  check_->remaining_range.begin = result->next_key;
  if (result->next_key.empty()) {
    check_->replica->get_integrity().record_complete_read();
    check_.reset();
  }
}

}  // namespace tandemkv
