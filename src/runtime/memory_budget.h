#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "common/config.h"
#include "common/metric_list.h"
#include "tandemkv/request.h"

namespace tandemkv {

enum class MemoryPool : std::uint8_t {
  Connections,           // A fixed size for each inbound connection.
  Input,                 // Incomplete requests of up to max_usual_request_bytes.
  LargeInput,            // Larger ones.
  WaitingRequests,       // Unexecuted requests, and results that wait for a commit (B2).
  LargeWaitingRequests,  // Those above max_usual_request_bytes.
  PacedWaitingRequests,  // Those that U7 paces, which may wait for seconds.
  PendingEntries,        // Uncommitted, in the shards that the node leads (B1).
  Output,                // Unsent replies.
  ClientTables,          // What shards keep to answer retries (R3, R7).
  Transactions,    // Locks in a node (T1). Open transactions and partial results in a gateway.
  Subscriptions,   // The keys of streams (Z6). The cache lends all of it.
  WitnessRecords,  // Must be the last.
};
inline constexpr std::size_t memory_pool_count =
    static_cast<std::size_t>(MemoryPool::WitnessRecords) + 1;

// Larger requests and results have pools of their own, so that they cannot displace the others.
inline constexpr std::size_t max_usual_request_bytes = 128 * kibibyte;
// U7: a busy node paces larger requests. This covers the main job's saves of up to 1 MiB.
inline constexpr std::size_t max_unpaced_bytes = mebibyte + 256 * kibibyte;

// Bytes of one pool, which the destructor releases. pool_bytes must outlive it.
class Reservation {
 public:
  Reservation(std::size_t& pool_bytes, std::size_t byte_count) : pool_bytes_(&pool_bytes) {
    set_byte_count(byte_count);
  }
  Reservation(Reservation&& other) noexcept
      : pool_bytes_(other.pool_bytes_), byte_count_(std::exchange(other.byte_count_, 0)) {}
  Reservation& operator=(Reservation&& other) noexcept {
    std::swap(pool_bytes_, other.pool_bytes_);
    std::swap(byte_count_, other.byte_count_);
    return *this;
  }
  ~Reservation() { set_byte_count(0); }

  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  // Never fails, so it may take the pool beyond its limit.
  void set_byte_count(std::size_t byte_count) {
    *pool_bytes_ += byte_count - std::exchange(byte_count_, byte_count);  // Modular.
  }

 private:
  std::size_t* pool_bytes_;
  std::size_t byte_count_ = 0;
};

// The memory limits of one process, and their use. Not thread-safe.
class MemoryBudget {
 public:
  MemoryBudget() = default;  // Has no limits.
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;

  void set_node_limits(const Settings& settings);
  void set_gateway_limits(std::size_t memory_bytes);
  void set_limit(MemoryPool pool, std::size_t max_bytes) { get_pool(pool).max_bytes = max_bytes; }
  // For the kernel's buffers of clients. Beyond it, the connections with the most are closed.
  void set_socket_limit(std::size_t max_bytes) { max_socket_bytes_ = max_bytes; }

  [[nodiscard]] std::size_t get_socket_limit() const { return max_socket_bytes_; }
  [[nodiscard]] std::size_t get_limit(MemoryPool pool) const { return get_pool(pool).max_bytes; }
  [[nodiscard]] std::size_t get_used_bytes(MemoryPool pool) const {
    return get_pool(pool).used_bytes;
  }
  [[nodiscard]] bool is_full(MemoryPool pool) const {
    return get_used_bytes(pool) >= get_limit(pool);
  }
  // For a pool that a single large item can fill. Items of usual size may then exceed its limit.
  [[nodiscard]] bool is_full_for(MemoryPool pool, std::size_t item_bytes) const {
    const std::size_t excess_bytes =
        item_bytes > max_usual_request_bytes ? 0 : max_request_bytes / 4 * 9;
    return get_used_bytes(pool) >= get_limit(pool) + excess_bytes;
  }
  [[nodiscard]] bool is_half_full(MemoryPool pool) const {
    return get_used_bytes(pool) >= get_limit(pool) / 2;
  }
  // The setting cache_bytes, less what other pools have borrowed.
  [[nodiscard]] std::size_t get_cache_limit() const {
    std::size_t limit = cache_bytes_ - get_borrowed_bytes(MemoryPool::Connections) -
                        get_borrowed_bytes(MemoryPool::ClientTables);
    for (const MemoryPool pool : {MemoryPool::Subscriptions, MemoryPool::PacedWaitingRequests}) {
      limit -= std::min({get_used_bytes(pool), get_limit(pool), limit});
    }
    return limit;
  }
  void add_metrics(MetricList& list) const;

  // Never fails. AdmissionControl and InputScheduler decide who may call it.
  [[nodiscard]] Reservation reserve_bytes(MemoryPool pool, std::size_t byte_count) {
    return {get_pool(pool).used_bytes, byte_count};
  }

 private:
  struct Pool {
    std::size_t used_bytes = 0;
    std::size_t max_bytes = SIZE_MAX / 16;  // Leaves room for multiples.
  };

  Pool& get_pool(MemoryPool pool) { return pools_[static_cast<std::size_t>(pool)]; }
  [[nodiscard]] const Pool& get_pool(MemoryPool pool) const {
    return pools_[static_cast<std::size_t>(pool)];
  }
  [[nodiscard]] std::size_t get_borrowed_bytes(MemoryPool pool) const {
    return std::clamp(get_used_bytes(pool), client_bytes_, client_bytes_ + max_borrowed_bytes_) -
           client_bytes_;
  }

  std::array<Pool, memory_pool_count> pools_;
  std::size_t cache_bytes_ = Pool().max_bytes;
  std::size_t client_bytes_ = 0;  // See MemoryPlan.
  std::size_t max_borrowed_bytes_ = 0;
  std::size_t max_socket_bytes_ = SIZE_MAX;
};

}  // namespace tandemkv
