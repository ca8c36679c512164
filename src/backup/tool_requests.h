#pragma once

// The requests of an operator's commands, which outlast a failover or an overload.

#include <chrono>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/shard_table.h"
#include "tandemkv/client.h"

namespace tandemkv {

// Of each attempt, and of the repetition of refused attempts.
inline constexpr std::chrono::seconds tool_request_timeout{60};
inline constexpr std::chrono::milliseconds retry_interval{20};

// True if a request with this outcome had no effect, and may succeed later.
inline bool is_refusal(ErrorCode code) {
  return code == ErrorCode::Overloaded || code == ErrorCode::Unavailable ||
         code == ErrorCode::Conflict;
}

// True for the record of an idempotency key, in today's format or that of release 0.1.
bool holds_idempotency_key(std::string_view record_key);
// True if a deletion or rollback of key_prefix includes key. It includes a gateway's records, such
// as its other databases, only if key_prefix starts with "tandemkv:".
bool is_deleted_by_prefix(std::string_view key, std::string_view key_prefix);
// Fails if no command may delete or roll back the records with the key or key prefix `name`.
Status check_deletion_target(std::string_view name);

// Blocks, and repeats request while it is refused, for up to timeout.
Reply execute_with_retries(Session& session, Request request,
                           std::chrono::milliseconds timeout = tool_request_timeout);

// The requests of a command that has ended can still be in transit. After this call, none of them
// changes one of keys, or a key with one of key_prefixes (R10). A command calls it before it reads
// or writes what it will replace. One that is still running repeats its requests, and completes.
Status fence_ended_commands(Client& client, const std::vector<std::string>& key_prefixes,
                            const std::vector<std::string>& keys = {});

struct ScanOptions {
  std::string key_prefix;
  Consistency consistency = Consistency::Strong;
  std::chrono::milliseconds timeout = tool_request_timeout;  // Of each page.
  bool reads_only_first_keys = false;  // Of each shard, up to its first page with a key.
  bool lists_deadlines = false;        // Also the records that have a deadline and no field.
};

// Passes the keys, a page at a time, until handle_keys returns false.
Status scan_keys(Client& client, const ScanOptions& options,
                 const std::function<bool(const std::vector<std::string>&)>& handle_keys);

// A copy of the splits that client has met so far. The client library defines it.
ShardTable get_shard_table(const Client& client);

}  // namespace tandemkv
