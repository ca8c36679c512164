#include "backup/tool_requests.h"

#include <set>
#include <thread>

#include "common/check.h"
#include "common/gateway_record.h"
#include "common/keys.h"
#include "wire/idempotency_record.h"
#include "wire/key_scan.h"

namespace tandemkv {

bool holds_idempotency_key(std::string_view record_key) {
  return is_idempotency_record(record_key) || parse_version_1_record_key(record_key).has_value();
}

bool is_deleted_by_prefix(std::string_view key, std::string_view key_prefix) {
  return is_scanned_key(key, key_prefix) && !holds_idempotency_key(key) &&
         (!key.starts_with(gateway_record_prefix) || key_prefix.starts_with("tandemkv:"));
}

Status check_deletion_target(std::string_view name) {
  return holds_idempotency_key(name)
             ? make_error(ErrorCode::InvalidArgument,
                          "{} selects idempotency keys, which are read-only until they expire, so "
                          "that no request is applied twice",
                          quote_bytes(name))
             : check_key_writable(name);
}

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

Status fence_ended_commands(Client& client, const std::vector<std::string>& key_prefixes,
                            const std::vector<std::string>& keys) {
  const ShardTable table = get_shard_table(client);
  std::set<std::uint32_t> shards;
  for (const std::string& key : keys) {
    shards.insert(client.get_shard(key));
  }
  for (const std::string& key_prefix : key_prefixes) {
    for (const ShardId shard : table.list_prefix_shards(key_prefix)) {
      shards.insert(to_integer(shard));
    }
  }
  const Status status = client.fence_shards({shards.begin(), shards.end()}, tool_request_timeout);
  return status.is_ok() ? status
                        : make_error(status.code, "{}; no record was changed", status.message);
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
      cursor = skip_scanned_range(options.key_prefix, *cursor, get_key_hash(page.elements.front()),
                                  get_shard_table(client));
    }
  }
  return {};
}

}  // namespace tandemkv
