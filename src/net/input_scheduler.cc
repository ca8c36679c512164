#include "net/input_scheduler.h"

#include <algorithm>
#include <utility>

namespace tandemkv {

InputScheduler::Account::Account(InputScheduler& scheduler, ConnectionId connection)
    : scheduler_(scheduler),
      connection_(connection),
      buffer_(scheduler.budget_.reserve_bytes(MemoryPool::Input, 0)) {}

bool InputScheduler::Account::request_turn() {
  if (message_bytes_ <= std::max(allowance_bytes, get_reserved_bytes())) {
    return true;
  }
  if (is_waiting()) {
    return false;
  }
  SizeClass& growing_class = scheduler_.growing_class_;
  SizeClass& size_class = scheduler_.find_size_class(message_bytes_);
  if (reserved_class_ == &growing_class) {
    reserve_message(growing_class);
  } else if (size_class.queue.empty() && scheduler_.can_reserve(size_class, message_bytes_)) {
    reserve_message(size_class);
  } else {
    awaited_class_ = message_ ? &growing_class : &size_class;
    queue_position_ = awaited_class_->queue.insert(awaited_class_->queue.end(), this);
    ++scheduler_.waiter_count_;
  }
  return !is_waiting();
}

void InputScheduler::Account::reserve_message(SizeClass& size_class) {
  finish_message();
  ++size_class.reader_count;
  reserved_class_ = &size_class;
  message_ = scheduler_.budget_.reserve_bytes(size_class.pool, message_bytes_);
  buffer_.set_byte_count(0);
}

void InputScheduler::Account::finish_message() {
  if (is_waiting()) {
    std::exchange(awaited_class_, nullptr)->queue.erase(queue_position_);
    --scheduler_.waiter_count_;
  }
  if (message_) {
    --std::exchange(reserved_class_, nullptr)->reader_count;
    message_.reset();
  }
}

void InputScheduler::Account::set_buffer_bytes(std::size_t byte_count) {
  buffer_.set_byte_count(message_ ? 0 : std::max(byte_count, allowance_bytes) - allowance_bytes);
}

bool InputScheduler::Account::is_blocking_others() const {
  const auto is_blocked = [this](const SizeClass& size_class) {
    return size_class.pool == reserved_class_->pool && !size_class.queue.empty();
  };
  return message_ && (is_blocked(scheduler_.growing_class_) ||
                      std::ranges::any_of(scheduler_.size_classes_, is_blocked));
}

InputScheduler::SizeClass& InputScheduler::find_size_class(std::size_t message_bytes) {
  return *std::ranges::find_if(size_classes_, [&](const SizeClass& size_class) {
    return message_bytes <= size_class.max_message_bytes;
  });
}

bool InputScheduler::can_reserve(const SizeClass& size_class, std::size_t byte_count) const {
  if (consumer_pool_ && budget_.is_full_for(*consumer_pool_, byte_count)) {
    return false;
  }
  return size_class.reader_count == 0 ||
         (&size_class != &growing_class_ && budget_.get_used_bytes(size_class.pool) + byte_count <=
                                                budget_.get_limit(size_class.pool));
}

// Turns alternate between the ends of a queue. The oldest waiter always advances, and a new one
// does not wait for a crowd of stalled senders to time out.
void InputScheduler::grant_turns(const std::function<void(ConnectionId)>& resume_connection) {
  const auto serve_queue = [&](SizeClass& size_class) {
    while (!size_class.queue.empty()) {
      Account& account =
          *(size_class.is_newest_next ? size_class.queue.back() : size_class.queue.front());
      if (!can_reserve(size_class, account.message_bytes_)) {
        return;
      }
      size_class.is_newest_next = !size_class.is_newest_next;
      account.reserve_message(size_class);
      resume_connection(account.connection_);
    }
  };
  std::ranges::for_each(size_classes_, serve_queue);
  serve_queue(growing_class_);
}

}  // namespace tandemkv
