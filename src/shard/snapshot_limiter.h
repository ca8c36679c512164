#pragma once

#include <memory>

#include "common/config.h"
#include "common/pacer.h"

namespace tandemkv {

// B3, V6: the limits on all snapshot transfers of a node. A transfer is urgent if its shard cannot
// commit until it ends.
class SnapshotLimiter {
 public:
  // Held by each sender.
  using Permit = std::shared_ptr<const bool>;

  SnapshotLimiter(const Settings& settings, const Clock& clock)
      : settings_(settings), clock_(clock) {}

  [[nodiscard]] std::size_t get_sender_count() const { return permit_.use_count() - 1; }
  // Returns null while the node sends too many snapshots.
  [[nodiscard]] Permit try_acquire_permit(bool is_urgent) const {
    constexpr std::size_t max_sender_count = 2;
    constexpr std::size_t max_urgent_sender_count = 8;
    return get_sender_count() < (is_urgent ? max_urgent_sender_count : max_sender_count) ? permit_
                                                                                         : nullptr;
  }

  std::uint64_t allocate_transfer_id() { return ++last_transfer_id_; }

  // The allowance of one tick may be spent at once, since only a tick resumes a paced transfer.
  // Urgent transfers may spend more in advance, which leaves none to the others.
  [[nodiscard]] bool may_send_chunk(bool is_urgent) const {
    return pacer_.is_due(clock_.get_time(), (is_urgent ? 3 : 1) * settings_.tick_interval);
  }
  void record_sent_chunk(std::size_t byte_count) {
    pacer_.record_cost(clock_.get_time(), Duration(byte_count * std::micro::den /
                                                   settings_.snapshot_bytes_per_second));
  }

  // While urgent chunks arrive, the receiver leaves its link and its disk to them.
  void record_urgent_chunk() { urgent_end_time_ = clock_.get_time() + settings_.failure_timeout; }
  [[nodiscard]] bool is_receiving_urgently() const { return clock_.get_time() < urgent_end_time_; }

 private:
  const Settings& settings_;
  const Clock& clock_;
  const Permit permit_ = std::make_shared<bool>();
  std::uint64_t last_transfer_id_ = 0;
  Pacer pacer_;
  Instant urgent_end_time_;
};

}  // namespace tandemkv
