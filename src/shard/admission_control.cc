#include "shard/admission_control.h"

#include "common/instrumentation.h"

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

}  // namespace

AdmissionControl::AdmissionControl(const Settings& settings, const Clock& clock,
                                   const Transport& transport, MemoryBudget& budget,
                                   const CacheAccount& cache,
                                   const CheckpointSignals& checkpoint_signals,
                                   const GroupCommit& group_commit)
    : settings_(settings),
      clock_(clock),
      transport_(transport),
      budget_(budget),
      cache_(cache),
      checkpoint_signals_(checkpoint_signals),
      group_commit_(group_commit),
      new_output_(budget.reserve_bytes(MemoryPool::Output, 0)) {}

Verdict AdmissionControl::check_backlog(AdmissionClass admission_class, std::size_t entry_count,
                                        std::size_t entry_bytes, std::size_t max_disk_bytes) const {
  const auto is_below = [&](std::size_t value, std::size_t capacity) {
    return 8 * value < to_integer(admission_class) * capacity;
  };
  return is_below(entry_count, settings_.max_shard_pending_entries) &&
                 is_below(entry_bytes, settings_.max_shard_pending_bytes) &&
                 is_below(
                     budget_.get_used_bytes(MemoryPool::PendingEntries),
                     std::min(budget_.get_limit(MemoryPool::PendingEntries), max_disk_bytes)) &&
                 (admission_class == AdmissionClass::Control ||
                  !checkpoint_signals_.is_cache_exhausted())
             ? Verdict()
             : RefusalReason::Backlog;
}

bool AdmissionControl::has_large_write_capacity() const {
  const std::size_t byte_count =
      std::max(budget_.get_used_bytes(MemoryPool::PendingEntries), group_commit_.get_open_bytes());
  return byte_count <= settings_.max_pending_bytes / 8;
}

// A quorum can commit without this node, so the leaders' limits do not bound its open WAL batch.
bool AdmissionControl::has_follower_capacity(std::size_t entry_bytes) const {
  return !checkpoint_signals_.is_cache_exhausted() &&
         group_commit_.get_open_bytes() <=
             settings_.max_pending_bytes / (entry_bytes > max_usual_request_bytes ? 2 : 1);
}

// The request that fills a pool may exceed its limit. That includes the other parts of its
// transaction, which would otherwise be refused in every attempt, even by an idle node.
bool AdmissionControl::admit_to_waiting_pool(const ClientRequest& request, std::size_t byte_count) {
  const MemoryPool pool = get_waiting_pool(byte_count);
  std::optional<TransactionId>& last_transaction =
      pool == MemoryPool::WaitingRequests ? last_usual_transaction_ : last_large_transaction_;
  const std::optional<TransactionId> transaction = find_transaction(request);
  if (budget_.is_full(pool)) {
    return transaction && transaction == last_transaction;
  }
  last_transaction = transaction;
  return true;
}

Verdict AdmissionControl::admit_waiter(const ClientRequest& request, std::size_t waiter_count,
                                       std::size_t request_bytes) {
  if (waiter_count < settings_.max_shard_waiting_requests &&
      admit_to_waiting_pool(request, request_bytes)) {
    return {};
  }
  COVER_BRANCH("B2_wait_queue_full");
  return RefusalReason::WaitQueue;
}

// The backlog bounds the replies that wait for their own entries. This bounds all others.
Verdict AdmissionControl::admit_reply(const ClientRequest& request, std::size_t reply_count,
                                      std::size_t result_bytes) {
  if (reply_count < settings_.max_shard_waiting_requests &&
      admit_to_waiting_pool(request, result_bytes)) {
    return {};
  }
  COVER_BRANCH("B2_reply_queue_full");
  return RefusalReason::ReplyQueue;
}

// Loads beyond the store's capacity would queue until each finished after its request's timeout.
Verdict AdmissionControl::check_load(const ClientRequest& request) const {
  if (cache_.load_start_times.empty() || clock_.get_time() - cache_.load_start_times.front() <=
                                             std::chrono::milliseconds(request.timeout_ms) / 4) {
    return {};
  }
  COVER_BRANCH("B2_load_queue_slow");
  return RefusalReason::LoadQueue;
}

Verdict AdmissionControl::check_control_state(const ClientRequest& request,
                                              const ControlState& state) const {
  if (budget_.is_full(MemoryPool::ClientTables)) [[unlikely]] {
    if (const std::optional<std::size_t> count =
            state.count_completions(request.id.client, request.watermark);
        !count || *count > max_usual_completion_count) {
      COVER_BRANCH("R7_client_tables_full");
      return RefusalReason::ClientTable;
    }
  }
  if (request.kind == RequestKind::Prepare &&
      budget_.is_full_for(MemoryPool::Transactions, request.operations.size())) {
    return RefusalReason::LockTable;
  }
  return {};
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

Verdict AdmissionControl::reserve_large_output(ConnectionId connection, std::size_t result_bytes) {
  if (!has_output_capacity(connection, result_bytes)) {
    COVER_BRANCH("B2_output_full");
    return RefusalReason::Output;
  }
  new_output_.set_byte_count(new_output_.get_byte_count() + result_bytes);
  return {};
}

}  // namespace tandemkv
