#include "shard/maintenance.h"

#include <map>
#include <utility>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_confirmations_per_round = 4096;
// Beyond this many clients, idle ones expire sooner.
constexpr std::size_t max_client_count = 200000;

// As ClientCore::send_control_request, with an epoch of at least request.epoch.
void send_control_request(const ShardEnvironment& environment, ClientRequest request,
                          std::function<void(const ClientReply&)> callback) {
  environment.client.raise_epoch(request.epoch);
  environment.client.send_control_request(std::move(request), 2 * environment.settings.lock_timeout,
                                          std::move(callback));
}

}  // namespace

LogIndex Maintenance::AgeTimer::take_old_index(Instant now, Duration period, LogIndex last_index) {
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
    resolve_locks(index);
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
    executor_.expire_closed_clients();
  }
  Duration expiry = environment_.settings.client_expiry;
  if (used_bytes >= limit / 4 * 3 || has_many_clients) {
    expiry /= used_bytes >= limit / 8 * 7 ? 256 : 32;
  }
  if (const LogIndex index = client_timer_.take_old_index(environment_.clock.get_time(), expiry,
                                                          raft_.get_commit_index());
      index != 0 && latest.has_idle_client(index)) {
    COVER_BRANCH("R7_clients_expired");
    executor_.append_entry({.kind = EntryKind::ExpireClients,
                            .detail = encode_to_string(ClientExpiryDetail{index, {}})});
  }
}

// The decision travels as a request, so it passes E2 with the epoch of the decider's answer.
void Maintenance::resolve_locks(LogIndex old_index) {
  for (const auto& item : executor_.get_latest().get_locks().get_items()) {
    const TransactionId transaction = item.first;
    if (item.second.index > old_index || !resolving_transactions_->insert(transaction).second) {
      continue;
    }
    COVER_BRANCH("T4_lock_timeout");
    ++environment_.counters.lock_timeouts;
    send_control_request(
        environment_,
        {.kind = RequestKind::Cancel,
         .shard = transaction.decider,
         .id = transaction.request,
         .transactions = {transaction}},
        [&environment = environment_, shard = raft_.get_shard(), transaction,
         resolving = resolving_transactions_](const ClientReply& reply) {
          resolving->erase(transaction);
          if (reply.kind < ReplyKind::Committed || reply.kind > ReplyKind::Expired) {
            return;
          }
          const bool is_commit =
              reply.kind == ReplyKind::Committed && reply.outcome == ErrorCode::Ok;
          send_control_request(
              environment,
              {.kind = is_commit ? RequestKind::CommitTransaction : RequestKind::AbortTransaction,
               .shard = shard,
               .epoch = reply.epoch,
               .transactions = {transaction}},
              nullptr);
        });
  }
}

// Normally the client discards a result. This finds those of clients that failed.
void Maintenance::confirm_kept_results(LogIndex old_index) {
  const ShardId shard = raft_.get_shard();
  const auto unconfirmed_counts = std::make_shared<std::map<TransactionId, std::size_t>>();
  std::map<ShardId, std::vector<TransactionId>> transactions_by_participant;
  for (const auto& [id, kept] : executor_.get_latest().get_kept_results()) {
    if (kept.completion.index <= old_index &&
        unconfirmed_counts->size() < max_confirmations_per_round) {
      (*unconfirmed_counts)[{shard, id}] = kept.participants.size();
      for (const ShardId participant : kept.participants) {
        transactions_by_participant[participant].push_back({shard, id});
      }
    }
  }
  for (const auto& item : transactions_by_participant) {
    COVER_BRANCH("T4_confirmation_requested");
    send_control_request(
        environment_,
        {.kind = RequestKind::ConfirmRelease,
         .shard = item.first,
         .epoch = raft_.get_hard_state().epoch,
         .transactions = item.second},
        [&environment = environment_, shard, unconfirmed_counts,
         transactions = item.second](const ClientReply& reply) {
          if (reply.kind != ReplyKind::Committed || reply.outcome != ErrorCode::Ok) {
            return;
          }
          ClientRequest discard{.kind = RequestKind::DiscardResults, .shard = shard};
          for (const TransactionId& transaction : transactions) {
            if (--(*unconfirmed_counts)[transaction] == 0) {
              discard.transactions.push_back(transaction);
            }
          }
          if (!discard.transactions.empty()) {
            send_control_request(environment, std::move(discard), nullptr);
          }
        });
  }
}

}  // namespace tandemkv
