#pragma once

#include <cstddef>

namespace tandemkv {

// Work is counted, not timed, so that a simulation is deterministic. A unit is one visit of a cell.
inline constexpr std::size_t nanoseconds_per_work_unit = 25;
inline constexpr std::size_t bytes_per_work_unit = 128;
// A longer value is read in parts of this size, each of which fills a slice.
inline constexpr std::size_t value_part_bytes = 2048 * bytes_per_work_unit;
inline constexpr std::size_t attempt_work = 64;  // Of a request's rules, without its evaluation.
inline constexpr std::size_t cell_lookup_work = 4;
inline constexpr std::size_t cell_write_work = 12;

}  // namespace tandemkv
