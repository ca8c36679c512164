#pragma once

#include <chrono>
#include <functional>

#include "tandemkv/client.h"

namespace tandemkv::bench {

using ReplyPredicate = std::function<bool(const Reply&)>;

// Sends the requests of the extreme cases. Its functions throw std::runtime_error after a wrong
// answer or a permanent error.
class CaseRunner {
 public:
  // It waits for pause before each request or burst.
  CaseRunner(Client& client, std::chrono::milliseconds pause) : client_(client), pause_(pause) {}

  void wait_for(std::chrono::milliseconds duration);

  // Repeats request while it fails without an effect.
  void execute_request(const Request& request, const ReplyPredicate& is_expected = {});
  // Submits request on session_count sessions at once. Transient errors are only counted.
  void execute_burst(const Request& request, std::size_t session_count,
                     const ReplyPredicate& is_expected);

  [[nodiscard]] std::size_t get_success_count() const { return success_count_; }
  [[nodiscard]] std::size_t get_refusal_count() const { return refusal_count_; }

 private:
  // Returns false if the request was refused.
  bool check_reply(const Reply& reply, const ReplyPredicate& is_expected);

  Client& client_;
  const std::chrono::milliseconds pause_;
  std::size_t success_count_ = 0;
  std::size_t refusal_count_ = 0;
};

}  // namespace tandemkv::bench
