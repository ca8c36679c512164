#pragma once

// Hooks for the simulator. Without TANDEMKV_SIMULATION they compile to nothing, so the release
// binary holds no mutation. Names are string literals, by which the simulator's build finds them.
//
// COVER_BRANCH("name") counts the executions of a rare branch.
// IS_MUTATED("R4_skip_barrier") is true while the mutation check breaks that rule on purpose.

#ifdef TANDEMKV_SIMULATION

#include <cstdint>

namespace tandemkv {

struct InstrumentationPoint {
  std::uint64_t execution_count = 0;
  bool is_mutated = false;
};

// Defined by the simulator. The reference stays valid for the life of the process.
InstrumentationPoint& get_instrumentation_point(const char* name);

}  // namespace tandemkv

#define GET_INSTRUMENTATION_POINT(name)                               \
  ([]() -> ::tandemkv::InstrumentationPoint& {                        \
    static auto& point = ::tandemkv::get_instrumentation_point(name); \
    return point;                                                     \
  }())
#define COVER_BRANCH(name) (++GET_INSTRUMENTATION_POINT(name).execution_count)
#define IS_MUTATED(name) (GET_INSTRUMENTATION_POINT(name).is_mutated)

#else

#define COVER_BRANCH(name) static_cast<void>(0)
#define IS_MUTATED(name) false

#endif
