#include "worker/cache_warmer.h"

#include <absl/algorithm/container.h>

#include <memory>
#include <utility>

#include "common/instrumentation.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

// A request's own load waits behind at most one batch per peer.
constexpr std::size_t max_batch_key_count = 64;
// The smallest window of a link (B5), which these requests bypass.
constexpr std::size_t max_batch_bytes = 4 * kibibyte;
// A pass sends no more keys than its shard has requests in this time, so an idle one sends none.
constexpr std::uint64_t working_set_seconds = 30;
// A load takes about 60 us of CPU time, so warming takes at most a quarter of a serving core.
constexpr Duration load_interval{250};

}  // namespace

void CacheWarmer::start_pass(NodeId target, const WarmRequest& request, Callback callback) {
  Pass& pass = passes_[target] = {.request = request,
                                  .callback = std::move(callback),
                                  .remaining_key_count = request.request_rate * working_set_seconds,
                                  .reply_time = environment_.clock.get_time()};
  pass.request.sequence = ++last_sequence_;
  send_request(target, pass);
}

const WarmRequest* CacheWarmer::find_pass(NodeId target) const {
  const auto item = passes_.find(target);
  return item != passes_.end() ? &item->second.request : nullptr;
}

bool CacheWarmer::is_preparing_transfer(std::optional<ShardId> shard) const {
  return absl::c_any_of(passes_, [&](const auto& item) {
    return item.second.request.precedes_transfer && (!shard || shard == item.second.request.shard);
  });
}

bool CacheWarmer::is_leading(const Pass& pass) const {
  const Replica& replica = *replicas_.find_replica(pass.request.shard);
  return replica.get_leader() != nullptr && replica.get_term() == pass.request.term;
}

void CacheWarmer::send_request(NodeId target, Pass& pass) {
  WarmRequest request = pass.request;
  std::size_t byte_count = 0;
  const auto add_key = [&](const Record& record) {
    if (record.is_referenced) {
      byte_count += request.keys.emplace_back(record.get_key()).size();
    }
    return request.keys.size() < max_batch_key_count && byte_count < max_batch_bytes;
  };
  if (pass.cursor) {
    const CellCache& cache = replicas_.find_replica(request.shard)->get_state().get_cache();
    pass.next_cursor = cache.get_table().visit_records(*pass.cursor, add_key);
  }
  pass.send_time = environment_.clock.get_time();
  environment_.peers.send_message(target, request);
}

CellCache* CacheWarmer::find_warmable_cache(const WarmRequest& request) {
  Replica* const replica = replicas_.find_replica(request.shard);
  // A3: unless the replica is ready to lead, its store may lack committed effects.
  if (replica == nullptr || !replica->get_raft().is_following(request.term) ||
      is_damaged(replica->get_raft_state().get_condition()) ||
      !(request.precedes_transfer ? replica->get_cells().prepare_to_lead()
                                  : replica->get_cells().is_ready_to_lead())) {
    return nullptr;
  }
  return &replica->get_state().get_cache();
}

void CacheWarmer::handle_request(NodeId sender, const WarmRequest& request) {
  CellCache* const cache = environment_.work_scheduler.may_run(Activity::Warming)
                               ? find_warmable_cache(request)
                               : nullptr;
  if (cache == nullptr) {
    return;
  }
  const CacheAccount& account = environment_.cache_account;
  // The cache evicts the records of followers first.
  const bool has_room = request.precedes_transfer ||
                        account.total_bytes < environment_.memory_budget.get_cache_limit() / 4 * 3;
  const WarmReply reply{request.shard, request.sequence, has_room && !cache->is_fully_cached()};
  const auto remaining_count = std::make_shared<std::size_t>(1);
  const auto finish_load = [this, sender, reply, remaining_count](bool is_loaded) {
    if (is_loaded && --*remaining_count == 0) {
      environment_.peers.send_message(sender, reply);
    }
  };
  WarmRequest header = request;
  header.keys.clear();
  for (std::size_t index = 0; reply.needs_more && index < request.keys.size(); ++index) {
    if (!cache->is_loaded(cache->get_record(request.keys[index]), deadline_cell_name)) {
      ++*remaining_count;
      queued_loads_.push_back({header, std::string(request.keys[index]), finish_load});
    }
  }
  finish_load(true);
}

// The threads of loads preempt the event loop, so a whole batch at once would hold up requests for
// milliseconds (B9, journal/network/snapshot-pacing.md).
Instant CacheWarmer::start_due_loads() {
  while (!queued_loads_.empty()) {
    const Instant now = environment_.clock.get_time();
    if (now < next_load_time_ &&
        SnapshotPacer::is_serving_players(environment_.peers.get_own_load())) {
      return next_load_time_;
    }
    QueuedLoad load = std::move(queued_loads_.front());
    queued_loads_.pop_front();
    CellCache* const cache = find_warmable_cache(load.request);
    if (cache == nullptr) {
      continue;  // The leader repeats its request.
    }
    if (Record& record = cache->get_record(load.key);
        cache->is_loaded(record, deadline_cell_name)) {
      load.callback(true);
    } else {
      COVER_BRANCH("H7_follower_loads_record");
      next_load_time_ = now + load_interval;
      cache->load_cells({&record}, now, std::move(load.callback));
    }
  }
  return Instant::max();
}

void CacheWarmer::handle_reply(NodeId sender, const WarmReply& reply) {
  const auto item = passes_.find(sender);
  if (item == passes_.end() || item->second.request.sequence != reply.sequence ||
      !is_leading(item->second)) {
    return;
  }
  Pass& pass = item->second;
  if (!reply.needs_more || pass.remaining_key_count == 0 ||
      (pass.cursor && pass.next_cursor == 0)) {
    passes_.extract(item).mapped().callback(true);
    return;
  }
  pass.remaining_key_count -=
      std::min<std::uint64_t>(pass.remaining_key_count, max_batch_key_count);
  pass.cursor = pass.next_cursor;
  pass.request.sequence = ++last_sequence_;
  pass.reply_time = environment_.clock.get_time();
  send_request(sender, pass);
}

void CacheWarmer::run_timers() {
  const Instant now = environment_.clock.get_time();
  const Settings& settings = environment_.settings;
  for (auto next = passes_.begin(); next != passes_.end();) {
    const auto item = next++;
    auto& [target, pass] = *item;
    const PeerState& peer = environment_.peers.get_peer(target);
    if (!is_leading(pass)) {
      passes_.erase(item);
    } else if (!peer.is_alive || now - pass.reply_time > 2 * settings.get_shard_timeout()) {
      passes_.extract(item).mapped().callback(false);
    } else if (now - pass.send_time >=
               settings.get_retransmit_interval() + peer.timeout_extension) {
      send_request(target, pass);
    }
  }
}

}  // namespace tandemkv
