#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <tuple>
#include <utility>

#include "shard/admission/request_cost.h"
#include "wire/messages.h"

namespace tandemkv {

using WaiterId = std::uint64_t;

// What a request in the FairQueue waits for.
enum class WaitReason : std::uint8_t {
  Share,         // Its connection has used more than its share of a SharedResource.
  Backlog,       // B1: capacity for its entry.
  LargeBacklog,  // The same for a write above max_usual_request_bytes, which smaller ones pass.
  Turn,          // U1.
};

// B2: the requests of all shards of a worker that wait for capacity. It decides who waits, in which
// order they resume, and who is refused, so that each falls on the connections that ask for most.
class FairQueue {
  // A virtual finish time, and a sequence number that makes it unique.
  using Rank = std::pair<std::uint64_t, std::uint64_t>;

 public:
  // The longest standing delay of a request with the default timeout.
  static constexpr Duration target_delay = std::chrono::milliseconds(100);
  // A queue of this length may stand, so a bulk client with few requests in flight only waits.
  static constexpr std::size_t min_length_limit = 64;
  static constexpr std::uint64_t unlimited_rate = UINT64_MAX;

  // A connection's requests of different sizes are different flows, so that the large requests of
  // some sessions do not delay the small ones of others.
  using Flow = std::pair<ConnectionId, int>;
  static Flow get_flow(ConnectionId connection, std::size_t request_bytes);
  // Requests whose timeouts exceed the default may wait longer in proportion.
  static Duration get_target_delay(std::uint32_t timeout_ms);

  struct Item {
    WaitReason reason{};
    ShardId shard{};
    WaiterId waiter_id = 0;
    ConnectionId connection{};
    std::size_t request_bytes = 0;
    std::uint32_t timeout_ms = 0;
    std::uint64_t key_hash = 0;  // For Turn: of the record that makes the request large.
    // For Share: what is charged when it resumes, and the end of its wait for StallNanoseconds.
    RequestCost cost{};
    Instant stall_deadline;
  };

  static Item make_item(WaitReason reason, ConnectionId connection, const ClientRequest& request,
                        std::size_t request_bytes) {
    return {.reason = reason,
            .shard = request.shard,
            .connection = connection,
            .request_bytes = request_bytes,
            .timeout_ms = request.timeout_ms};
  }

  // Its destruction removes the item, if that is still queued.
  class Ticket {
   public:
    Ticket(FairQueue& queue, const Item& item) : queue_(queue), rank_(queue.push_item(item)) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() { queue_.take_item(rank_); }

   private:
    FairQueue& queue_;
    const Rank rank_;
  };

  explicit FairQueue(const Settings& settings)
      : min_length_(std::min(min_length_limit, settings.get_max_shard_waiting_requests() / 2)) {}

  // Charges item.cost and returns true, unless the item must wait for its flow's share.
  bool charge_cost(const Item& item, Instant now);

  [[nodiscard]] bool has_waiter(WaitReason reason, ShardId shard) const {
    return !items_.empty() && find_first_rank(reason, shard);
  }
  // Removes the first of the shard's items that wait for reason. Precondition: has_waiter.
  WaiterId pop_waiter(WaitReason reason, ShardId shard);

  // Call once per tick, with the number of requests so far and the present rate of WriteBytes.
  // Calls resume_waiter for the items whose wait for a share has ended.
  void run_timers(Instant now, std::uint64_t request_count, std::uint64_t write_rate,
                  absl::FunctionRef<void(const Item&)> resume_waiter);
  // Call at the end of each iteration. Removes the items that would wait beyond their target delay.
  void shed_items(Instant now, absl::FunctionRef<void(const Item&)> refuse_waiter);

 private:
  // Max-min fair shares of one rate. A flow pays after its request, so any size can pass.
  class Shares {
   public:
    [[nodiscard]] bool is_limited() const { return allowance_.has_value(); }
    [[nodiscard]] bool is_exceeded(Flow flow) const;
    void add_debt(Flow flow, std::uint64_t amount, double max_debt);
    void refill_tokens(std::uint64_t rate, Duration elapsed_time);

   private:
    absl::flat_hash_map<Flow, double> debts_;
    std::optional<double> allowance_;  // A flow's share of target_delay. Empty without a limit.
  };

  Rank push_item(const Item& item);
  std::optional<Item> take_item(Rank rank);
  [[nodiscard]] std::optional<Rank> find_first_rank(WaitReason reason, ShardId shard) const;
  Item serve_item(Rank rank);
  void measure_contention(Instant now, std::uint64_t request_count);

  const std::size_t min_length_;
  absl::btree_map<Rank, Item> items_;
  // Invariant: these four describe items_.
  absl::btree_set<std::tuple<WaitReason, ShardId, Rank>> ranks_by_reason_;
  absl::flat_hash_map<Flow, std::size_t> flow_item_counts_;
  absl::flat_hash_map<std::uint64_t, std::size_t> key_item_counts_;
  std::size_t total_weight_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::uint64_t shed_sequence_ = 0;  // Its value at the last call of shed_items.

  std::optional<std::size_t> length_limit_;  // Empty until the queue has stood for target_delay.
  std::optional<Instant> period_start_;      // Empty while the queue is short.
  std::size_t served_count_ = 0;             // In this period.
  bool has_shed_ = false;                    // Likewise.

  std::array<Shares, shared_resources.size()> shares_;
  Instant repayment_time_;
  bool is_contended_ = false;  // Enough small requests arrive for a stall to delay some.
  Instant measurement_time_;
  std::uint64_t measured_request_count_ = 0;
  std::uint64_t stall_count_ = 0;  // Since measurement_time_.
};

}  // namespace tandemkv
