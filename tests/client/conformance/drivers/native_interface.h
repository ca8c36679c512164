#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tandemkv/client.h"

namespace tandemkv {

// The C++ or the C API, in the types of the former.
class NativeInterface {
 public:
  using Milliseconds = std::chrono::milliseconds;

  virtual ~NativeInterface() = default;

  virtual Status open_client(const std::string& config, ClientOptions options) = 0;
  virtual void close_client() = 0;
  virtual Result<SessionId> open_session(const std::optional<std::string>& token) = 0;
  virtual RequestNumber submit_request(SessionId session, Request request) = 0;
  // These two return nothing after timeout.
  virtual std::optional<Reply> wait_for_reply(SessionId session, RequestNumber number,
                                              Milliseconds timeout) = 0;
  virtual std::optional<Notification> take_notification(const std::string& name,
                                                        Milliseconds timeout) = 0;
  virtual Reply execute_request(SessionId session, Request request) = 0;
  virtual Reply flush_writes(SessionId session, bool exports_token) = 0;
  virtual void subscribe_key(const std::string& name, const std::string& key) = 0;
  virtual std::string format_metrics() = 0;
  // Calls the callbacks of the options, unless another thread does.
  virtual void deliver_reports() = 0;
  // Null for the C API.
  virtual Client* get_client() = 0;
};

std::unique_ptr<NativeInterface> make_c_interface();
std::unique_ptr<NativeInterface> make_cxx_interface();

}  // namespace tandemkv
