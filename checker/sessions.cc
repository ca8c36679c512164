#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "checker/model.h"
#include "common/keys.h"

namespace tandemkv::checker {
namespace {

// An invocation or an outcome, with the members by which events are sorted.
struct Event {
  SessionKey session;
  RequestNumber request_number = 0;
  int rank = 0;  // 0 for an invocation, or else 1 + OutcomeKind.
  Index index = 0;

  auto operator<=>(const Event&) const = default;
};

std::vector<Event> sort_events(const History& history) {
  std::vector<Event> events;
  events.reserve(history.invocations.size() + history.outcomes.size());
  for (Index index = 0; index < history.invocations.size(); ++index) {
    const Invocation& invocation = history.invocations[index];
    events.push_back({invocation.session, invocation.request_number, 0, index});
  }
  for (Index index = 0; index < history.outcomes.size(); ++index) {
    const Outcome& outcome = history.outcomes[index];
    events.push_back(
        {outcome.session, outcome.request_number, 1 + static_cast<int>(outcome.kind), index});
  }
  std::sort(events.begin(), events.end());
  return events;
}

std::uint32_t get_shard(const HistoryHeader& header, const RecordedOperation& operation) {
  return static_cast<std::uint32_t>(get_key_shard(operation.key, header.shard_count));
}

RequestState make_request(const HistoryHeader& header, const Invocation& invocation) {
  RequestState state{.invocation = &invocation};
  for (const RecordedOperation& operation : invocation.operations) {
    state.is_write |= Operation{.kind = operation.kind}.is_mutation();
    const RecordedOperation& first = invocation.operations.front();
    state.is_single_shard &=
        operation.key == first.key ||
        (header.has_splits ? get_key_hash(operation.key) == get_key_hash(first.key)
                           : get_shard(header, operation) == get_shard(header, first));
  }
  state.is_linearizable = state.is_write || invocation.consistency == Consistency::Strong;
  return state;
}

// Pairs the events of one session, and decides the final status of each of its requests.
class SessionAnalyzer {
 public:
  explicit SessionAnalyzer(Model& model)
      : model_(model), is_sampled_(!model.history.header.sampled_shards.empty()) {}

  void analyze_events(std::span<const Event> events) {
    const auto first_request = static_cast<Index>(model_.requests.size());
    for (const Event& event : events) {
      if (event.rank == 0) {
        add_invocation(model_.history.invocations[event.index], first_request);
      } else {
        add_outcome(model_.history.outcomes[event.index], first_request);
      }
    }
    for (Index request = first_request; request < model_.requests.size(); ++request) {
      model_.requests[request].interval = model_.get_recorded_interval(request);
      model_.requests[request].final_status = FinalStatus::Refused;
    }
    for (Index request = first_request; request < model_.requests.size(); ++request) {
      advance_to_request(request);
      decide_final_status(request);
    }
    if (!reported_losses_.empty()) {
      model_.confirm_request(last_answered_);
      report_unknown_loss(reported_losses_.begin()->first, last_answered_);
    }
  }

 private:
  // Returns the last request of the session if it has request_number, or else no_index.
  [[nodiscard]] Index find_last_request(RequestNumber request_number, Index first_request) const {
    const Invocation* last = model_.requests.back().invocation;
    return model_.requests.size() > first_request && last != nullptr &&
                   last->request_number == request_number
               ? static_cast<Index>(model_.requests.size() - 1)
               : no_index;
  }

  void add_invocation(const Invocation& invocation, Index first_request) {
    if (const Index other = find_last_request(invocation.request_number, first_request);
        other != no_index) {
      model_.add_violation(ViolationKind::MalformedHistory, "A request is invoked twice.", {other});
    }
    model_.requests.push_back(make_request(model_.history.header, invocation));
  }

  void add_outcome(const Outcome& outcome, Index first_request) {
    if (outcome.kind == OutcomeKind::LostWrites) {
      add_reported_losses(outcome);
      return;
    }
    if (outcome.kind == OutcomeKind::Export || outcome.kind == OutcomeKind::Import) {
      model_.requests.push_back({.outcome = &outcome});
      return;
    }
    const bool is_rollback =
        outcome.kind == OutcomeKind::Completion && outcome.code == ErrorCode::RolledBack;
    if (is_rollback) {
      add_reported_losses(outcome);
    }
    const Index request = find_last_request(outcome.request_number, first_request);
    if (request == no_index) {
      if (is_rollback || !is_sampled_) {
        model_.requests.push_back({.outcome = &outcome});
      }
      if (!is_sampled_) {
        model_.add_violation(ViolationKind::MalformedHistory, "A reply has no invocation.",
                             {static_cast<Index>(model_.requests.size() - 1)});
      }
      return;
    }
    RequestState& state = model_.requests[request];
    if ((state.outcome != nullptr && (state.outcome->code != ErrorCode::Indeterminate ||
                                      state.outcome->kind == outcome.kind)) ||
        outcome.time < state.invocation->time) {
      model_.add_violation(ViolationKind::MalformedHistory,
                           "A request has a second reply, or a reply before its invocation.",
                           {request});
    }
    state.outcome = &outcome;
  }

  void add_reported_losses(const Outcome& outcome) {
    for (const RequestNumber request_number : outcome.lost_writes) {
      Timestamp& callback_time =
          reported_losses_.try_emplace(request_number, Timestamp::max()).first->second;
      if (outcome.kind != OutcomeKind::LostWrites) {
        continue;
      }
      if (callback_time != Timestamp::max()) {
        model_.add_violation(
            ViolationKind::LossReport,
            fmt::format("on_lost_writes reported request={} of client={} session={} twice.",
                        request_number, outcome.session.client, outcome.session.session),
            {});
      }
      callback_time = outcome.time + model_.history.header.max_clock_error;
    }
  }

  void report_unknown_loss(RequestNumber request_number, Index request) {
    if (!is_sampled_) {
      model_.add_violation(
          ViolationKind::LossReport,
          fmt::format("request={} is reported lost, but was never invoked.", request_number),
          {request});
    }
  }

  // Moves the reported losses up to request into current_losses_.
  void advance_to_request(Index request) {
    const RequestState& state = model_.requests[request];
    const RequestNumber request_number = state.invocation != nullptr
                                             ? state.invocation->request_number
                                             : state.outcome->request_number;
    is_reported_lost_ = false;
    while (!reported_losses_.empty() && reported_losses_.begin()->first <= request_number) {
      const auto [lost_number, callback_time] = *reported_losses_.begin();
      reported_losses_.erase(reported_losses_.begin());
      if (current_losses_.empty()) {
        model_.confirm_request(last_answered_);
        first_lost_request_ = request;
        callback_time_ = callback_time;
      }
      current_losses_.push_back(lost_number);
      is_reported_lost_ = lost_number == request_number && state.invocation != nullptr;
      if (!is_reported_lost_) {
        report_unknown_loss(lost_number, request);
      }
    }
  }

  void decide_final_status(Index request) {
    RequestState& state = model_.requests[request];
    const ErrorCode code = state.outcome ? state.outcome->code : ErrorCode::Indeterminate;
    const bool is_causal_write =
        state.is_write && state.invocation->consistency == Consistency::Causal;
    const bool may_be_executed =
        state.is_answered() || (state.is_write && code == ErrorCode::Indeterminate);
    // A write that fails on a field's type has a log entry, which can be lost.
    if (is_reported_lost_ &&
        (!is_causal_write || (!may_be_executed && code != ErrorCode::InvalidArgument))) {
      model_.add_violation(ViolationKind::LossReport,
                           "A request that is no executed causal write is reported lost.",
                           {request});
    }
    if (code == ErrorCode::RolledBack && state.outcome->kind != OutcomeKind::Resolution) {
      finish_rollback(request);
    }
    if (!may_be_executed) {
      return;
    }
    const bool is_resolved = state.outcome && state.outcome->kind == OutcomeKind::Resolution;
    state.previous = last_answered_;
    if (last_resolved_ != no_index &&
        model_.requests[last_resolved_].interval.latest < state.interval.earliest) {
      state.previous_resolved = last_resolved_;
    }
    state.final_status = current_losses_.empty() ? FinalStatus::Undecided : FinalStatus::Lost;
    if (!state.is_answered()) {
      return;
    }
    if (!current_losses_.empty()) {
      check_request_after_loss(request);
    } else if (is_resolved || (state.is_linearizable && !is_causal_write) ||
               (!state.is_write &&
                (last_answered_ == no_index ||
                 model_.requests[last_answered_].final_status != FinalStatus::Undecided))) {
      model_.confirm_request(request);
    }
    (is_resolved ? last_resolved_ : last_answered_) = request;
  }

  void check_request_after_loss(Index request) {
    const RequestState& state = model_.requests[request];
    if (state.is_linearizable && !is_reported_lost_) {
      model_.add_violation(ViolationKind::LossReport,
                           fmt::format("{} succeeded and is not reported lost, although it follows "
                                       "the lost write request={}: the loss is no suffix.",
                                       model_.format_request_name(request), current_losses_[0]),
                           {first_lost_request_, request});
    } else if (state.interval.earliest > callback_time_) {
      model_.add_violation(ViolationKind::LossReport,
                           fmt::format("{} follows on_lost_writes, but was not rolled_back.",
                                       model_.format_request_name(request)),
                           {first_lost_request_, request});
    }
  }

  void finish_rollback(Index request) {
    const Outcome& outcome = *model_.requests[request].outcome;
    // The requests that were submitted before the delivery of a loss fail without listing it again.
    const bool is_follower = outcome.kind == OutcomeKind::Completion ? outcome.lost_writes.empty()
                                                                     : current_losses_.empty();
    if (std::exchange(has_rollback_, true) && is_follower) {
      return;
    }
    if (current_losses_.empty() ||
        (outcome.kind == OutcomeKind::Completion && outcome.lost_writes != current_losses_)) {
      model_.add_violation(ViolationKind::LossReport,
                           fmt::format("rolled_back lists {}, but the session's new losses are {}.",
                                       outcome.lost_writes, current_losses_),
                           {request});
    }
    current_losses_.clear();
    while (last_answered_ != no_index &&
           model_.requests[last_answered_].final_status == FinalStatus::Lost) {
      last_answered_ = model_.requests[last_answered_].previous;
    }
  }

  Model& model_;
  bool is_sampled_;
  // Lost requests that the analysis has not reached, with the time of on_lost_writes.
  absl::btree_map<RequestNumber, Timestamp> reported_losses_;
  std::vector<RequestNumber> current_losses_;  // Since the last rolled_back reply.
  Index first_lost_request_ = no_index;
  Timestamp callback_time_ = Timestamp::max();
  bool is_reported_lost_ = false;  // Of the current request.
  bool has_rollback_ = false;
  Index last_answered_ = no_index;
  Index last_resolved_ = no_index;
};

void link_handoffs(Model& model) {
  absl::flat_hash_map<std::uint64_t, Index> exports;
  for (const OutcomeKind kind : {OutcomeKind::Export, OutcomeKind::Import}) {
    for (Index request = 0; request < model.requests.size(); ++request) {
      RequestState& state = model.requests[request];
      if (!state.is_answered() || state.outcome->kind != kind) {
        continue;
      }
      if (kind == OutcomeKind::Import) {
        const auto found = exports.find(state.outcome->handoff_id);
        state.previous = found == exports.end() ? no_index : found->second;
      } else if (!exports.emplace(state.outcome->handoff_id, request).second) {
        model.add_violation(ViolationKind::MalformedHistory, "Two exports have one handoff_id.",
                            {request, exports[state.outcome->handoff_id]});
      }
    }
  }
}

void check_majority_loss(Model& model, const MajorityLoss& loss) {
  const HistoryHeader& header = model.history.header;
  for (Index request = 0; request < model.requests.size(); ++request) {
    const RequestState& state = model.requests[request];
    if (state.interval.earliest <= loss.start_time + header.max_clock_error ||
        state.interval.latest >= loss.end_time - header.max_clock_error || !state.is_answered() ||
        state.invocation->consistency != Consistency::Strong) {
      continue;
    }
    // A transaction whose condition fails on one shard needs no other shard.
    const std::vector<RecordedOperation>& operations = state.invocation->operations;
    for (std::size_t index = 0; index < operations.size(); ++index) {
      if ((state.outcome->code == ErrorCode::Ok ||
           index == state.outcome->failed_operation_index) &&
          (!loss.shard ||
           (!header.has_splits && get_shard(header, operations[index]) == *loss.shard))) {
        model.add_violation(
            ViolationKind::NoMajority,
            fmt::format("{} was answered while its shard had no majority, from time={} to {}.",
                        model.format_request_name(request), loss.start_time.count(),
                        loss.end_time.count()),
            {request});
        break;
      }
    }
  }
}

void count_unanswered_requests(Model& model) {
  absl::flat_hash_set<std::uint64_t> crashed_clients;
  for (const ClientCrash& crash : model.history.client_crashes) {
    crashed_clients.insert(crash.client);
  }
  for (const RequestState& state : model.requests) {
    if (state.invocation != nullptr && state.outcome == nullptr &&
        !crashed_clients.contains(state.invocation->session.client)) {
      ++model.report.coverage.unanswered_request_count;
    }
  }
}

}  // namespace

void analyze_sessions(Model& model) {
  model.requests.reserve(model.history.invocations.size() * 9 / 8 + 1);
  model.requests.push_back(
      {.interval = {Timestamp::min(), Timestamp::min()}, .final_status = FinalStatus::Effective});
  const std::vector<Event> events = sort_events(model.history);
  for (auto begin = events.begin(); begin != events.end();) {
    const auto end = std::find_if(
        begin, events.end(), [&](const Event& event) { return event.session != begin->session; });
    SessionAnalyzer(model).analyze_events({begin, end});
    begin = end;
  }
  link_handoffs(model);
  for (const MajorityLoss& loss : model.history.majority_losses) {
    check_majority_loss(model, loss);
  }
  count_unanswered_requests(model);
}

}  // namespace tandemkv::checker
