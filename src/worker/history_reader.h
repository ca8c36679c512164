#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/change_query.h"
#include "shard/state/entry_changes.h"
#include "worker/wal_history.h"

namespace tandemkv {

// Answers queries for committed changes from the retained WAL (Y1, Y2, Y6). Each reads one slice,
// which serves all of its shards. It keeps no state between queries.
class HistoryReader {
 public:
  // Gets an encoded ChangePage.
  using PageCallback = std::function<void(std::string_view page)>;

  HistoryReader(const ShardEnvironment& environment, Wal& wal, const WalHistory& history,
                const ReplicaSet& replicas)
      : environment_(environment), wal_(wal), history_(history), replicas_(replicas) {}

  // Calls callback later, unless it returns an error.
  Status add_query(ChangeQuery query, PageCallback callback);
  // Call in each iteration. Returns the latest time for the next call.
  Instant run_pending_work() { return jobs_.empty() || is_reading_ ? Instant::max() : start_job(); }
  // By shard: the highest next_index with which an archiver has asked this process.
  [[nodiscard]] const std::map<ShardId, LogIndex>& get_archiver_indexes() const {
    return archiver_indexes_;
  }

 private:
  // The contents of ChangeCursor::hint.
  struct ScanStart {
    WalBoundary boundary;
    // While next_index is 0: the entries from this index on follow boundary. Earlier ones do if
    // they have replaced others.
    LogIndex first_later_index = 0;

    static void visit_fields(auto& self, auto& visit) {
      visit(self.boundary, self.first_later_index);
    }
  };

  struct ShardScan : ShardProgress {
    ScanStart start;
    bool is_scanning = false;
    std::vector<Position> term_starts;  // Up to commit_index.
    TermLeaders term_leaders;
    LogIndex first_trusted_index = 0;  // See CellIntegrity.
    bool has_pending_entry = false;    // The slice has an entry beyond commit_index.

    // Precondition: index <= commit_index.
    [[nodiscard]] Position get_position(LogIndex index) const;
  };

  struct Job {
    ChangeFilter filter;
    std::map<ShardId, ShardScan> scans;
    BatchNumber batch = 0;  // Once it is durable, the WAL has the committed entries of scans.
    PageCallback callback;
    ByteBuffer writes;
    ChangePage page;  // Without the shards of scans, and without writes.
  };

  // A query that waits for quorums to confirm the leadership of its shards.
  struct PendingQuery {
    ChangeQuery query;
    PageCallback callback;
    std::size_t unanswered_count = 0;
  };

  [[nodiscard]] std::string make_hint(const ChangeCursor& cursor, const ScanStart& start) const;
  [[nodiscard]] ShardScan make_scan(const Replica& replica, ChangeCursor cursor,
                                    std::int64_t start_time_ms) const;
  // Y6: sets cursor.confirmed_term by a strong read, and then calls callback.
  void confirm_leader(ChangeCursor& cursor, std::function<void()> callback);
  void add_job(ChangeQuery query, PageCallback callback);
  void add_shard(Job& job, const Replica& replica, const ChangeCursor& cursor) const;
  Instant start_job();
  // wal_end is the durable end from before the read.
  void scan_slice(Job& job, const WalSlice& slice, const WalBoundary& wal_end);
  void scan_run(Job& job, ShardScan& scan, EntryRun run, std::int64_t time_ms);
  void add_writes(Job& job, LoggedWrite write, const Entry& entry);
  // For a scan by time that has found no committed entry.
  static void resolve_start_time(ShardScan& scan);
  static void finish_at_wal_end(ShardScan& scan, std::int64_t time_ms);
  void finish_job();

  const ShardEnvironment& environment_;
  Wal& wal_;
  const WalHistory& history_;
  const ReplicaSet& replicas_;
  std::deque<Job> jobs_;
  std::size_t pending_query_count_ = 0;
  std::vector<std::string> probe_keys_;  // By shard, in the table of the last confirmation.
  bool is_reading_ = false;              // For the first job.
  std::uint64_t hint_secret_ = 0;        // Only hints of this process name a boundary of its WAL.
  Instant next_read_time_;
  EntryChangeReader change_reader_;
  std::map<ShardId, LogIndex> archiver_indexes_;
};

}  // namespace tandemkv
