#include "checker/model.h"

#include <fmt/format.h>

#include <algorithm>

#include "checker/history_writer.h"
#include "common/keys.h"

namespace tandemkv::checker {

Index Model::find_version(Index request, Index cell) const {
  const RequestState& state = requests[request];
  const std::vector<Index>& candidates = cells[cell].versions;
  if (state.first_version == state.end_version) {
    return no_index;
  }
  for (auto version = std::lower_bound(candidates.begin(), candidates.end(), state.first_version);
       version != candidates.end() && *version < state.end_version; ++version) {
    if (!versions[*version].is_void) {
      return *version;
    }
  }
  return no_index;
}

Interval Model::get_recorded_interval(Index request) const {
  const RequestState& state = requests[request];
  Interval interval;
  if (state.invocation != nullptr) {
    interval.earliest = state.invocation->time - history.header.max_clock_error;
  }
  if (state.outcome != nullptr && state.outcome->code != ErrorCode::Indeterminate) {
    interval.latest = state.outcome->time + history.header.max_clock_error;
  }
  return interval;
}

void Model::confirm_request(Index request) {
  if (request == no_index || requests[request].final_status != FinalStatus::Undecided) {
    return;
  }
  for (Index earlier = request;
       earlier != no_index && requests[earlier].final_status == FinalStatus::Undecided;
       earlier = requests[earlier].previous) {
    requests[earlier].final_status = FinalStatus::Effective;
  }
  Index last_confirmed = request;
  for (Index later = request + 1; later < requests.size(); ++later) {
    RequestState& state = requests[later];
    if (state.final_status == FinalStatus::Refused) {
      continue;
    }
    if (state.previous != last_confirmed || state.is_write ||
        state.final_status != FinalStatus::Undecided) {
      break;
    }
    state.final_status = FinalStatus::Effective;
    last_confirmed = later;
  }
}

std::string Model::format_request_name(Index request) const {
  const auto format_event = [](const auto& event) {
    return fmt::format("{}/{}#{}", static_cast<std::uint32_t>(event.session.client),
                       event.session.session, event.request_number);
  };
  const RequestState& state = requests[request];
  if (state.invocation != nullptr) {
    return format_event(*state.invocation);
  }
  if (state.outcome != nullptr) {
    return format_event(*state.outcome);
  }
  return request == initial_request ? "the initial state" : "an expiry";
}

std::string Model::format_cell_name(Index cell) const {
  return fmt::format("key={} field={}", quote_bytes(cells[cell].key),
                     quote_bytes(cells[cell].field));
}

bool Model::has_violation_capacity() const {
  constexpr std::size_t max_violation_count = 10;
  return report.violations.size() < max_violation_count;
}

void Model::add_violation(ViolationKind kind, std::string summary,
                          std::vector<Index> involved_requests) {
  constexpr std::size_t max_line_bytes = 2000;
  if (!has_violation_capacity()) {
    return;
  }
  std::erase(involved_requests, no_index);
  const auto get_sort_key = [&](Index request) {
    return std::pair(get_recorded_interval(request).earliest, request);
  };
  std::sort(involved_requests.begin(), involved_requests.end(),
            [&](Index left, Index right) { return get_sort_key(left) < get_sort_key(right); });
  involved_requests.erase(std::unique(involved_requests.begin(), involved_requests.end()),
                          involved_requests.end());
  summary += '\n';
  const auto append_events = [&](const History& events) {
    const std::string line = format_events(events);
    summary += line.size() <= max_line_bytes ? line : line.substr(0, max_line_bytes) + "...\n";
  };
  for (const Index request : involved_requests) {
    if (const Invocation* invocation = requests[request].invocation) {
      append_events({.invocations = {*invocation}});
    }
    if (const Outcome* outcome = requests[request].outcome) {
      append_events({.outcomes = {*outcome}});
    }
  }
  report.violations.push_back({kind, std::move(summary)});
}

}  // namespace tandemkv::checker
