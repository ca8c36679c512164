#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "checker/checker.h"
#include "checker/history.h"
#include "checker/value.h"

// The facts that the checker's passes derive from a history. journal/testing/history-checker.md has
// the design.
namespace tandemkv::checker {

using Index = std::uint32_t;
inline constexpr Index no_index = std::numeric_limits<Index>::max();
// The pseudo-request that writes the initial version of every cell, before all time.
inline constexpr Index initial_request = 0;

enum class FinalStatus : std::uint8_t {
  Effective,  // Part of the final history. For a causal read: it follows no lost write.
  Undecided,  // May become Effective, if an Effective request proves to depend on it.
  Lost,       // A lost write, or a request between a lost write and the rolled_back reply.
  Refused,
};

// The instant at which a request takes effect lies in [earliest, latest].
struct Interval {
  Timestamp earliest = Timestamp::min();
  Timestamp latest = Timestamp::max();
};

// A request, an export or import, an expiry, or the initial state.
struct RequestState {
  const Invocation* invocation = nullptr;  // Null unless it is a recorded request.
  const Outcome* outcome = nullptr;        // The last one, or null.
  Interval interval;                       // Shrinks as orders become known.
  FinalStatus final_status = FinalStatus::Undecided;
  bool is_write = false;
  bool is_linearizable = true;  // False for a causal read.
  bool is_single_shard = true;
  Index previous = no_index;           // The last answered request of the session before this one.
  Index previous_resolved = no_index;  // An indeterminate request that was resolved before it.
  Index first_version = 0;             // Its versions are [first_version, end_version).
  Index end_version = 0;
  absl::InlinedVector<Index, 4> sources;  // The requests whose writes it observed.

  // True if the reply says that it was executed.
  [[nodiscard]] bool is_answered() const {
    return outcome != nullptr &&
           (outcome->code == ErrorCode::Ok || outcome->code == ErrorCode::ConditionFailed);
  }
};

// The content of a cell after one request.
struct Version {
  Index cell = 0;
  Index writer = 0;
  Value value;
  bool is_void = false;        // The mutation was refused or skipped, or its condition failed.
  bool is_increasing = false;  // Written only by positive increments.
  Timestamp max_deadline = Timestamp::max();  // By then it has certainly expired.
};

// A fact about the content of a cell before one request.
struct Observation {
  Index reader = 0;
  Index source = no_index;  // The version, once only one is possible.
  Predicate predicate;
  Index witness = no_index;  // If set, the request whose list result implies this observation.
  bool is_searched = false;  // The reader's causal past has been compared with the source.
  Timestamp floor = Timestamp::min();  // Versions that end before it are too old.
};

// `before` is in the causal past of `reader`, which observed `after`.
struct CausalOrder {
  Index before = 0;
  Index after = 0;
  Index reader = 0;
};

// One field of one record.
struct Cell {
  std::string_view key;
  std::string_view field;
  std::vector<Index> versions;  // Ascending, so the initial version is first.
  std::vector<Observation> observations;
  std::vector<CausalOrder> causal_orders;
};

struct Model {
  explicit Model(const History& checked_history) : history(checked_history) {}

  [[nodiscard]] const RequestState& get_writer(Index version) const {
    return requests[versions[version].writer];
  }
  // True if the version is certainly part of the final history.
  [[nodiscard]] bool is_effective(Index version) const {
    return !versions[version].is_void && get_writer(version).final_status == FinalStatus::Effective;
  }
  // Returns the version of cell that request writes if it takes effect, or no_index.
  [[nodiscard]] Index find_version(Index request, Index cell) const;
  // Returns the recorded times of request, widened by the clock error.
  [[nodiscard]] Interval get_recorded_interval(Index request) const;

  // Marks request as Effective, and with it the writes before it in its session (P3) and the reads
  // that follow no other undecided write.
  void confirm_request(Index request);

  [[nodiscard]] std::string format_request_name(Index request) const;
  [[nodiscard]] std::string format_cell_name(Index cell) const;
  // Appends the recorded events of involved_requests to summary. Ignores no_index.
  void add_violation(ViolationKind kind, std::string summary, std::vector<Index> involved_requests);
  [[nodiscard]] bool has_violation_capacity() const;

  const History& history;
  std::vector<RequestState> requests;  // Recorded ones are sorted by session and number.
  std::vector<Version> versions;
  std::vector<Cell> cells;
  CheckReport report;
};

// Fills model.requests, and checks loss reports and majority losses.
void analyze_sessions(Model& model);
// Checks the requests that were submitted before the application knew of a lost or failed write.
void check_interruptions(Model& model);
// Fills model.cells and model.versions, and checks results that follow a write of their request.
void extract_accesses(Model& model);
// Call once the sources are resolved.
void check_late_expiry(Model& model);

}  // namespace tandemkv::checker
