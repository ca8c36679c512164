#include "archive/writer/task_group.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <condition_variable>

#include "common/check.h"

namespace tandemkv {

using namespace std::chrono_literals;

void TaskGroup::repeat_step(std::string_view name, Duration idle_interval,
                            const std::function<Result<bool>()>& run_step) {
  const std::stop_token stop_token = stop_source_.get_token();
  std::condition_variable_any stop_signal;
  for (Duration retry_delay{}; !stop_token.stop_requested();) {
    const Result<bool> has_more = run_step();
    const Status& error = has_more.get_status();
    std::unique_lock lock(mutex_);
    if (error.code == ErrorCode::Unauthorized || error.code == ErrorCode::InvalidArgument) {
      if (stop_source_.request_stop()) {
        status_ = make_error(error.code, "cannot {}: {}", name, error.message);
      }
      return;
    }
    retry_delay = error.is_ok() ? Duration() : std::clamp<Duration>(2 * retry_delay, 250ms, 4s);
    if (!error.is_ok() && !stop_token.stop_requested()) {
      ++error_count_;
      spdlog::warn("cannot {}, and will try again: {}", name, error.message);
    }
    stop_signal.wait_for(lock, stop_token, std::max(idle_interval, retry_delay),
                         [&] { return has_more.is_ok() && *has_more; });
  }
}

Status TaskGroup::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

}  // namespace tandemkv
