#include "gateway/fence_rounds.h"

#include <algorithm>
#include <utility>

namespace tandemkv::gateway {
namespace {

// Rounds overlap, since a flush would otherwise wait for two of the leaders' fences, or during an
// outage for two timeouts. This interval bounds their requests.
constexpr Duration overlap_interval = min_fence_interval / 5;

}  // namespace

FenceRounds::FenceRounds(ClientCore& client, const Clock& clock, Duration request_timeout)
    : client_(client), clock_(clock), timeout_(request_timeout + min_fence_interval) {}

void FenceRounds::await_round(std::uint64_t first_round, Callback callback) {
  if (last_successful_round_ >= first_round) {
    callback({});
  } else {
    callbacks_.push_back(std::move(callback));
  }
}

Instant FenceRounds::get_deadline() const {
  if (callbacks_.empty()) {
    return Instant::max();
  }
  return running_count_ == 0 ? clock_.get_time() : start_time_ + overlap_interval;
}

void FenceRounds::start_due_round() {
  if (get_deadline() > clock_.get_time()) {
    return;
  }
  start_time_ = clock_.get_time();
  ++running_count_;
  client_.fence_shards(client_.get_shard_table().list_data_shards(), timeout_,
                       [this, round = ++started_count_,
                        callbacks = std::exchange(callbacks_, {})](const FenceResult& result) {
                         --running_count_;
                         if (result.status.is_ok()) {
                           last_successful_round_ = std::max(last_successful_round_, round);
                         }
                         for (const Callback& callback : callbacks) {
                           callback(result.status);
                         }
                       });
}

}  // namespace tandemkv::gateway
