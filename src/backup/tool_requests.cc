#include "backup/tool_requests.h"

#include <thread>

#include "wire/key_scan.h"

namespace tandemkv {

Reply execute_with_retries(Session& session, Request request, std::chrono::milliseconds timeout) {
  request.set_timeout(timeout);
  for (const auto deadline = std::chrono::steady_clock::now() + timeout - retry_interval;;
       std::this_thread::sleep_for(retry_interval)) {
    Reply reply = session.execute_request(request);
    if (!is_refusal(reply.status.code) || std::chrono::steady_clock::now() >= deadline) {
      return reply;
    }
  }
}

Status scan_keys(Client& client, const ScanOptions& options,
                 const std::function<bool(const std::vector<std::string>&)>& handle_keys) {
  Session session = client.open_session();
  for (std::optional<std::string> cursor = ""; cursor;) {
    const Operation scan{OperationKind::ScanKeys, options.lists_deadlines ? deadline_scan_mode : "",
                         options.key_prefix, *cursor, max_scan_key_count};
    const Reply reply = execute_with_retries(
        session, Request(options.consistency).add_operation(scan), options.timeout);
    if (!reply.is_ok() || !handle_keys(reply.results.front().elements)) {
      return reply.status;
    }
    const OperationResult& page = reply.results.front();
    cursor = page.value;
    if (cursor && options.reads_only_first_keys && !page.elements.empty()) {
      const std::uint32_t next_shard = client.get_shard(page.elements.front()) + 1;
      cursor = next_shard < client.get_shard_count()
                   ? std::optional(encode_scan_cursor({ShardId{next_shard}}))
                   : std::nullopt;
    }
  }
  return {};
}

}  // namespace tandemkv
