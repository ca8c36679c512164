#pragma once

// COVER_BRANCH("name") counts the executions of a rare branch in the simulator, and compiles to
// nothing without TANDEMKV_SIMULATION. The name is a literal, by which the simulator's build finds
// it.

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

#else

#define COVER_BRANCH(name) static_cast<void>(0)

#endif
