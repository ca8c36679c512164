#pragma once

#include <memory>
#include <vector>

#include "net/inbound_policy.h"
#include "net/input_scheduler.h"
#include "net/tcp_connection.h"

namespace tandemkv {

// B6: charges the buffers of inbound connections to the budget, and takes memory back from those
// that hold it while others need it.
class InboundMemory {
 public:
  using Connections = std::vector<std::unique_ptr<TcpConnection>>;

  // A connection is stalled if it transfers less than min_progress_bytes in stall_timeout.
  static constexpr Duration stall_timeout = std::chrono::seconds(1);
  static constexpr std::size_t min_progress_bytes = 256 * kibibyte;

  explicit InboundMemory(const InboundPolicy& policy)
      : budget_(policy.budget != nullptr ? *policy.budget : unlimited_budget_),
        spills_output_(policy.spills_output),
        input_scheduler_(budget_, policy.consumer_pool) {}

  [[nodiscard]] MemoryBudget& get_budget() const { return budget_; }
  [[nodiscard]] InputScheduler& get_input_scheduler() { return input_scheduler_; }

  void open_account(TcpConnection& connection);
  // Returns how much connection may read now, or 0 if it must wait for its turn.
  std::size_t reserve_read(TcpConnection& connection);
  // Call it after each delivery to the handler.
  static void record_input(TcpConnection& connection, std::size_t consumed_bytes);
  // Call it after each send.
  void record_output(TcpConnection& connection) const;

  // Moves the largest outputs to files if their pool is full.
  void spill_output(const Connections& connections, BufferPool& pool, Instant now);
  // Returns the stalled connections whose memory is needed. The caller closes them.
  std::vector<ConnectionId> find_stalled_connections(const Connections& connections, Instant now);
  // The time for the next call of find_stalled_connections.
  [[nodiscard]] Instant get_deadline() const {
    return input_scheduler_.has_waiters() || is_output_scarce() ? next_check_time_ : Instant::max();
  }

 private:
  // From then on, AdmissionControl refuses the largest results.
  [[nodiscard]] bool is_output_scarce() const {
    return !spills_output_ && budget_.get_used_bytes(MemoryPool::Output) >=
                                  budget_.get_limit(MemoryPool::Output) / 8 + 1;
  }

  MemoryBudget unlimited_budget_;
  MemoryBudget& budget_;
  const bool spills_output_;
  InputScheduler input_scheduler_;
  Instant next_check_time_;
  Instant next_spill_time_;  // After a failure.
};

}  // namespace tandemkv
