#include "bench/load_generator.h"

#include <sys/prctl.h>

#include <algorithm>

namespace tandemkv::bench {
namespace {

using std::chrono::microseconds;

// Bounds how long replies stay unread while the generator catches up with its schedule.
constexpr int max_arrivals_per_poll = 256;
constexpr std::size_t max_pending_flush_count = 4096;
constexpr std::size_t max_connecting_client_count = 16;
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
      recorder_(workload_, context.key_space.get_shard_count(), result_) {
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
    states.push_back({&group, result_.session_count,
                      ZipfDistribution(session_count, group.zipf_exponent),
                      ArrivalProcess(workload_, states.size(), share, random_.draw_bits())});
    result_.session_count += session_count;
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
  GroupState* next_group = &find_next_group();
  while (std::isfinite(next_group->arrivals.get_next_time())) {
    const double arrival_time = next_group->arrivals.get_next_time();
    wait_until(submit_interval > 0 ? std::ceil(arrival_time / submit_interval) * submit_interval
                                   : arrival_time);
    const double time = get_time();
    for (int count = 0;
         count < max_arrivals_per_poll && next_group->arrivals.get_next_time() <= time; ++count) {
      start_action(*next_group, time);
      next_group = &find_next_group();
    }
  }
  // Every request is answered by its timeout, so this loop ends.
  while (free_actions_.size() < actions_.size()) {
    backend_->poll_events(drain_poll_timeout);
  }
  wait_until(workload_.duration_seconds);
  recorder_.close_outages();
  settle_sessions();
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

void LoadGenerator::start_action(GroupState& state, double time) {
  if (free_actions_.empty()) {
    free_actions_.push_back(&actions_.emplace_back());
  }
  ActionState& action = *free_actions_.back();
  free_actions_.pop_back();
  const std::uint64_t rank =
      std::exchange(state.next_rank, state.session_distribution.draw_index(random_));
  model_.prefetch_session(state.first_session_index + state.next_rank);
  backend_->prefetch_session(state.first_session_index + state.next_rank);
  action.bound.group = state.group;
  action.bound.session_index = state.first_session_index + rank;
  action.bound.own_record.record_index =
      state.group->first_session + rank * partition_.count + partition_.index;
  action.action_index = state.group->action_choice.draw_index(random_);
  action.step_index = 0;
  action.scheduled_time = state.arrivals.get_next_time();
  state.arrivals.advance_to_next();
  if (action.scheduled_time >= 0) {
    result_.generator_delays_us.add_value(
        static_cast<std::uint64_t>((time - action.scheduled_time) * 1e6));
  }
  submit_step(action, time);
}

void LoadGenerator::submit_step(ActionState& action, double time) {
  BoundStep& bound = action.bound;
  bound.step = &workload_.actions[action.action_index].steps[action.step_index];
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
  model_.handle_reply(action.bound, reply);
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
