#pragma once

#include "bench/run_context.h"
#include "bench/run_result.h"

// Passes over one partition's records, in large single-shard strong requests. Each throws
// std::runtime_error if a request keeps failing for RunContext::recovery_timeout.
namespace tandemkv::bench {

// Writes the initial fields of the record sets whose is_persistent equals the argument.
void load_records(const RunContext& context, Partition partition, bool is_persistent);
// Reads and checks every record that is not persistent, and the accounts that the run visited. The
// result's ledger holds the initial state minus what was read, so it balances when merged with the
// ledgers of the sessions.
RunResult audit_records(const RunContext& context, Partition partition);
// Deletes every record that is not persistent.
void delete_records(const RunContext& context, Partition partition);

}  // namespace tandemkv::bench
