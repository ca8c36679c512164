#include "client/write_tracker.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>

#include "common/instrumentation.h"

namespace tandemkv {
namespace {

// The time without a commit notice after which the client asks for one.
constexpr Duration flush_delay = std::chrono::seconds(1);
constexpr LogIndex max_log_index = std::numeric_limits<LogIndex>::max();

// Returns the first write after position.
auto find_successor(CompactDeque<UnconfirmedWrite>& writes, Position position) {
  return std::partition_point(writes.begin(), writes.end(), [&](const UnconfirmedWrite& write) {
    return write.position <= position;
  });
}

}  // namespace

WriteTracker::WriteTracker(ClientContext& context, const ShardRouter& router, ShardCaller& caller,
                           WriteListener& listener)
    : context_(context), router_(router), caller_(caller), listener_(listener) {
  follow_splits();
}

void WriteTracker::follow_splits() {
  while (shards_.size() < context_.shards.get_id_count()) {
    const ShardId shard{static_cast<std::uint32_t>(shards_.size())};
    shards_.emplace_back().flush_timer.callback = [this, shard] { flush_oldest_term(shard); };
  }
}

void WriteTracker::add_write(ShardId shard, const UnconfirmedWrite& write) {
  auto& writes = shards_[to_integer(shard)].writes;
  if (writes.empty() || writes.back().position <= write.position) {
    writes.push_back(write);
  } else {
    writes.insert(find_successor(writes, write.position), write);
  }
  if (writes.size() == 1) {
    schedule_flush(shard);
  }
}

void WriteTracker::remove_writes(ShardId shard, Position first, Position last, const auto& visit) {
  ShardWrites& state = shards_[to_integer(shard)];
  if (state.writes.empty() || last < state.writes.front().position) {
    return;
  }
  const auto begin = first <= state.writes.front().position
                         ? state.writes.begin()
                         : find_successor(state.writes, {first.term, first.index - 1});
  auto end = begin;
  for (; end != state.writes.end() && end->position <= last; ++end) {
    visit(*end);
  }
  state.writes.erase(begin, end);
  if (state.writes.empty()) {
    state.flush_timer.unlink();
  }
}

void WriteTracker::confirm_writes(ShardId shard, Position commit) {
  remove_writes(shard, {commit.term, 1}, commit, [&](const UnconfirmedWrite& write) {
    listener_.handle_confirmed_write(shard, write);
  });
}

void WriteTracker::resolve_term(ShardId shard, Position last_position) {
  std::map<SessionId, std::vector<RequestNumber>> lost_writes;
  const Term term = last_position.term;
  remove_writes(shard, {term, 1}, {term, max_log_index}, [&](const UnconfirmedWrite& write) {
    if (write.is_causal && write.position > last_position) {
      COVER_BRANCH("client_reports_lost_write");
      lost_writes[write.session].push_back(write.number);
    } else {
      listener_.handle_confirmed_write(shard, write);
    }
  });
  std::size_t lost_count = 0;
  for (const auto& [session, numbers] : lost_writes) {
    lost_count += numbers.size();
    listener_.handle_lost_writes(session, numbers);
  }
  // A session that makes no further request has no other way to learn of it.
  if (lost_count > 0 && (!context_.options.on_lost_writes || context_.is_closed)) {
    get_warning_handler(context_.options)(
        fmt::format("a failover of shard {} has lost {} causal writes of {} sessions", shard,
                    lost_count, lost_writes.size()));
  }
}

void WriteTracker::flush_dependency(ShardId shard, Position dependency, Instant deadline,
                                    std::function<void(const Status&)> callback) {
  caller_.start_call(
      {.kind = RequestKind::Flush, .shard = shard, .dependency = dependency}, deadline,
      [this, shard, dependency, callback = std::move(callback)](const CallResult& result) {
        if (!result.status.is_ok() && result.status.code != ErrorCode::RolledBack) {
          callback(result.status);
          return;
        }
        // The route's term is that of the attempt, since a new term ends all attempts.
        if (dependency.term < router_.get_route(shard).term) {
          resolve_term(shard, {dependency.term, result.reply.index});
        } else {
          confirm_writes(shard, dependency);
        }
        callback({});
      });
}

void WriteTracker::handle_leader_loss(ShardId shard) {
  if (ShardWrites& state = shards_[to_integer(shard)]; !state.writes.empty()) {
    context_.timers.schedule_now(state.flush_timer);
  }
}

void WriteTracker::flush_all_shards() {
  for (std::uint32_t index = 0; index < shards_.size(); ++index) {
    handle_leader_loss(ShardId{index});
  }
}

std::size_t WriteTracker::count_causal_writes() const {
  std::size_t count = 0;
  for (const ShardWrites& state : shards_) {
    count += std::count_if(state.writes.begin(), state.writes.end(),
                           [](const UnconfirmedWrite& write) { return write.is_causal; });
  }
  return count;
}

void WriteTracker::flush_oldest_term(ShardId shard) {
  ShardWrites& state = shards_[to_integer(shard)];
  if (state.is_flushing) {
    return;
  }
  state.is_flushing = true;
  const Position term_end{state.writes.front().position.term, max_log_index};
  const Position dependency = std::prev(find_successor(state.writes, term_end))->position;
  flush_dependency(shard, dependency, Instant::max(), [this, shard](const Status& /*status*/) {
    shards_[to_integer(shard)].is_flushing = false;
    schedule_flush(shard);
  });
}

void WriteTracker::schedule_flush(ShardId shard) {
  ShardWrites& state = shards_[to_integer(shard)];
  if (!state.writes.empty()) {
    const bool is_past_term = state.writes.front().position.term < router_.get_route(shard).term;
    context_.timers.schedule_at(state.flush_timer,
                                context_.get_time() + (is_past_term ? Duration{1} : flush_delay));
  }
}

}  // namespace tandemkv
