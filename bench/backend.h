#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "common/latency_histogram.h"
#include "tandemkv/client.h"

namespace tandemkv::bench {

// Outside the measured window, the benchmark reports failures as exceptions.
inline void throw_on_error(const Status& status) {
  if (!status.is_ok()) {
    throw std::runtime_error(status.message);
  }
}

template <typename Value>
Value get_or_throw(Result<Value> result) {
  throw_on_error(result.get_status());
  return std::move(*result);
}

struct BackendOptions {
  std::size_t client_count = 1;
  std::size_t session_count = 1;  // Session i belongs to client i % client_count.
  // Its callbacks get a session's index in place of its id.
  ClientOptions client_options;
};

// One thread's sessions with the system under test, with the contract of tandemkv::Session.
class Backend {
 public:
  virtual ~Backend() = default;
  virtual RequestNumber submit_request(std::size_t session_index, Request request,
                                       ReplyCallback callback) = 0;
  virtual RequestNumber submit_flush(std::size_t session_index, ReplyCallback callback) = 0;
  virtual void poll_events(std::chrono::microseconds timeout) = 0;
  // The subscription belongs to the session's client, and lasts as long as the backend.
  virtual void subscribe_key(std::size_t /*session_index*/, const std::string& /*key*/,
                             const NotificationCallback& /*callback*/) {
    throw std::runtime_error("this target has no subscriptions");
  }
  // True if a client has learned that a shard was split.
  [[nodiscard]] virtual bool has_met_split() const { return false; }
  // A hint that the session will submit a request soon.
  virtual void prefetch_session(std::size_t /*session_index*/) const {}

  // Submits request on session 0 and polls until its reply.
  Reply execute_request(Request request, std::chrono::microseconds poll_timeout) {
    std::optional<Reply> result;
    submit_request(0, std::move(request), [&](Reply reply) { result = std::move(reply); });
    while (!result) {
      poll_events(poll_timeout);
    }
    return std::move(*result);
  }
};

using BackendFactory = std::function<std::unique_ptr<Backend>(BackendOptions)>;

struct ServerSample {
  std::string process_name;  // Changes when the server restarts.
  double cpu_seconds = 0;
  std::uint64_t resident_bytes = 0;
  std::uint64_t pending_entry_count = 0;
  LatencyHistogram fsync_latencies;  // Since the start of the process.
};

// The system under test. Every function throws std::runtime_error if it fails.
class Target {
 public:
  virtual ~Target() = default;
  // Thread-safe.
  virtual std::unique_ptr<Backend> open_backend(BackendOptions options) = 0;
  [[nodiscard]] virtual std::uint32_t get_shard_count() const = 0;
  // Omits servers that do not answer.
  virtual std::vector<ServerSample> sample_servers() = 0;
  // An empty entries_per_second removes the limit.
  virtual void throttle_replication(std::uint32_t shard,
                                    std::optional<std::uint64_t> entries_per_second) = 0;
};

}  // namespace tandemkv::bench
