#include "checker/checker.h"

#include <fmt/format.h>

#include <array>

#include "checker/model.h"
#include "checker/notifications.h"
#include "checker/order_graph.h"
#include "checker/source_resolver.h"
#include "checker/version_order.h"

namespace tandemkv::checker {
namespace {

constexpr int max_round_count = 10;

void add_session_orders(const Model& model, OrderGraph& graph) {
  for (Index request = 0; request < model.requests.size(); ++request) {
    if (model.requests[request].previous != no_index) {
      graph.add_order(model.requests[request].previous, request, {});
    }
  }
}

// Sources imply orders, orders shrink intervals, and smaller intervals single out more sources.
void derive_orders(Model& model) {
  SourceResolver resolver(model);
  OrderGraph graph(model);
  VersionOrder version_order(model, graph);
  const auto visit_cells = [&](const auto& visitor) {
    const bool is_consistent = model.report.violations.empty();
    for (Index cell = 0; is_consistent && cell < model.cells.size(); ++cell) {
      visitor(cell);
    }
  };
  bool has_changed = true;
  for (int round = 0; round < max_round_count && has_changed; ++round) {
    has_changed = round == 0;
    visit_cells([&](Index cell) { has_changed |= resolver.resolve_observations(cell, round > 0); });
    visit_cells([&](Index cell) { version_order.add_orders(cell); });
    if (!model.report.violations.empty()) {
      return;
    }
    add_session_orders(model, graph);
    has_changed |= graph.propagate_orders();
  }
  visit_cells([&](Index cell) { resolver.check_unconfirmed_observations(cell); });
}

void measure_coverage(Model& model) {
  Coverage& coverage = model.report.coverage;
  coverage.request_count = model.history.invocations.size();
  for (const RequestState& state : model.requests) {
    if (state.is_write && state.invocation != nullptr) {
      coverage.lost_write_count +=
          state.final_status == FinalStatus::Lost && state.is_answered() ? 1 : 0;
      coverage.undecided_write_count += state.final_status == FinalStatus::Undecided ? 1 : 0;
    }
  }
  for (const Cell& cell : model.cells) {
    for (const Observation& observation : cell.observations) {
      if (observation.source != no_index) {
        ++coverage.exact_observation_count;
      } else if (model.requests[observation.reader].final_status == FinalStatus::Effective) {
        ++coverage.ambiguous_observation_count;
      } else {
        ++coverage.unchecked_observation_count;
      }
    }
  }
}

}  // namespace

std::string_view get_violation_name(ViolationKind kind) {
  constexpr std::array<std::string_view, 12> names{
      "malformed_history", "wrong_result",       "not_linearizable", "causal_order",
      "loss_report",       "lost_value_read",    "refused_effect",   "no_majority",
      "late_expiry",       "notification_order", "notification_gap", "stale_read"};
  return names.at(static_cast<std::size_t>(kind));
}

CheckReport check_history(const History& history) {
  Model model(history);
  analyze_sessions(model);
  check_interruptions(model);
  extract_accesses(model);
  NotificationChecker notification_checker(model);
  notification_checker.resolve_writers();
  derive_orders(model);
  notification_checker.check_orders();
  check_late_expiry(model);
  measure_coverage(model);
  return std::move(model.report);
}

std::string format_report(const CheckReport& report) {
  std::string text;
  for (const Violation& violation : report.violations) {
    text += fmt::format("VIOLATION {}: {}\n", get_violation_name(violation.kind),
                        violation.counterexample);
  }
  const Coverage& coverage = report.coverage;
  for (const auto& [name, count] : std::initializer_list<std::pair<const char*, std::size_t>>{
           {"request_count", coverage.request_count},
           {"lost_write_count", coverage.lost_write_count},
           {"interrupted_request_count", coverage.interrupted_request_count},
           {"unanswered_request_count", coverage.unanswered_request_count},
           {"undecided_write_count", coverage.undecided_write_count},
           {"exact_observation_count", coverage.exact_observation_count},
           {"ambiguous_observation_count", coverage.ambiguous_observation_count},
           {"unchecked_observation_count", coverage.unchecked_observation_count},
           {"truncated_search_count", coverage.truncated_search_count},
           {"notification_count", coverage.notification_count},
           {"traced_change_count", coverage.traced_change_count},
           {"violation_count", report.violations.size()}}) {
    text += fmt::format("{}={}\n", name, count);
  }
  return text;
}

}  // namespace tandemkv::checker
