#include "shard/time/anchor_requests.h"

namespace tandemkv {
namespace {

// A client sends one per 2 s, to one of its shards, and it waits for about 100 ms.
constexpr std::size_t max_anchor_request_count = 2048;

}  // namespace

void AnchorRequests::add_request(ReplyAddress address) {
  if (requests_.size() == max_anchor_request_count) {
    answer_oldest_request({});
  }
  requests_.push_back({address, cluster_clock_.stamp_arrival()});
}

void AnchorRequests::run_timers() {
  if (requests_.empty()) {
    return;
  }
  const TimeBounds time = cluster_clock_.get_bounds();
  while (!requests_.empty() &&
         (!time.is_precise ||
          cluster_clock_.is_time_confirmed(time.latest_ms, requests_.front().stamp.sequence))) {
    answer_oldest_request(cluster_clock_.make_anchor(time, requests_.front().stamp));
  }
}

void AnchorRequests::interrupt_requests() {
  for (const Request& request : requests_) {
    replies_.redirect_request(request.address, ReplyKind::NotLeader);
  }
}

void AnchorRequests::answer_oldest_request(Anchor anchor) {
  replies_.send_reply(
      requests_.front().address,
      {.kind = ReplyKind::TimeAnswer, .anchor_ms = anchor.time_ms, .anchor_age_ms = anchor.age_ms});
  requests_.pop_front();
}

}  // namespace tandemkv
