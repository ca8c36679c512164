#pragma once

#include <cstdint>

#include "checker/history.h"

namespace tandemkv::checker {

// A violation of the promises that the reference store commits whenever it can.
enum class Defect : std::uint8_t {
  None,
  StaleStrongRead,
  IgnoredDependency,
  SkippedBarrier,
  UnreportedLoss,
  DoubleExecution,
  AppliedRefusal,
  PartialTransaction,
};

// Runs random requests on a sequential model of the promises, with stale causal reads, failovers,
// expiry, indeterminate outcomes and abandoned sessions. With Defect::None the history is valid.
// Unless header.initial_state is Empty, the history omits a first phase.
History generate_history(std::uint64_t seed, const HistoryHeader& header, Defect defect);

}  // namespace tandemkv::checker
