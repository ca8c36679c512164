#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <type_traits>
#include <utility>

namespace tandemkv {

enum class NodeId : std::uint32_t { None = 0 };
// See common/shard_table.h for the order of the ids.
enum class ShardId : std::uint32_t {};
enum class Term : std::uint64_t { None = 0 };
enum class Epoch : std::uint64_t { None = 0 };
enum class BootId : std::uint64_t { None = 0 };
// Random. Legacy stands for any cluster of data format 2, until its upgrade assigns an id (N5).
enum class ClusterId : std::uint64_t { None = 0, Legacy = 1 };
// Random. Names the data directory of a node that belongs to no cluster.
enum class DiskId : std::uint64_t { None = 0 };
// Never reused within a process.
enum class ConnectionId : std::uint64_t { None = 0 };
// The first entry has index 1.
using LogIndex = std::uint64_t;

template <typename Enum>
requires std::is_enum_v<Enum>
constexpr auto to_integer(Enum value) { return static_cast<std::underlying_type_t<Enum>>(value); }

// Lets fmt print the enumerations of this namespace as numbers.
template <typename Enum>
requires std::is_enum_v<Enum>
constexpr std::uint64_t format_as(Enum value) { return to_integer(value); }

template <typename Enum>
constexpr Enum get_successor(Enum value) {
  return Enum{to_integer(value) + 1};
}

using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// The clocks of processes with equal ids stand still together. An id fits a varint of three bytes:
// two machines that share one only lose the benefit of X9 for each other.
enum class MachineId : std::uint32_t { Unknown = 0 };
inline constexpr std::uint32_t max_machine_id = (1U << 21) - 1;

class Clock {
 public:
  virtual ~Clock() = default;
  // Monotonic. May be cached for one iteration of the event loop.
  [[nodiscard]] virtual Instant get_time() const = 0;
  // Time since 1970. May jump; no safety property depends on it.
  [[nodiscard]] virtual Duration get_wall_time() const = 0;
  // Reads cached times again. A cached time can precede the input that an iteration receives.
  virtual void refresh_time() const {}
  [[nodiscard]] virtual MachineId get_machine_id() const { return MachineId::Unknown; }
  // In the unit of expiry deadlines.
  [[nodiscard]] std::int64_t get_wall_time_ms() const {
    return std::chrono::floor<std::chrono::milliseconds>(get_wall_time()).count();
  }
};

// The default value means "no position".
struct Position {
  Term term = Term::None;
  LogIndex index = 0;

  [[nodiscard]] bool is_set() const { return index != 0; }
  auto operator<=>(const Position&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.term, self.index); }
};

// R7: ids increase over time, so that one floor per shard stands for all expired clients.
struct ClientId {
  std::uint64_t creation_time_us = 0;
  std::uint64_t random_bits = 0;

  auto operator<=>(const ClientId&) const = default;
  static void visit_fields(auto& self, auto& visit) {
    visit.visit_fixed(self.creation_time_us);
    visit.visit_fixed(self.random_bits);
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ClientId& id) {
    return Hash::combine(std::move(hash), id.random_bits);
  }
};

// Sequences start at 1 and are numbered per client id and shard.
struct RequestId {
  ClientId client;
  std::uint64_t sequence = 0;

  auto operator<=>(const RequestId&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.client, self.sequence); }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const RequestId& id) {
    return Hash::combine(std::move(hash), id.client, id.sequence);
  }
};

// The request id of the decider's part, and the shard in which it is numbered.
struct TransactionId {
  ShardId decider{};
  RequestId request;

  auto operator<=>(const TransactionId&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.decider, self.request); }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const TransactionId& id) {
    return Hash::combine(std::move(hash), id.decider, id.request);
  }
};

}  // namespace tandemkv
