#include "bench/load_generator.h"

#include <fmt/format.h>
#include <sys/prctl.h>

#include <algorithm>

#include "common/keys.h"

namespace tandemkv::bench {
namespace {

using std::chrono::microseconds;

// Bounds how long replies stay unread while the generator catches up with its schedule.
constexpr int max_arrivals_per_poll = 256;
constexpr std::size_t max_pending_flush_count = 4096;
constexpr std::size_t max_connecting_client_count = 16;
constexpr std::size_t max_pending_login_count = 8;
constexpr microseconds drain_poll_timeout(1000);

}  // namespace

LoadGenerator::LoadGenerator(const RunContext& context, Partition partition)
    : context_(context),
      workload_(context.workload),
      partition_(partition),
      random_(combine_hashes(context.seed, partition.index)),
      groups_(make_group_states()),
      builder_(workload_, context.key_space, random_),
      model_(workload_, context.key_space, result_.session_count, random_, result_.ledger,
             result_.violations),
      recorder_(workload_, context.key_space.get_shard_count(), result_, context.failure_log) {
  result_.client_count = std::max<std::uint64_t>(partition.count_owned(workload_.client_count), 1);
  ClientOptions options{.default_timeout = workload_.timeout,
                        .use_witnesses = context.use_witnesses,
                        .batch_interval = context.batch_interval};
  options.on_lost_writes = [this](SessionId session, const std::vector<RequestNumber>& numbers) {
    result_.lost_causal_write_count += numbers.size();
    model_.handle_lost_writes(session, numbers);
  };
  options.on_resolved = [this](SessionId session, const Reply& reply) {
    model_.handle_resolution(session, reply);
  };
  backend_ = context.open_backend({result_.client_count, result_.session_count, options});
  if (!workload_.has_cold_clients) {
    connect_clients();
  }
  if (workload_.account_set_index) {
    log_in_sessions();
  }
  if (workload_.subscribed_set_index) {
    subscribers_.subscribe_sessions(*backend_, random_);
  }
}

std::uint64_t LoadGenerator::get_global_index(const GroupState& state, std::uint64_t rank) const {
  return state.group->first_session + rank * partition_.count + partition_.index;
}

void LoadGenerator::log_in_sessions() {
  online_accounts_.resize(result_.session_count);
  std::vector<AccountRead> reads;
  for (const GroupState& state : groups_) {
    if (!state.group->uses_accounts || !workload_.owns_sessions(*state.group)) {
      continue;
    }
    if (state.group->session_count < 2 * partition_.count) {
      throw std::runtime_error(fmt::format(
          "group {} has session_count={}, but uses_accounts needs 2 for each of {} threads",
          state.group->name, state.group->session_count, partition_.count));
    }
    for (std::size_t rank = 0; rank < state.session_count; ++rank) {
      reads.push_back({context_.key_space.get_account(get_global_index(state, rank)),
                       state.first_session_index + rank});
    }
  }
  read_accounts(std::move(reads));
  for (std::uint64_t index = partition_.index; index < workload_.max_login_count;
       index += partition_.count) {
    unused_accounts_.push_back({context_.key_space.get_account(workload_.session_count + index)});
  }
}

void LoadGenerator::read_accounts(std::vector<AccountRead> reads) {
  auto progress_time = std::chrono::steady_clock::now();
  Status last_error;
  std::string key;
  while (!reads.empty() || pending_request_count_ > 0) {
    if (std::chrono::steady_clock::now() > progress_time + context_.recovery_timeout) {
      wait_for_requests(0);
      throw std::runtime_error(fmt::format("a login failed with {}: {}",
                                           get_error_name(last_error.code), last_error.message));
    }
    while (!reads.empty() && pending_request_count_ < max_pending_login_count) {
      AccountRead read = reads.back();
      reads.pop_back();
      context_.key_space.make_key(read.account.set_index, read.account.record_index, key);
      read.account.key_hash = hash_bytes(key);
      Request request(Consistency::Strong);
      request.get_prefix(key, "");
      ++pending_request_count_;
      backend_->submit_request(read.session_index.value_or(reads.size() % result_.session_count),
                               std::move(request), [&, read](const Reply& reply) {
                                 --pending_request_count_;
                                 if (reply.is_ok()) {
                                   complete_login(read, reply);
                                   progress_time = std::chrono::steady_clock::now();
                                 } else {
                                   last_error = reply.status;
                                   reads.push_back(read);
                                 }
                               });
    }
    backend_->poll_events(drain_poll_timeout);
  }
}

void LoadGenerator::complete_login(const AccountRead& read, const Reply& reply) {
  const std::uint32_t player_index =
      model_.add_account(read.session_index.value_or(0), read.account, reply.results.at(0).fields);
  if (read.session_index) {
    online_accounts_[*read.session_index] = {static_cast<std::uint32_t>(read.account.record_index),
                                             player_index};
  }
}

// A strong read makes a client look up the shard's leader and connect to all of its replicas.
void LoadGenerator::connect_clients() {
  for (std::size_t index = 0; index < std::min(result_.client_count, result_.session_count);
       ++index) {
    ++pending_request_count_;
    probe_shards(index, 0);
    wait_for_requests(max_connecting_client_count);
  }
  wait_for_requests(0);
}

// Stops at the first failure, and leaves it to the run to report an unavailable shard.
void LoadGenerator::probe_shards(std::size_t session_index, std::uint32_t shard) {
  Request request;
  request.get_field(context_.key_space.get_probe_key(shard), "bench_probe");
  backend_->submit_request(session_index, std::move(request), [=, this](const Reply& reply) {
    if (reply.is_ok() && shard + 1 < context_.key_space.get_shard_count()) {
      probe_shards(session_index, shard + 1);
    } else {
      --pending_request_count_;
    }
  });
}

void LoadGenerator::wait_for_requests(std::size_t max_pending_count) {
  while (pending_request_count_ > max_pending_count) {
    backend_->poll_events(drain_poll_timeout);
  }
}

std::vector<LoadGenerator::GroupState> LoadGenerator::make_group_states() {
  std::vector<GroupState> states;
  for (const Group& group : workload_.groups) {
    const std::uint64_t session_count = partition_.count_owned(group.session_count);
    const double share =
        static_cast<double>(session_count) / static_cast<double>(group.session_count);
    const std::uint64_t active_count =
        group.active_seconds > 0 ? std::llround(std::ceil(group.active_session_count * share))
                                 : session_count;
    states.push_back({&group, result_.session_count, session_count, session_count,
                      ZipfDistribution(std::min(active_count, session_count), group.zipf_exponent),
                      ArrivalProcess(workload_, states.size(), share, random_.draw_bits())});
    result_.session_count += workload_.owns_sessions(group) ? session_count : 0;
  }
  for (GroupState& state : states) {
    state.first_session_index = states[state.group->owner_index].first_session_index;
    state.owner_session_count = states[state.group->owner_index].session_count;
  }
  return states;
}

double LoadGenerator::get_time() const {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - window_start_).count();
}

LoadGenerator::GroupState& LoadGenerator::find_next_group() {
  return *std::min_element(groups_.begin(), groups_.end(),
                           [](const GroupState& left, const GroupState& right) {
                             return left.arrivals.get_next_time() < right.arrivals.get_next_time();
                           });
}

RunResult LoadGenerator::run_workload(std::chrono::steady_clock::time_point window_start) {
  window_start_ = window_start;
  prctl(PR_SET_TIMERSLACK, 1);  // The default lets every sleep end 50 microseconds late.
  const double submit_interval = std::chrono::duration<double>(workload_.submit_interval).count();
  const double tick_seconds = workload_.ticks_per_second > 0 ? 1 / workload_.ticks_per_second : 0;
  GroupState* next_group = &find_next_group();
  while (std::isfinite(next_group->arrivals.get_next_time()) || !tick_actions_.empty()) {
    // With ticks, the actions are drawn one tick early, so that only a tick ends the wait.
    double arrival_time = next_group->arrivals.get_next_time();
    if (!tick_actions_.empty()) {
      arrival_time = std::min(arrival_time, tick_actions_.top().first);
    }
    wait_until(submit_interval > 0 ? std::ceil(arrival_time / submit_interval) * submit_interval
                                   : arrival_time);
    const double time = get_time();
    for (int count = 0; count < max_arrivals_per_poll &&
                        next_group->arrivals.get_next_time() <= time + tick_seconds;
         ++count) {
      ActionState& action = draw_action(*next_group);
      if (tick_seconds > 0) {
        action.scheduled_time = get_next_tick(action);
        tick_actions_.emplace(action.scheduled_time, &action);
      } else {
        start_action(action, time);
      }
      next_group = &find_next_group();
    }
    for (; !tick_actions_.empty() && tick_actions_.top().first <= time; tick_actions_.pop()) {
      start_action(*tick_actions_.top().second, time);
    }
  }
  // Every request is answered by its timeout, so this loop ends.
  while (free_actions_.size() < actions_.size()) {
    backend_->poll_events(drain_poll_timeout);
  }
  wait_until(workload_.duration_seconds);
  recorder_.close_outages();
  settle_sessions();
  if (workload_.subscribed_set_index) {  // Other threads may still write.
    wait_until(get_time() + std::chrono::duration<double>(workload_.timeout).count());
  }
  read_accounts(std::move(unused_accounts_));  // The audit reads every reserved account.
  result_.unknown_outcome_count = model_.abandon_unsettled_writes();
  return result_;
}

// Polls at least once.
void LoadGenerator::wait_until(double time) {
  double remaining_seconds = time - get_time();
  do {
    const microseconds remaining(static_cast<std::int64_t>(remaining_seconds * 1e6) + 1);
    backend_->poll_events(std::max(remaining - context_.spin_duration, microseconds(0)));
    remaining_seconds = time - get_time();
  } while (remaining_seconds > 0);
}

std::uint64_t LoadGenerator::draw_rank(const GroupState& state) {
  const Group& group = *state.group;
  const std::uint64_t rank = state.session_distribution.draw_index(random_);
  if (group.active_seconds == 0) {
    return rank;
  }
  const double run_seconds = state.arrivals.get_next_time() + workload_.warmup_seconds;
  const double window_start = run_seconds / group.active_seconds * group.active_session_count;
  return (static_cast<std::uint64_t>(window_start) / partition_.count + rank) % state.session_count;
}

// Each client's ticks have a random phase.
double LoadGenerator::get_next_tick(const ActionState& action) const {
  const std::uint64_t client_index = action.bound.session_index % result_.client_count;
  const double phase = Random(combine_hashes(partition_.index, client_index)).draw_fraction();
  return (std::ceil(action.scheduled_time * workload_.ticks_per_second - phase) + phase) /
         workload_.ticks_per_second;
}

ActionState& LoadGenerator::draw_action(GroupState& state) {
  if (free_actions_.empty()) {
    free_actions_.push_back(&actions_.emplace_back());
  }
  ActionState& action = *free_actions_.back();
  free_actions_.pop_back();
  const std::uint64_t rank = std::exchange(state.next_rank, draw_rank(state));
  model_.prefetch_session(state.first_session_index + state.next_rank);
  backend_->prefetch_session(state.first_session_index + state.next_rank);
  action.bound.group = state.group;
  action.bound.session_index = state.first_session_index + rank;
  if (state.group->uses_accounts) {
    action.bound.online_accounts =
        std::span(online_accounts_).subspan(state.first_session_index, state.owner_session_count);
    const OnlineAccount& account = action.bound.online_accounts[rank];
    action.bound.own_record = {workload_.account_set_index.value(), account.record_index};
    action.bound.player_index = account.player_index;
  } else {
    action.bound.own_record = {player_set_index, get_global_index(state, rank)};
    action.bound.player_index = action.bound.session_index;
  }
  action.action_index = state.group->action_choice.draw_index(random_);
  action.step_index = 0;
  action.scheduled_time = state.arrivals.get_next_time();
  state.arrivals.advance_to_next();
  return action;
}

void LoadGenerator::start_action(ActionState& action, double time) {
  if (action.scheduled_time >= 0) {
    result_.generator_delays_us.add_value(
        static_cast<std::uint64_t>((time - action.scheduled_time) * 1e6));
  }
  submit_step(action, time);
}

void LoadGenerator::submit_step(ActionState& action, double time) {
  BoundStep& bound = action.bound;
  bound.step = &workload_.actions[action.action_index].steps[action.step_index];
  if (bound.step->is_login) {
    if (unused_accounts_.empty()) {
      return free_actions_.push_back(&action);
    }
    bound.own_record = unused_accounts_.back().account;
    unused_accounts_.pop_back();
  }
  const auto callback = [this, &action](const Reply& reply) { handle_reply(action, reply); };
  action.is_sent = std::chrono::duration<double>(time - action.scheduled_time) <= workload_.timeout;
  if (!action.is_sent) {
    static const Reply miss{{ErrorCode::Overloaded, "the generator was behind by over timeout_ms"}};
    bound.is_single_shard = false;
    return callback(miss);
  }
  Request request = builder_.build_request(bound, action.scheduled_time + workload_.warmup_seconds,
                                           model_.get_last_version(bound.session_index));
  if (bound.step->is_write) {
    model_.prefetch_effects(bound.session_index);
  }
  if (bound.step->operations.empty()) {
    backend_->submit_flush(bound.session_index, callback);
  } else {
    backend_->submit_request(bound.session_index, std::move(request), callback);
  }
}

void LoadGenerator::handle_reply(ActionState& action, const Reply& reply) {
  const double time = get_time();
  recorder_.record_reply(action, reply, time);
  BoundStep& bound = action.bound;
  model_.handle_reply(bound, reply);
  if (workload_.subscribed_set_index && reply.is_ok()) {
    subscribers_.record_acknowledged_step(bound);
  }
  if (bound.step->is_login && reply.is_ok()) {
    complete_login({bound.operations[0].record, bound.session_index}, reply);
    bound.player_index = online_accounts_[bound.session_index].player_index;
  } else if (bound.step->is_login) {
    unused_accounts_.push_back({bound.own_record});
  }
  if (reply.is_ok() && ++action.step_index < workload_.actions[action.action_index].steps.size()) {
    action.scheduled_time = time;
    submit_step(action, time);
  } else {
    free_actions_.push_back(&action);
  }
}

void LoadGenerator::settle_sessions() {
  const auto deadline = std::chrono::steady_clock::now() + context_.recovery_timeout;
  const auto has_time_left = [&] { return std::chrono::steady_clock::now() < deadline; };
  for (bool is_settled = false; !is_settled && has_time_left();) {
    is_settled = true;
    for (std::size_t index = 0; index < result_.session_count && has_time_left(); ++index) {
      if (!model_.is_settled(index)) {
        is_settled = false;
        ++pending_request_count_;
        backend_->submit_flush(index, [this, index](const Reply& reply) {
          --pending_request_count_;
          if (reply.is_ok()) {
            model_.confirm_writes(index);
          }
        });
        wait_for_requests(max_pending_flush_count);
      }
    }
    wait_for_requests(0);
    backend_->poll_events(drain_poll_timeout);
  }
}

}  // namespace tandemkv::bench
