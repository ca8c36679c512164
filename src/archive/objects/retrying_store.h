#pragma once

#include <chrono>
#include <memory>
#include <thread>
#include <utility>

#include "archive/objects/object_store.h"

namespace tandemkv {

// Repeats a call that fails with Unavailable, so that one lost reply does not end hours of work. A
// creation can then return false for its own object.
class RetryingStore final : public ObjectStore {
 public:
  explicit RetryingStore(std::unique_ptr<ObjectStore> store) : store_(std::move(store)) {}

  [[nodiscard]] bool has_kept_deleted_object() const override {
    return store_->has_kept_deleted_object();
  }

 private:
  static ErrorCode get_code(const Status& status) { return status.code; }
  template <typename Value>
  static ErrorCode get_code(const Result<Value>& result) {
    return result.get_status().code;
  }
  static auto repeat_call(const auto& execute_call) {
    using namespace std::chrono_literals;
    for (const auto delay : {50ms, 250ms, 1000ms, 3000ms}) {
      if (auto result = execute_call(); get_code(result) != ErrorCode::Unavailable) {
        return result;
      }
      std::this_thread::sleep_for(delay);
    }
    return execute_call();
  }

  Result<bool> execute_creation(std::string_view name, std::string_view bytes) override {
    return repeat_call([&] { return store_->create_object(name, bytes); });
  }
  Result<std::optional<std::string>> execute_read(std::string_view name,
                                                  std::optional<ObjectRange> range) override {
    return repeat_call([&] { return store_->read_object(name, range); });
  }
  Result<DirectoryListing> execute_listing(std::string_view name) override {
    return repeat_call([&] { return store_->list_directory(name); });
  }
  Status execute_deletion(std::string_view name) override {
    return repeat_call([&] { return store_->delete_object(name); });
  }

  const std::unique_ptr<ObjectStore> store_;
};

}  // namespace tandemkv
