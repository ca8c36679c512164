#pragma once

// A record that had expired at the cut of its backup replaces no other. RecordLoader ensures that
// for a record of one request. The deadline of a larger one follows its first request.

#include <set>
#include <string>

#include "backup/record_stream.h"
#include "tandemkv/client.h"

namespace tandemkv {

using KeySet = std::set<std::string, std::less<>>;

// Reads all of source. Returns the keys of its large records that had expired at cut_time_ms, and
// for which the cluster has a complete record.
Result<KeySet> find_superseded_keys(Client& client, RecordSource& source, std::int64_t cut_time_ms,
                                    std::size_t job_count, const ProgressHandler& report_progress);

// Passes the records of all other keys to sink. omitted_keys must outlive the result.
std::unique_ptr<RecordSink> make_filtering_sink(std::unique_ptr<RecordSink> sink,
                                                const KeySet& omitted_keys);

}  // namespace tandemkv
