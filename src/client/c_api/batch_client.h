#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <thread>

#include "client/c_api/batch_format.h"
#include "client/c_api/batch_output.h"
#include "client/c_api/batch_subscription.h"
#include "tandemkv/client.h"

namespace tandemkv {

// Runs the commands of tandemkv/batch.h on a Client. Opening and closing a Client block, so a
// thread of its own does both. Thread-safe.
class BatchClient {
 public:
  BatchOutput& get_output() { return output_; }
  // See tandemkv_submit_batch.
  Status run_batch(std::string_view batch);
  // Closes the client without the binding's help, and returns when it is closed. It must precede
  // the destructor.
  void close_detached();

 private:
  enum class State : std::uint8_t { New, Started, Closing };

  // These return false for a malformed command. They need mutex_.
  bool run_command(const BatchCommand& command);
  bool start_client(const BatchCommand& command);
  bool open_session(const BatchCommand& command);
  bool submit_request(const BatchCommand& command);
  bool take_notifications(const BatchCommand& command);

  void run_client(std::uint64_t call_id, const std::string& config, BatchOptions options);
  void answer_call(std::uint64_t call_id, Status status);

  BatchOutput output_;
  std::once_flag join_flag_;
  std::mutex mutex_;  // Guards the remaining members.
  State state_ = State::New;
  std::condition_variable state_change_;
  std::thread thread_;
  std::optional<Client> client_;
  SessionId last_session_id_ = 0;
  absl::flat_hash_map<SessionId, Session> sessions_;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<BatchSubscription>> subscriptions_;
  std::shared_ptr<std::atomic<std::size_t>> notification_bytes_ =
      std::make_shared<std::atomic<std::size_t>>(0);
};

}  // namespace tandemkv
