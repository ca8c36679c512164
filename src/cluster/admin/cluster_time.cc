#include "cluster/admin/cluster_time.h"

#include <algorithm>
#include <chrono>
#include <thread>

namespace tandemkv {
namespace {

constexpr Duration reply_timeout = std::chrono::seconds(2);
constexpr Duration retry_interval = std::chrono::milliseconds(100);

}  // namespace

Result<std::int64_t> fetch_cluster_time_ms(AdminClient& admin, Duration timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  while (true) {
    const auto elapsed_time = std::chrono::steady_clock::now() - start_time;
    std::int64_t time_ms = INT64_MAX;
    std::string problem;
    for (const auto& [node, reply] :
         admin.execute_on_all("read_time", nlohmann::json::object(), reply_timeout)) {
      if (reply.is_ok()) {
        time_ms = std::min(time_ms, reply->at("time_ms").get<std::int64_t>());
      } else {
        problem = reply.get_status().message;
      }
    }
    if (time_ms != INT64_MAX) {
      return time_ms - elapsed_time / std::chrono::milliseconds(1);
    }
    if (elapsed_time >= timeout) {
      return make_error(ErrorCode::Unavailable, "no node knows the cluster time: {}", problem);
    }
    std::this_thread::sleep_for(retry_interval);
  }
}

}  // namespace tandemkv
