#include "shard/admission/fair_queue.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "common/instrumentation.h"
#include "runtime/memory_budget.h"

namespace tandemkv {
namespace {

using Seconds = std::chrono::duration<double>;

// A p99 hides what delays less than 1% of the requests. Stalls get half of that.
constexpr std::uint64_t stall_nanoseconds_per_second = 5'000'000;
// Requests that their stall_deadline releases must not delay later ones without limit.
constexpr std::array<double, 2> max_debts = {INFINITY, 20 * stall_nanoseconds_per_second};
constexpr std::size_t max_small_request_bytes = 4 * kibibyte;
// The fixed cost of a request, as a size.
constexpr std::size_t request_overhead_bytes = 256;
constexpr std::size_t full_weight = 1024;

// The part of a position in the queue that item takes.
std::size_t get_weight(const FairQueue::Item& item) {
  return full_weight * FairQueue::target_delay / FairQueue::get_target_delay(item.timeout_ms);
}

// Every stall is large, whatever the size of its request.
FairQueue::Flow get_payer(const FairQueue::Item& item, SharedResource resource) {
  return FairQueue::get_flow(item.connection, resource == WriteBytes ? item.request_bytes : 0);
}

void decrement_count(auto& counts, const auto& key) {
  if (--counts.at(key) == 0) {
    counts.erase(key);
  }
}

}  // namespace

bool FairQueue::Shares::is_exceeded(Flow flow) const {
  const auto debt = debts_.find(flow);
  return debt != debts_.end() && debt->second > allowance_;
}

void FairQueue::Shares::add_debt(Flow flow, std::uint64_t amount, double max_debt) {
  if (is_limited() && amount > 0) {
    double& debt = debts_[flow];
    debt = std::min(debt + static_cast<double>(amount), max_debt);
  }
}

// Each flow is repaid up to one level, which is as high as the rate permits.
void FairQueue::Shares::refill_tokens(std::uint64_t rate, Duration elapsed_time) {
  if (rate == unlimited_rate) {
    debts_.clear();
    allowance_.reset();
    return;
  }
  std::vector<double> debts;
  for (const auto& [flow, debt] : debts_) {
    debts.push_back(debt);
  }
  std::ranges::sort(debts, std::greater());
  double budget = static_cast<double>(rate) * Seconds(elapsed_time).count();
  const auto get_level = [&] { return budget / std::max(1.0, static_cast<double>(debts.size())); };
  for (; debts.size() > 1 && debts.back() <= get_level(); debts.pop_back()) {
    budget -= debts.back();
  }
  const double level = get_level();
  absl::erase_if(debts_, [&](auto& debt) { return (debt.second -= level) <= 0; });
  allowance_ = level * std::max(1.0, Seconds(target_delay) / elapsed_time);
}

FairQueue::Flow FairQueue::get_flow(ConnectionId connection, std::size_t request_bytes) {
  return {connection, (request_bytes > max_small_request_bytes ? 1 : 0) +
                          (request_bytes > max_usual_request_bytes ? 1 : 0)};
}

Duration FairQueue::get_target_delay(std::uint32_t timeout_ms) {
  return std::max<Duration>(target_delay, std::chrono::milliseconds(timeout_ms) / 20);
}

bool FairQueue::charge_cost(const Item& item, Instant now) {
  for (const SharedResource resource : shared_resources) {
    if (item.cost[resource] > 0 && (resource != StallNanoseconds || now < item.stall_deadline) &&
        shares_[resource].is_exceeded(get_payer(item, resource))) {
      return false;
    }
  }
  for (const SharedResource resource : shared_resources) {
    shares_[resource].add_debt(get_payer(item, resource), item.cost[resource], max_debts[resource]);
  }
  stall_count_ += item.cost[StallNanoseconds] > 0 ? 1 : 0;
  return true;
}

// An item follows those of its flow. A turn may instead follow those of its record, so that neither
// many requests for one record, nor many of one client, delay the others for long.
FairQueue::Rank FairQueue::push_item(const Item& item) {
  std::size_t position = flow_item_counts_[get_flow(item.connection, item.request_bytes)]++;
  const std::size_t key_position = key_item_counts_[item.key_hash]++;
  if (item.reason == WaitReason::Turn) {
    position = std::min(position, key_position) +
               (std::bit_width(std::max(position, key_position)) + 3) / 4;
  }
  const std::uint64_t virtual_time = items_.empty() ? 0 : items_.begin()->first.first;
  const Rank rank{virtual_time + (position + 1) * (item.request_bytes + request_overhead_bytes),
                  ++last_sequence_};
  items_.emplace(rank, item);
  ranks_by_reason_.emplace(item.reason, item.shard, rank);
  total_weight_ += get_weight(item);
  return rank;
}

std::optional<FairQueue::Item> FairQueue::take_item(Rank rank) {
  const auto node = items_.extract(rank);
  if (node.empty()) {
    return std::nullopt;
  }
  const Item& item = node.mapped();
  ranks_by_reason_.erase({item.reason, item.shard, rank});
  decrement_count(flow_item_counts_, get_flow(item.connection, item.request_bytes));
  decrement_count(key_item_counts_, item.key_hash);
  total_weight_ -= get_weight(item);
  return item;
}

FairQueue::Item FairQueue::serve_item(Rank rank) {
  ++served_count_;
  return *take_item(rank);
}

std::optional<FairQueue::Rank> FairQueue::find_first_rank(WaitReason reason, ShardId shard) const {
  const auto first = ranks_by_reason_.lower_bound({reason, shard, {}});
  if (first == ranks_by_reason_.end() || std::get<WaitReason>(*first) != reason ||
      std::get<ShardId>(*first) != shard) {
    return std::nullopt;
  }
  return std::get<Rank>(*first);
}

WaiterId FairQueue::pop_waiter(WaitReason reason, ShardId shard) {
  return serve_item(find_first_rank(reason, shard).value()).waiter_id;
}

// A p99 needs 100 requests a second. A bulk client that sends a few small requests between its
// large ones does not contend with itself.
void FairQueue::measure_contention(Instant now, std::uint64_t request_count) {
  constexpr Duration max_request_interval = std::chrono::milliseconds(10);
  constexpr std::uint64_t requests_per_stall = 8;
  if (const Duration elapsed_time = now - measurement_time_; elapsed_time >= target_delay) {
    is_contended_ = request_count - measured_request_count_ >=
                    elapsed_time / max_request_interval + requests_per_stall * stall_count_;
    measurement_time_ = now;
    measured_request_count_ = request_count;
    stall_count_ = 0;
  }
}

void FairQueue::run_timers(Instant now, std::uint64_t request_count, std::uint64_t write_rate,
                           absl::FunctionRef<void(const Item&)> resume_waiter) {
  measure_contention(now, request_count);
  const Duration elapsed_time = std::max(now - std::exchange(repayment_time_, now), Duration(1));
  shares_[WriteBytes].refill_tokens(write_rate, elapsed_time);
  shares_[StallNanoseconds].refill_tokens(
      is_contended_ ? stall_nanoseconds_per_second : unlimited_rate, elapsed_time);
  std::vector<Rank> charged_ranks;
  for (const auto& [rank, item] : items_) {
    if (item.reason == WaitReason::Share && charge_cost(item, now)) {
      charged_ranks.push_back(rank);
    }
  }
  for (const Rank& rank : charged_ranks) {
    resume_waiter(serve_item(rank));
  }
}

// The queue absorbs any burst for target_delay. If it still stands then, its length is limited to
// what it has served in that time (Little's law), until a period passes without a refusal.
void FairQueue::shed_items(Instant now, absl::FunctionRef<void(const Item&)> refuse_waiter) {
  const bool is_short = total_weight_ <= min_length_ * full_weight;
  const bool has_period_ended = period_start_ && now - *period_start_ >= target_delay;
  if (is_short && (!length_limit_ || (has_period_ended && !has_shed_))) {
    period_start_.reset();
    length_limit_.reset();
  } else if (!period_start_ || has_period_ended) {
    if (has_period_ended) {
      length_limit_ = std::max(min_length_, served_count_);
    }
    period_start_ = now;
    served_count_ = 0;
    has_shed_ = false;
  }
  // The refusal of a whole burst would be a stall itself.
  std::uint64_t remaining_count =
      4 * min_length_limit + last_sequence_ - std::exchange(shed_sequence_, last_sequence_);
  for (; remaining_count > 0 && length_limit_ && total_weight_ > *length_limit_ * full_weight;
       --remaining_count) {
    COVER_BRANCH("B2_request_shed");
    has_shed_ = true;
    refuse_waiter(*take_item(items_.rbegin()->first));
  }
}

}  // namespace tandemkv
