#include "shard/maintenance.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <utility>

#include "common/instrumentation.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

// Of all requests of a round. Each kept result needs one for each of its participants.
constexpr std::size_t max_confirmation_id_count = 16 * max_transaction_id_count;
// Beyond this many clients, idle ones expire sooner.
constexpr std::size_t max_client_count = 200000;

// The expiry of a client that has just closed raises the floor above other new ids, which must then
// be replaced. Full tables would refuse those ids altogether. So the retention falls from its usual
// value at 12/16 of max_bytes to 0 at 15/16, and closed clients never fill the tables (R7).
Duration get_closed_client_retention(const Settings& settings, std::size_t used_bytes,
                                     std::size_t max_bytes) {
  const double usage = static_cast<double>(used_bytes) / static_cast<double>(max_bytes);
  return std::chrono::duration_cast<Duration>(settings.get_min_client_retention() *
                                              std::clamp((15 - 16 * usage) / 3, 0.0, 1.0));
}

}  // namespace

LogIndex AgeTimer::take_old_index(Instant now, Duration period, LogIndex last_index) {
  if (index_ != 0 && now - start_time_ < period) {
    return 0;
  }
  start_time_ = now;
  return std::exchange(index_, last_index);
}

void Maintenance::run_timers() {
  const Instant now = environment_.clock.get_time();
  const Settings& settings = environment_.settings;
  const LogIndex commit_index = raft_.get_commit_index();
  if (const LogIndex index = lock_timer_.take_old_index(now, settings.lock_timeout, commit_index)) {
    locks_.set_overdue_locks(std::exchange(old_lock_index_, index),
                             lock_resolver_.get_deferred_transactions());
    environment_.counters.lock_timeouts += lock_resolver_.resolve_locks(
        environment_, raft_.get_shard(), executor_.get_latest().get_locks(), index);
  }
  if (const LogIndex index =
          kept_result_timer_.take_old_index(now, 4 * settings.lock_timeout, commit_index)) {
    confirm_kept_results(index);
  }
  expire_clients();
}

// R7. Every expiry can make the outcome of a delayed retry unknowable, so none is early unless the
// memory is needed.
void Maintenance::expire_clients() {
  const ControlState& latest = executor_.get_latest();
  const std::size_t used_bytes =
      environment_.memory_budget.get_used_bytes(MemoryPool::ClientTables);
  const std::size_t limit = environment_.memory_budget.get_limit(MemoryPool::ClientTables);
  const bool has_many_clients = latest.get_client_count() > max_client_count;
  if (used_bytes >= limit / 4 || has_many_clients) {
    executor_.expire_closed_clients(
        get_closed_client_retention(environment_.settings, used_bytes, limit));
  }
  ClientRetention& retention = environment_.admission.get_client_retention();
  if (used_bytes >= limit / 2 || has_many_clients) {
    retention.suspend_promise();
  }
  Duration expiry = environment_.settings.client_expiry;
  if (used_bytes >= limit / 4 * 3 || has_many_clients) {
    expiry = std::max(expiry / (used_bytes >= limit / 8 * 7 ? 256 : 32),
                      environment_.settings.get_min_client_retention());
  }
  const bool may_expire =
      expiry == environment_.settings.client_expiry || retention.may_expire_early();
  if (const LogIndex index = client_timer_.take_old_index(environment_.clock.get_time(), expiry,
                                                          raft_.get_commit_index());
      index != 0 && may_expire && latest.has_idle_client(index)) {
    COVER_BRANCH("R7_clients_expired");
    executor_.append_entry({.kind = EntryKind::ExpireClients,
                            .detail = encode_to_string(ClientExpiryDetail{index, {}})});
  }
}

// Normally the client discards a result. This finds those of clients that failed.
void Maintenance::confirm_kept_results(LogIndex old_index) {
  const ShardId shard = raft_.get_shard();
  struct Confirmation {
    RequestId kept_id;
    std::size_t missing_count = 0;
  };
  const ControlState& latest = executor_.get_latest();
  const auto confirmations = std::make_shared<std::map<TransactionId, Confirmation>>();
  std::map<ShardId, std::vector<TransactionId>> transactions_by_participant;
  std::size_t id_count = 0;
  std::vector<RequestId> unshared_ids;
  for (const auto& [id, kept] : latest.list_kept_results()) {
    // No other shard needs it, and a client that still waits has had time to ask for it (D7).
    if (kept->participants.empty()) {
      if (kept->completion.index <= old_index) {
        unshared_ids.push_back(id);
      }
      continue;
    }
    const TransactionId transaction =
        kept->is_vote() ? kept->transaction : TransactionId{shard, id};
    // Before the decision, a shard that lacks the lock may still receive its prepare.
    if (kept->completion.index <= old_index && confirmations->size() < max_transaction_id_count &&
        id_count < max_confirmation_id_count &&
        latest.get_locks().find_item(transaction) == nullptr &&
        confirmations->try_emplace(transaction, Confirmation{id}).second) {
      std::size_t& missing_count = confirmations->at(transaction).missing_count;
      for (const ShardId participant : kept->participants) {
        // Release 0.2 has stored lists in which a participant repeats.
        if (std::vector<TransactionId>& ids = transactions_by_participant[participant];
            ids.empty() || ids.back() != transaction) {
          ids.push_back(transaction);
          ++missing_count;
        }
      }
      id_count += missing_count;
    }
  }
  if (!unshared_ids.empty()) {
    executor_.append_entry(
        {.kind = EntryKind::DiscardResults, .detail = encode_to_string(unshared_ids)});
  }
  for (const auto& item : transactions_by_participant) {
    COVER_BRANCH("T4_confirmation_requested");
    send_control_request(
        environment_,
        {.kind = RequestKind::ConfirmRelease,
         .shard = item.first,
         // An epoch that is only proposed could start a cut before all leaders have its plan (E7).
         .epoch = leader_.get_served_epoch(),
         .transactions = item.second},
        [&environment = environment_, shard, confirmations,
         transactions = item.second](const ClientReply& reply) {
          if (reply.kind != ReplyKind::Committed || reply.outcome != ErrorCode::Ok) {
            return;
          }
          ClientRequest discard{.kind = RequestKind::DiscardResults, .shard = shard};
          for (const TransactionId& transaction : transactions) {
            if (Confirmation& confirmation = confirmations->at(transaction);
                --confirmation.missing_count == 0) {
              discard.transactions.push_back({shard, confirmation.kept_id});
            }
          }
          if (!discard.transactions.empty()) {
            send_control_request(environment, std::move(discard), nullptr);
          }
        });
  }
}

}  // namespace tandemkv
