#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <optional>

#include "common/types.h"
#include "runtime/memory_budget.h"

namespace tandemkv {

// B6: decides which connections may read the rest of a long message.
//
// A connection reserves the whole message before it reads on, so every reader can finish. Messages
// of similar size share a queue, and each queue may have one reader however full its pool is, so no
// size can starve another.
class InputScheduler {
  struct SizeClass;

 public:
  // A connection may always hold this much input. MemoryPool::Connections covers it.
  static constexpr std::size_t allowance_bytes = 2 * kibibyte;

  // The input memory of one connection. The scheduler must outlive it.
  class Account {
   public:
    Account(InputScheduler& scheduler, ConnectionId connection);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account() { finish_message(); }

    // The incomplete message at the start of the input has at least this size.
    void set_message_bytes(std::size_t byte_count) { message_bytes_ = byte_count; }
    // Call it when the socket has input. If it returns false, the connection waits for grant_turns.
    [[nodiscard]] bool request_turn();
    // Releases the reservation or leaves the queue.
    void finish_message();
    // Sets the size of the buffer of unconsumed input.
    void set_buffer_bytes(std::size_t byte_count);

    [[nodiscard]] bool is_waiting() const { return awaited_class_ != nullptr; }
    [[nodiscard]] std::size_t get_reserved_bytes() const {
      return message_ ? message_->get_byte_count() : 0;
    }
    // True if it has a reservation, and others wait for that pool.
    [[nodiscard]] bool is_blocking_others() const;

   private:
    friend class InputScheduler;

    void reserve_message(SizeClass& size_class);

    InputScheduler& scheduler_;
    const ConnectionId connection_;
    std::size_t message_bytes_ = 0;
    Reservation buffer_;  // Beyond the allowance, while there is no message_.
    std::optional<Reservation> message_;
    SizeClass* reserved_class_ = nullptr;  // Set with message_.
    SizeClass* awaited_class_ = nullptr;
    std::list<Account*>::iterator queue_position_;  // In awaited_class_.
  };

  // If the handler moves complete messages to consumer_pool, input waits while that is full.
  InputScheduler(MemoryBudget& budget, std::optional<MemoryPool> consumer_pool)
      : budget_(budget), consumer_pool_(consumer_pool) {}

  // While it is false, a read takes no more than allowance_bytes beyond a reservation.
  [[nodiscard]] bool permits_read_ahead() const {
    return !budget_.is_half_full(MemoryPool::Input) &&
           !(consumer_pool_ && budget_.is_full(*consumer_pool_));
  }
  [[nodiscard]] bool has_waiters() const { return waiter_count_ > 0; }
  // Reserves memory for waiting connections, and calls resume_connection for each.
  void grant_turns(const std::function<void(ConnectionId)>& resume_connection);

 private:
  struct SizeClass {
    std::size_t max_message_bytes;
    MemoryPool pool;
    std::size_t reader_count = 0;
    std::list<Account*> queue{};
    bool is_newest_next = false;
  };

  SizeClass& find_size_class(std::size_t message_bytes);
  [[nodiscard]] bool can_reserve(const SizeClass& size_class, std::size_t byte_count) const;

  MemoryBudget& budget_;
  const std::optional<MemoryPool> consumer_pool_;
  std::array<SizeClass, 5> size_classes_{{{16 * kibibyte, MemoryPool::Input},
                                          {max_usual_request_bytes, MemoryPool::Input},
                                          {mebibyte, MemoryPool::LargeInput},
                                          {4 * mebibyte, MemoryPool::LargeInput},
                                          {SIZE_MAX, MemoryPool::LargeInput}}};
  // Of messages that outgrew their reservations when there was no room. They would deadlock if they
  // waited for each other's memory, so one at a time may grow freely.
  SizeClass growing_class_{SIZE_MAX, MemoryPool::LargeInput};
  std::size_t waiter_count_ = 0;
};

}  // namespace tandemkv
