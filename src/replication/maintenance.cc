#include "replication/maintenance.h"

#include <map>
#include <utility>

#include "execution/cells.h"
#include "replication/leader.h"
#include "storage/store_keys.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_confirmations_per_round = 4096;
constexpr std::size_t deadline_scan_bytes = 8 * kibibyte;
// Beyond this many clients, idle ones expire sooner.
constexpr std::size_t max_client_count = 200000;

}  // namespace

LogIndex Maintenance::AgeTimer::take_old_index(Instant now, Duration period, LogIndex last_index) {
  if (index_ != 0 && now - start_time_ < period) {
    return 0;
  }
  start_time_ = now;
  return std::exchange(index_, last_index);
}

void Maintenance::run_timers() {
  const Instant now = host_.get_time();
  const Settings& settings = host_.settings;
  const LogIndex commit_index = replica_.state.get_commit_index();
  if (const LogIndex index = lock_timer_.take_old_index(now, settings.lock_timeout, commit_index)) {
    resolve_locks(index);
  }
  if (const LogIndex index =
          kept_result_timer_.take_old_index(now, 4 * settings.lock_timeout, commit_index)) {
    confirm_kept_results(index);
  }
  const ControlState& latest = executor_.get_latest();
  // R9: the results of a crashed client would block other clients' writes until it expires.
  const bool is_full = latest.get_client_count() > max_client_count ||
                       (latest.get_large_result_bytes() > 0 && host_.has_reached_result_limit());
  const Duration expiry = settings.client_expiry / (is_full ? 32 : 1);
  if (const LogIndex index = client_timer_.take_old_index(now, expiry, commit_index);
      index != 0 && latest.has_idle_client(index)) {
    COVER_BRANCH("R7_clients_expired");
    executor_.append_entry({.kind = EntryKind::ExpireClients, .detail = encode_to_string(index)});
  }
  if (!replica_.integrity.has_damage() && replica_.get_leader()->hash_conflict.empty()) {
    scan_deadlines();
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
    ++host_.counters.lock_timeouts;
    host_.send_control_request(
        {.kind = RequestKind::Cancel, .shard = transaction.decider, .id = transaction.request},
        [&host = host_, shard = replica_.get_shard(), transaction,
         resolving = resolving_transactions_](const ClientReply& reply) {
          resolving->erase(transaction);
          if (reply.kind < ReplyKind::Committed || reply.kind > ReplyKind::Expired) {
            return;
          }
          const bool is_commit = reply.kind == ReplyKind::Committed &&
                                 reply.outcome == ErrorCode::Ok && !IS_MUTATED("T4_always_abort");
          host.send_control_request(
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
  const ShardId shard = replica_.get_shard();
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
    host_.send_control_request(
        {.kind = RequestKind::ConfirmRelease,
         .shard = item.first,
         .epoch = replica_.state.get_hard_state().epoch,
         .transactions = item.second},
        [&host = host_, shard, unconfirmed_counts,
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
            host.send_control_request(std::move(discard), nullptr);
          }
        });
  }
}

// A request expires an overdue record itself, so this scan only frees space. It cycles through the
// store's expiry index, quickly while it finds overdue records.
void Maintenance::scan_deadlines() {
  if (!overdue_records_.empty()) {
    std::erase_if(overdue_records_, [&](Record* record) {
      if (!executor_.is_overdue(*record)) {
        return true;
      }
      COVER_BRANCH("record_expired_in_background");
      return executor_.expire_record(*record);
    });
    if (!overdue_records_.empty()) {
      return;
    }
    pins_.release_records();
  }
  const Instant now = host_.get_time();
  if (is_scanning_ || now < next_scan_time_ || now < host_.next_expiry_scan_time ||
      executor_.get_pending_bytes() > host_.settings.max_shard_pending_bytes / 2) {
    return;
  }
  is_scanning_ = true;
  host_.next_expiry_scan_time = now + host_.settings.tick_interval / 2;
  KeyRange range =
      get_prefix_range(replica_.state.get_cache().get_generation_prefix() + expiry_section);
  range.begin = std::max(range.begin, next_scan_key_);
  host_.store.scan_range(
      std::move(range), deadline_scan_bytes, nullptr,
      [this, lifetime = std::weak_ptr(lifetime_)](const Result<ScanResult>& result) {
        if (lifetime.expired()) {
          return;
        }
        if (result.is_ok()) {
          load_overdue_records(*result);
        } else {
          is_scanning_ = false;
        }
      });
}

void Maintenance::load_overdue_records(const ScanResult& result) {
  const std::int64_t earliest_ms = host_.cluster_clock.get_bounds().earliest_ms;
  std::vector<Record*> records;
  for (Decoder decoder(result.pairs.get_view()); !decoder.is_at_end();) {
    StorePair pair;
    decoder(pair);
    if (parse_deadline(pair.value) <= earliest_ms) {
      records.push_back(
          &replica_.state.get_cache().get_record(pair.key.substr(generation_prefix_bytes + 1)));
    }
  }
  next_scan_key_ = result.next_key;
  const Duration pause = next_scan_key_.empty() ? host_.settings.checkpoint_interval / 8
                         : records.empty()      ? host_.get_retransmit_interval()
                                                : Duration(0);
  next_scan_time_ = host_.get_time() + host_.add_jitter(pause);
  executor_.load_records(records, pins_, [this, records](bool is_loaded) {
    if (is_loaded) {
      overdue_records_ = records;
    } else {
      pins_.release_records();
    }
    is_scanning_ = false;
  });
}

}  // namespace tandemkv
