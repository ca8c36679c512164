#include "shard/admission/admission_control.h"

#include <fmt/format.h>

#include "common/instrumentation.h"
#include "common/keys.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

// A client with more has a request that holds back its watermark.
constexpr std::size_t max_usual_completion_count = 1024;

// The id of the decider's part is that of the transaction.
std::optional<TransactionId> find_transaction(const ClientRequest& request) {
  if (!request.transactions.empty()) {
    return request.transactions.front();
  }
  return request.participants.empty() ? std::nullopt
                                      : std::optional(TransactionId{request.shard, request.id});
}

// W3. A deletion may come with an idempotency key, which expires.
bool adds_data(const Operation& operation) {
  return get_traits(operation.kind).has_flag(OperationTraits::AddsData) &&
         !is_idempotency_record(operation.key);
}

// Such a client's write replaces an earlier completion soon, so full client tables take it.
bool has_few_completions(const AdmissionRequest& admission_request) {
  const std::optional<std::size_t> count = admission_request.state.count_completions(
      admission_request.request.id.client, admission_request.request.watermark);
  return count && *count <= max_usual_completion_count;
}

// B1: a small request with a large entry counts as a large request.
std::size_t get_charged_bytes(const Demand& demand, const AdmissionRequest& admission_request) {
  return std::max(admission_request.request_bytes, demand.entry_bytes);
}

bool is_large_write(const Demand& demand, const AdmissionRequest& admission_request) {
  return get_charged_bytes(demand, admission_request) > max_usual_request_bytes;
}

}  // namespace

AdmissionControl::AdmissionControl(const Settings& settings, const Clock& clock,
                                   const Transport& transport, MemoryBudget& budget,
                                   const CacheAccount& cache,
                                   const CheckpointSignals& checkpoint_signals,
                                   const GroupCommit& group_commit, FairQueue& fair_queue)
    : settings_(settings),
      clock_(clock),
      transport_(transport),
      budget_(budget),
      cache_(cache),
      checkpoint_signals_(checkpoint_signals),
      group_commit_(group_commit),
      fair_queue_(fair_queue),
      new_output_(budget.reserve_bytes(MemoryPool::Output, 0)) {}

AdmissionResult AdmissionControl::reserve_capacity(const Demand& demand,
                                                   const AdmissionRequest& admission_request) {
  if (const std::optional<RefusalReason> exhausted_resource =
          find_exhausted_resource(demand, admission_request)) [[unlikely]] {
    if (awaits_other_parts(*exhausted_resource, demand, admission_request)) {
      COVER_BRANCH("B2_part_waits_for_output");
      // It has no cost, so it resumes at the next tick.
      return FairQueue::make_item(WaitReason::Share, admission_request.connection,
                                  admission_request.request, admission_request.request_bytes);
    }
    if (exhausted_resource != RefusalReason::Backlog) {
      return *exhausted_resource;
    }
    return FairQueue::make_item(
        is_large_write(demand, admission_request) ? WaitReason::LargeBacklog : WaitReason::Backlog,
        admission_request.connection, admission_request.request,
        get_charged_bytes(demand, admission_request));
  }
  if (demand.holds_request || demand.entry == AdmissionClass::Control) {
    return Admitted();
  }
  return charge_shares(demand, admission_request);
}

// The parts of a transaction would otherwise refuse each other in every attempt, and so would those
// of concurrent transactions. All nodes let the same one wait, so that it completes.
bool AdmissionControl::awaits_other_parts(RefusalReason exhausted_resource, const Demand& demand,
                                          const AdmissionRequest& admission_request) {
  const std::optional<TransactionId> transaction = find_transaction(admission_request.request);
  // A waiting part would itself need the pool of small held results.
  const MemoryPool pool = get_waiting_pool(0, demand.result_bytes);
  const bool lacks_held_result =
      exhausted_resource == RefusalReason::ReplyQueue && demand.result_bytes > 0 &&
      (pool != MemoryPool::WaitingRequests || transaction == last_transactions_[to_integer(pool)]);
  if (!transaction || (exhausted_resource != RefusalReason::Output && !lacks_held_result)) {
    return false;
  }
  // An attempt with a decider usually repeats one that has waited here beyond lock_timeout. The
  // hash differs for each attempt, so no client always loses.
  const std::pair priority(admission_request.request.transactions.size() <= 1,
                           hash_bytes(encode_to_string(*transaction)));
  const Instant now = clock_.get_time();
  if (waiting_transaction_ && now < waiting_transaction_->expiry_time &&
      priority < waiting_transaction_->priority) {
    return false;
  }
  // A part that waits repeats this at each tick, without a result if it was not evaluated.
  waiting_transaction_ = WaitingTransaction{
      *transaction, priority, now + 3 * settings_.tick_interval,
      demand.result_bytes > 0 ? demand.result_bytes : waiting_transaction_->result_bytes};
  return true;
}

bool AdmissionControl::is_waiting_transaction(const ClientRequest& request) const {
  return waiting_transaction_ && waiting_transaction_->id == find_transaction(request);
}

// A request pays its whole cost, as far as that is known. It waits for each resource only once.
AdmissionResult AdmissionControl::charge_shares(const Demand& demand,
                                                const AdmissionRequest& admission_request) {
  const ClientRequest& request = admission_request.request;
  RequestCost cost{};
  cost[WriteBytes] = (demand.entry || demand.entry_bytes > 0) &&
                             checkpoint_signals_.is_shard_limited(request.shard)
                         ? get_charged_bytes(demand, admission_request)
                         : 0;
  cost[StallNanoseconds] = estimate_stall_nanoseconds(
      admission_request.operations,
      admission_request.request_bytes + (demand.is_result_copied ? demand.result_bytes : 0));
  if (cost == RequestCost()) [[likely]] {
    return Admitted();
  }
  FairQueue::Item item =
      FairQueue::make_item(WaitReason::Share, admission_request.connection, request,
                           get_charged_bytes(demand, admission_request));
  // U7 makes no request fail. The other parts of a transaction would hold locks meanwhile.
  if (admission_request.charged_cost[StallNanoseconds] == 0 &&
      request.kind != RequestKind::Prepare && request.participants.empty()) {
    item.stall_deadline =
        admission_request.arrival_time + std::chrono::milliseconds(request.timeout_ms / 2);
  }
  for (const SharedResource resource : shared_resources) {
    item.cost[resource] =
        cost[resource] - std::min(cost[resource], admission_request.charged_cost[resource]);
    admission_request.charged_cost[resource] += item.cost[resource];
  }
  return fair_queue_.charge_cost(item, clock_.get_time()) ? AdmissionResult(Admitted()) : item;
}

std::optional<RefusalReason> AdmissionControl::find_exhausted_resource(
    const Demand& demand, const AdmissionRequest& admission_request) {
  const ClientRequest& request = admission_request.request;
  if (demand.entry && demand.entry != AdmissionClass::Control) {
    // This precedes the evaluation, which a waiting part would otherwise repeat at each tick.
    if (is_waiting_transaction(request) &&
        !has_output_capacity(admission_request.connection, waiting_transaction_->result_bytes)) {
      return RefusalReason::Output;
    }
    if (admission_request.is_out_of_space &&
        std::ranges::any_of(admission_request.operations, adds_data)) {
      COVER_BRANCH("W3_disk_full");
      return RefusalReason::DiskFull;
    }
    if (budget_.is_full(MemoryPool::ClientTables) && !has_few_completions(admission_request)) {
      COVER_BRANCH("R7_client_tables_full");
      return RefusalReason::ClientTable;
    }
    if (request.kind == RequestKind::Prepare &&
        budget_.is_full_for(MemoryPool::Transactions,
                            request.operations.size() + request.part_outcomes.size())) {
      return RefusalReason::LockTable;
    }
  }
  if (demand.entry &&
      !has_backlog_capacity(*demand.entry, is_large_write(demand, admission_request),
                            admission_request.backlog)) {
    COVER_BRANCH("B1_backlog_full");
    return RefusalReason::Backlog;
  }
  if (demand.entry_bytes > max_usual_request_bytes && !has_large_entry_capacity()) {
    return RefusalReason::Backlog;
  }
  if (demand.loads_records && !has_load_capacity(request)) {
    COVER_BRANCH("B2_load_queue_slow");
    return RefusalReason::LoadQueue;
  }
  if (demand.holds_request &&
      !admit_to_waiting_pool(
          admission_request,
          get_waiting_pool(admission_request.operations.size(), admission_request.request_bytes))) {
    COVER_BRANCH("B2_wait_queue_full");
    return RefusalReason::WaitQueue;
  }
  // The backlog bounds the replies that wait for their own entries.
  if (demand.holds_reply &&
      !admit_to_waiting_pool(admission_request, get_waiting_pool(0, demand.result_bytes))) {
    COVER_BRANCH("B2_reply_queue_full");
    return RefusalReason::ReplyQueue;
  }
  if (demand.result_bytes > max_small_result_bytes) {
    if (!has_output_capacity(admission_request.connection, demand.result_bytes)) {
      COVER_BRANCH("B2_output_full");
      return RefusalReason::Output;
    }
    new_output_.set_byte_count(new_output_.get_byte_count() + demand.result_bytes);
    // This may be its last part. Any other one that waits renews the entry.
    if (is_waiting_transaction(request)) {
      waiting_transaction_.reset();
    }
  }
  return std::nullopt;
}

// A shard may take twice as much as it leaves free, so one without a quorum cannot stop the others.
// Every follower copies a large write to its link, log, WAL and cache, and a node follows several
// leaders, so each leader may have few of those in progress.
bool AdmissionControl::has_backlog_capacity(AdmissionClass admission_class, bool is_large,
                                            const ShardBacklog& backlog) const {
  const auto is_below = [&](std::size_t value, std::size_t capacity) {
    return 8 * value < to_integer(admission_class) * capacity;
  };
  const std::size_t node_bytes = budget_.get_used_bytes(MemoryPool::PendingEntries);
  const std::size_t limit = budget_.get_limit(MemoryPool::PendingEntries);
  // An entry of a few bytes keeps its whole record in the cache, also after a checkpoint.
  const std::size_t max_pinned_bytes = std::max(budget_.get_cache_limit() / 2, limit);
  // Pending entries become dirty records, before a checkpoint or the write rate can react.
  const bool has_cache_capacity =
      !checkpoint_signals_.is_at_limit(ReplicaRole::Leader) &&
      node_bytes < budget_.get_cache_limit() + settings_.checkpoint_batch_bytes;
  return is_below(backlog.entry_count, settings_.get_max_shard_pending_entries()) &&
         is_below(node_bytes + backlog.entry_bytes / 2, limit) &&
         is_below(pinned_bytes_ + backlog.pinned_bytes / 2, max_pinned_bytes) &&
         is_below(node_bytes, backlog.max_disk_bytes) &&
         (!is_large || has_large_entry_capacity()) &&
         (admission_class == AdmissionClass::Control || has_cache_capacity);
}

bool AdmissionControl::has_large_entry_capacity() const {
  const std::size_t node_bytes = budget_.get_used_bytes(MemoryPool::PendingEntries);
  return std::max(node_bytes, group_commit_.get_open_bytes()) <=
         budget_.get_limit(MemoryPool::PendingEntries) / 8;
}

bool AdmissionControl::is_cache_overfull() const {
  const std::size_t limit = budget_.get_cache_limit();
  return cache_.total_bytes > limit + std::max(limit / 4, 2 * RecordStore::max_load_bytes);
}

// A quorum can commit without this node, so the leaders' limits do not bound its open WAL batch.
bool AdmissionControl::admit_entries(std::size_t entry_bytes) {
  if (checkpoint_signals_.is_at_limit(ReplicaRole::Follower) || disk_quota_bytes_ <= 0 ||
      group_commit_.get_open_bytes() >
          settings_.max_pending_bytes / (entry_bytes > max_usual_request_bytes ? 2 : 1)) {
    return false;
  }
  disk_quota_bytes_ -= static_cast<std::int64_t>(entry_bytes);
  return true;
}

// Its entry has only the names, but each deleted cell takes memory until the next checkpoint.
bool AdmissionControl::admit_deletion_step(ShardId shard, std::size_t work) {
  constexpr std::size_t memory_bytes_per_work_unit = 8;
  FairQueue::Item item;
  item.cost[WriteBytes] = work * memory_bytes_per_work_unit;
  return !checkpoint_signals_.is_shard_limited(shard) ||
         fair_queue_.charge_cost(item, clock_.get_time());
}

SnapshotFit AdmissionControl::admit_snapshot(const SnapshotChunk& chunk, std::uint64_t old_bytes) {
  // The shard can grow meanwhile, and the cells that change are sent twice.
  const auto required_bytes =
      static_cast<std::int64_t>(std::min(chunk.total_bytes, DiskBudget().free_bytes) * 9 / 8);
  const std::int64_t available_bytes = get_available_bytes(chunk.get_priority());
  disk_deficits_.erase(chunk.shard);
  if (required_bytes <= available_bytes) {
    return SnapshotFit::Fits;
  }
  COVER_BRANCH("W4_snapshot_refused");
  // Every replica of a full disk gets optional offers, whether or not it is behind.
  if (chunk.get_priority() != SnapshotPriority::Optional || disk_budget_.get_spare_bytes() > 0) {
    disk_deficits_[chunk.shard] = {required_bytes - available_bytes, clock_.get_time()};
    last_refused_bytes_ = required_bytes;
  }
  // Each replica must free only its share of what the node lacks.
  const double share = available_bytes >= 0
                           ? 1
                           : static_cast<double>(old_bytes) /
                                 static_cast<double>(std::max(
                                     {disk_budget_.own_bytes, old_bytes, std::uint64_t{1}}));
  return static_cast<double>(required_bytes) <
                 share * static_cast<double>(available_bytes) + static_cast<double>(old_bytes)
             ? SnapshotFit::FitsWithoutOldCells
             : SnapshotFit::DoesNotFit;
}

bool AdmissionControl::has_space_for_move() const {
  return get_available_bytes(SnapshotPriority::Optional) >=
         last_refused_bytes_ + static_cast<std::int64_t>(disk_budget_.get_unit_bytes());
}

std::string AdmissionControl::describe_disk_deficit() const {
  std::size_t shard_count = 0;
  std::uint64_t min_missing_bytes = UINT64_MAX;
  for (const auto& [shard, deficit] : disk_deficits_) {
    // Leaders repeat their offers.
    if (clock_.get_time() - deficit.time < settings_.get_shard_timeout()) {
      ++shard_count;
      min_missing_bytes = std::min<std::uint64_t>(min_missing_bytes, deficit.missing_bytes);
    }
  }
  return shard_count == 0
             ? std::string()
             : fmt::format(
                   "{} of its replicas stay behind, since their snapshots do not fit; the first "
                   "needs {} MiB more",
                   shard_count, min_missing_bytes / mebibyte + 1);
}

// The request that fills a pool may exceed its limit. That includes the other parts of its
// transaction, up to max_reply_bytes, which even an idle node would otherwise refuse every time.
bool AdmissionControl::admit_to_waiting_pool(const AdmissionRequest& admission_request,
                                             MemoryPool pool) {
  if (admission_request.held_count >= settings_.get_max_shard_waiting_requests()) {
    return false;
  }
  std::optional<TransactionId>& last_transaction = last_transactions_[to_integer(pool)];
  const std::optional<TransactionId> transaction = find_transaction(admission_request.request);
  if (budget_.is_full(pool)) {
    return transaction && transaction == last_transaction &&
           budget_.get_used_bytes(pool) < budget_.get_limit(pool) + max_reply_bytes;
  }
  last_transaction = transaction;
  return true;
}

// A new leader may have to load every record in use. That queue ends by itself, so it is no sign of
// an overload.
void AdmissionControl::record_new_leader() {
  constexpr Duration cold_cache_duration = std::chrono::seconds(3);
  cold_cache_end_time_ = clock_.get_time() + cold_cache_duration;
}

// Loads beyond the store's capacity would queue until each finished after its request's timeout.
bool AdmissionControl::has_load_capacity(const ClientRequest& request) const {
  if (cache_.load_start_times.empty()) {
    return true;
  }
  Duration max_age = std::chrono::milliseconds(request.timeout_ms) / 4;
  if (cache_.load_start_times.size() > FairQueue::min_length_limit &&
      clock_.get_time() >= cold_cache_end_time_) {
    max_age = std::min(max_age, FairQueue::get_target_delay(request.timeout_ms));
  }
  return clock_.get_time() - cache_.load_start_times.front() <= max_age;
}

// The last quarter of the pool is for results of usual size, on connections that keep up. A result
// of any size fits into a nearly empty pool.
bool AdmissionControl::has_output_capacity(ConnectionId connection,
                                           std::size_t result_bytes) const {
  const std::size_t used_bytes = budget_.get_used_bytes(MemoryPool::Output);
  const std::size_t limit = budget_.get_limit(MemoryPool::Output);
  if (used_bytes + result_bytes <= limit / 4 * 3 || used_bytes < limit / 8) {
    return true;
  }
  const std::size_t queued_bytes = transport_.get_queued_bytes(connection);
  return (used_bytes < limit && queued_bytes + result_bytes <= limit / 32) ||
         (queued_bytes == 0 && result_bytes <= settings_.large_value_bytes);
}

}  // namespace tandemkv
