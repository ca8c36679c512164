#include "bench/extreme/case_runner.h"

#include <stdexcept>
#include <vector>

namespace tandemkv::bench {

using namespace std::chrono_literals;

bool CaseRunner::check_reply(const Reply& reply, const ReplyPredicate& is_expected) {
  const ErrorCode code = reply.status.code;
  if (code == ErrorCode::Overloaded || code == ErrorCode::Unavailable ||
      code == ErrorCode::Conflict) {
    ++refusal_count_;
    return false;
  }
  if (!reply.is_ok()) {
    throw std::runtime_error(reply.status.message);
  }
  if (is_expected && !is_expected(reply)) {
    throw std::runtime_error("a reply differs from the expected result");
  }
  ++success_count_;
  return true;
}

void CaseRunner::wait_for(std::chrono::milliseconds duration) {
  for (const auto end_time = std::chrono::steady_clock::now() + duration;
       std::chrono::steady_clock::now() < end_time;) {
    client_.poll_events(1ms);
  }
}

void CaseRunner::execute_request(const Request& request, const ReplyPredicate& is_expected) {
  wait_for(pause_);
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  for (;;) {
    const Reply reply = client_.open_session().execute_request(request);
    if (check_reply(reply, is_expected)) {
      return;
    }
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error("a request was refused for 60 s: " + reply.status.message);
    }
    client_.poll_events(50ms);
  }
}

void CaseRunner::execute_burst(const Request& request, std::size_t session_count,
                               const ReplyPredicate& is_expected) {
  wait_for(pause_);
  std::vector<Reply> replies;
  for (std::size_t index = 0; index < session_count; ++index) {
    client_.open_session().submit_request(Request(request).set_timeout(2s), [&](Reply reply) {
      replies.push_back(std::move(reply));
    });
  }
  while (replies.size() < session_count) {
    client_.poll_events(10ms);
  }
  for (const Reply& reply : replies) {
    check_reply(reply, is_expected);
  }
}

}  // namespace tandemkv::bench
