#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "checker/history.h"

namespace tandemkv::checker {

enum class ViolationKind : std::uint8_t {
  MalformedHistory,   // For example, two replies to one request.
  WrongResult,        // No request, or no single execution of each request, explains a result.
  NotLinearizable,    // Strong requests and surviving causal writes have no order. P1.
  CausalOrder,        // A read missed a write that causally precedes it. P2.
  LossReport,         // A loss is not a suffix of the submitted writes, or is misreported. P3.
  LostValueRead,      // A lost write was observed. P3 and P4.
  RefusedEffect,      // A refused request was observed.
  NoMajority,         // A strong request was answered without a majority. P5.
  LateExpiry,         // A request that began after a deadline observed the record.
  NotificationOrder,  // A notification is repeated or out of order, or subscribers disagree.
  NotificationGap,    // A subscription missed a write, and got no notice of a gap.
  StaleRead,          // A read is older than a notification that its client had received.
};

// Returns the snake_case name of kind, such as "causal_order".
std::string_view get_violation_name(ViolationKind kind);

struct Violation {
  ViolationKind kind = ViolationKind::MalformedHistory;
  std::string counterexample;  // A summary line, then one line per request and ordering step.
};

// How much of the history the verdict covers. An observation is one result or condition on a field.
struct Coverage {
  std::size_t request_count = 0;
  std::size_t lost_write_count = 0;
  std::size_t interrupted_request_count = 0;  // Submitted before an interruption's delivery.
  std::size_t unanswered_request_count = 0;   // Of clients that did not crash.
  std::size_t undecided_write_count = 0;      // Neither shown to have survived nor to be lost.
  std::size_t exact_observation_count = 0;  // Traced to one write, and ordered against the others.
  std::size_t ambiguous_observation_count = 0;  // Several writes explain it.
  std::size_t unchecked_observation_count = 0;
  std::size_t truncated_search_count = 0;  // Searches of a causal past that reached their limit.
  std::size_t notification_count = 0;
  std::size_t traced_change_count = 0;  // Notified commits that only one request explains.
};

struct CheckReport {
  std::vector<Violation> violations;  // At most 10.
  Coverage coverage;
};

// Deterministic. Every reported violation is certain; docs/history-format.md says what it can miss.
CheckReport check_history(const History& history);

// Returns the violations and the coverage as lines of text.
std::string format_report(const CheckReport& report);

}  // namespace tandemkv::checker
