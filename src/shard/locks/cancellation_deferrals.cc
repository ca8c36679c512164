#include "shard/locks/cancellation_deferrals.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tandemkv {
namespace {

constexpr std::size_t min_deferral_capacity = 256;
constexpr Duration min_renewal_timeout = 5 * deferral_renewal_interval;

}  // namespace

void CancellationDeferrals::add_deferral(ConnectionId connection, const ClientRequest& request) {
  const std::size_t capacity =
      std::max(min_deferral_capacity, settings_.get_max_shard_waiting_requests());
  if (deferrals_.size() >= capacity && !deferrals_.contains(request.id)) {
    return;
  }
  const Instant deadline =
      clock_.get_time() +
      std::chrono::milliseconds(std::min(request.max_lock_wait_ms, max_cancellation_deferral_ms));
  Deferral& deferral =
      deferrals_.try_emplace(request.id, Deferral{deadline, deadline}).first->second;
  deferral.connection = connection;
  if (request.is_renewed) {
    renew_deferral(deferral);
  }
}

void CancellationDeferrals::renew_deferral(Deferral& deferral) const {
  deferral.renewal_deadline = std::min(
      deferral.deadline, clock_.get_time() + std::max(settings_.lock_timeout, min_renewal_timeout));
}

bool CancellationDeferrals::is_deferred(const RequestId& id) const {
  const auto item = deferrals_.find(id);
  return item != deferrals_.end() && clock_.get_time() < item->second.renewal_deadline;
}

void CancellationDeferrals::run_timers() {
  for (auto& [id, deferral] : deferrals_) {
    // On a slow link, the renewals wait behind a large frame.
    const std::size_t byte_count = transport_.get_partial_frame_bytes(deferral.connection);
    if (std::exchange(deferral.partial_frame_bytes, byte_count) != byte_count &&
        deferral.renewal_deadline != deferral.deadline) {
      renew_deferral(deferral);
    }
  }
  std::erase_if(deferrals_, [&](const auto& item) { return !is_deferred(item.first); });
}

}  // namespace tandemkv
