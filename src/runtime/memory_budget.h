#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

namespace tandemkv {

enum class MemoryPool : std::uint8_t {
  PendingEntries,   // Uncommitted, in the shards that the node leads (B1).
  WaitingRequests,  // Unexecuted requests, and replies that wait for a commit (B2).
  StoredResults,    // Large results that shards keep for retries (R9).
};
inline constexpr std::size_t memory_pool_count = 3;

// Bytes of one pool, which the destructor releases. The budget must outlive it.
class Reservation {
 public:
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
  friend class MemoryBudget;
  Reservation(std::size_t& pool_bytes, std::size_t byte_count) : pool_bytes_(&pool_bytes) {
    set_byte_count(byte_count);
  }

  std::size_t* pool_bytes_;
  std::size_t byte_count_ = 0;
};

// The memory that the parts of one event loop share. Not thread-safe.
class MemoryBudget {
 public:
  MemoryBudget() = default;
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;

  void set_limit(MemoryPool pool, std::size_t max_bytes) { get_pool(pool).max_bytes = max_bytes; }
  [[nodiscard]] std::size_t get_limit(MemoryPool pool) const { return get_pool(pool).max_bytes; }
  [[nodiscard]] std::size_t get_used_bytes(MemoryPool pool) const {
    return get_pool(pool).used_bytes;
  }
  [[nodiscard]] bool is_full(MemoryPool pool) const {
    return get_used_bytes(pool) >= get_limit(pool);
  }

  // Fails if the pool is full. It ignores byte_count, so no item is too large for an empty pool.
  [[nodiscard]] std::optional<Reservation> try_reserve_bytes(MemoryPool pool,
                                                             std::size_t byte_count) {
    return is_full(pool) ? std::nullopt : std::optional(reserve_bytes(pool, byte_count));
  }
  // For memory that cannot be refused.
  [[nodiscard]] Reservation reserve_bytes(MemoryPool pool, std::size_t byte_count) {
    return {get_pool(pool).used_bytes, byte_count};
  }

 private:
  struct Pool {
    std::size_t used_bytes = 0;
    std::size_t max_bytes = SIZE_MAX;
  };

  Pool& get_pool(MemoryPool pool) { return pools_[static_cast<std::size_t>(pool)]; }
  [[nodiscard]] const Pool& get_pool(MemoryPool pool) const {
    return pools_[static_cast<std::size_t>(pool)];
  }

  std::array<Pool, memory_pool_count> pools_;
};

}  // namespace tandemkv
