#pragma once

// Coroutines for the commands that take several steps. All run on the thread of the event loop.

#include <coroutine>
#include <exception>
#include <functional>
#include <optional>
#include <utility>
#include <variant>

namespace tandemkv::gateway {

template <typename Value>
struct TaskResult {
  void return_value(Value result) { value = std::move(result); }
  Value take_value() { return std::move(*value); }

  std::optional<Value> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

// A coroutine that starts when it is awaited. co_await yields its value or rethrows its exception.
template <typename Value = void>
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct Completion : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) const noexcept {
      return handle.promise().caller;
    }
  };

  struct Promise : TaskResult<Value> {
    Promise() = default;  // An aggregate would be initialized with the coroutine's arguments.
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    Completion final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
    std::exception_ptr exception;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Task() {
    if (handle_) {
      handle_.destroy();
    }
  }

  // A task that completes at once does not suspend its caller, so a loop over such tasks needs no
  // tail calls.
  bool await_ready() {
    handle_.resume();
    return handle_.done();
  }
  void await_suspend(std::coroutine_handle<> caller) { handle_.promise().caller = caller; }
  Value await_resume() {
    if (handle_.promise().exception) {
      std::rethrow_exception(handle_.promise().exception);
    }
    return handle_.promise().take_value();
  }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// A coroutine that starts at once, frees itself at its end, and must not throw.
struct DetachedTask {
  struct Promise {
    DetachedTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
  using promise_type = Promise;
};

// Passes a value from a callback to one coroutine. It is reusable after each co_await.
template <typename Value = std::monostate>
class Future {
 public:
  struct Awaiter {
    [[nodiscard]] bool await_ready() const { return future->value_.has_value(); }
    void await_suspend(std::coroutine_handle<> waiter) { future->waiter_ = waiter; }
    Value await_resume() { return *std::exchange(future->value_, std::nullopt); }

    Future* future;
  };

  // Resumes the coroutine, which may destroy this object.
  void set_value(Value value = {}) {
    value_ = std::move(value);
    if (waiter_) {
      std::exchange(waiter_, {}).resume();
    }
  }
  Awaiter operator co_await() { return {this}; }

 private:
  std::optional<Value> value_;
  std::coroutine_handle<> waiter_;
};

}  // namespace tandemkv::gateway
