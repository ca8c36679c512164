#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "checker/model.h"

namespace tandemkv::checker {
namespace {

bool is_caused_by_fault(ErrorCode code) {
  return code == ErrorCode::RolledBack || code == ErrorCode::Conflict ||
         code == ErrorCode::Unavailable || code == ErrorCode::Overloaded ||
         code == ErrorCode::Indeterminate || code == ErrorCode::Unauthorized;
}

auto get_request_key(const auto& event) {
  return std::tuple(event.session.client, event.session.session, event.request_number);
}

// Of the requests of one session that the check has passed.
struct SessionFailures {
  SessionKey session;
  Timestamp last_failure_time = Timestamp::min();
  Index interruption = no_index;  // The one with the latest delivery.
  Timestamp delivery_time = Timestamp::min();
  bool is_indeterminate = false;
};

void check_follower(Model& model, const SessionFailures& failures, Index request) {
  const Index interruption = failures.interruption;
  ++model.report.coverage.interrupted_request_count;
  const RequestState& state = model.requests[request];
  const bool may_share_outcome =
      model.history.header.has_merged_requests && failures.is_indeterminate;
  if (state.is_answered() ||
      (state.outcome->code == ErrorCode::Indeterminate && !may_share_outcome)) {
    model.add_violation(
        ViolationKind::LossReport,
        fmt::format("{} was sent, although it was submitted before the application had the reply "
                    "to {}, which reports a lost or failed write.",
                    model.format_request_name(request), model.format_request_name(interruption)),
        {interruption, request});
  }
}

}  // namespace

void check_interruptions(Model& model) {
  const HistoryHeader& header = model.history.header;
  if (!header.has_delivery_order) {
    return;
  }
  // RequestState::outcome is the resolution of an indeterminate request, not its reply.
  absl::flat_hash_map<decltype(get_request_key(Outcome())), const Outcome*> failed_replies;
  for (const Outcome& outcome : model.history.outcomes) {
    if (outcome.kind == OutcomeKind::Completion && is_caused_by_fault(outcome.code)) {
      failed_replies.emplace(get_request_key(outcome), &outcome);
    }
  }
  SessionFailures failures;
  for (Index request = 0; request < model.requests.size(); ++request) {
    const RequestState& state = model.requests[request];
    if (state.outcome == nullptr) {
      continue;
    }
    if (state.outcome->session != failures.session) {
      failures = {state.outcome->session};
    }
    if (state.invocation != nullptr && state.invocation->time < failures.delivery_time) {
      check_follower(model, failures, request);
    }
    const auto found = failed_replies.find(get_request_key(*state.outcome));
    if (found == failed_replies.end()) {
      continue;
    }
    // A write that fails because of an earlier failure interrupts nothing. A sampled history may
    // lack that earlier failure.
    const Outcome& reply = *found->second;
    const bool is_first_failure = state.is_write && reply.code != ErrorCode::RolledBack &&
                                  header.sampled_shards.empty() &&
                                  state.invocation->time > failures.last_failure_time;
    if ((is_first_failure || !reply.lost_writes.empty()) && reply.time > failures.delivery_time) {
      failures.interruption = request;
      failures.delivery_time = reply.time;
      failures.is_indeterminate = reply.code == ErrorCode::Indeterminate;
    }
    // A read that fails because of an interruption can report it in place of an earlier reply.
    if (failures.interruption != no_index) {
      failures.last_failure_time = std::max(failures.last_failure_time, reply.time);
    }
  }
}

}  // namespace tandemkv::checker
