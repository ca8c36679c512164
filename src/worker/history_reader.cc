#include "worker/history_reader.h"

#include <algorithm>
#include <iterator>
#include <memory>
#include <utility>

#include "common/config_keys.h"
#include "common/instrumentation.h"
#include "common/keys.h"
#include "raft/entry_checksum.h"
#include "raft/wal_records.h"
#include "wal/wal_time.h"
#include "wire/idempotency_record.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_job_count = 16;
// All readers together take a quarter of the time, on the disk or on the event loop.
constexpr int time_share_divisor = 4;
constexpr Duration max_read_interval = std::chrono::milliseconds(100);
// About a thousand small entries.
constexpr std::size_t max_slice_bytes = 256 * kibibyte;
// Half of the reader's timeout. The query's other shards wait as long.
constexpr Duration confirmation_timeout = std::chrono::seconds(1);

bool is_selected(const ChangeFilter& filter, std::string_view key) {
  return (filter.is_whole_key ? key == filter.key_prefix : key.starts_with(filter.key_prefix)) &&
         !is_internal_record(key) && !is_idempotency_record(key);
}

// D4: no replica knows whether its entries for those records are the right ones.
bool is_disputed(const HashMismatch& conflict, const ChangeFilter& filter) {
  return filter.is_whole_key ? conflict.may_differ(filter.key_prefix)
                             : !conflict.description.empty();
}

// Y5.
LogIndex find_first_lock_index(const LockTable& locks, const ChangeFilter& filter) {
  LogIndex first_index = 0;
  for (const auto& item : locks.get_items()) {
    const Lock& lock = item.second;
    if (first_index == 0 || lock.index < first_index) {
      visit_effects(lock.prepared_effects, [&](const Effect& effect, bool is_new_record) {
        first_index = is_new_record && is_selected(filter, effect.key) ? lock.index : first_index;
      });
    }
  }
  return first_index;
}

// The log lacks the effects of unreplayed requests, which may have completed (D7).
bool can_end_history(const Replica& replica) {
  const RaftLeader* const leader = replica.get_raft_leader();
  return leader != nullptr && leader->is_serving() &&
         replica.get_leader()->get_unreplayed_count() == 0;
}

bool is_confirmed_leader(const Replica& replica, const ChangeCursor& cursor) {
  return can_end_history(replica) && cursor.confirmed_term == replica.get_term();
}

AnchorMatch match_cursor(const Replica& replica, const ChangeCursor& cursor) {
  return replica.get_state().match_anchor(cursor.anchor,
                                          std::max<LogIndex>(cursor.next_index, 1) - 1);
}

}  // namespace

Position HistoryReader::ShardScan::get_position(LogIndex index) const {
  const auto next = std::ranges::upper_bound(term_starts, index, {}, &Position::index);
  return {next == term_starts.begin() ? Term::None : std::prev(next)->term, index};
}

std::string HistoryReader::make_hint(const ChangeCursor& cursor, const ScanStart& start) const {
  return encode_to_string(
      start, hash_bytes(encode_to_string(hint_secret_, cursor.shard, cursor.next_index, start)));
}

HistoryReader::ShardScan HistoryReader::make_scan(const Replica& replica, ChangeCursor cursor,
                                                  std::int64_t start_time_ms) const {
  const RaftState& raft = replica.get_raft_state();
  const std::vector<WalIndexEntry>& index = history_.get_index();
  const auto get_last_index = [&](const WalIndexEntry& entry) {
    return entry.get_log_end(cursor.shard).last_index;
  };
  const ClusterClock& clock = environment_.cluster_clock;
  const auto entry =
      cursor.next_index == 0
          ? find_entry_before(
                index, std::min(clock.get_corrections().find_earliest_noted_time(start_time_ms),
                                clock.find_first_doubtful_time_ms()))
          : std::find_if(index.rbegin(), index.rend(), [&](const WalIndexEntry& other) {
              return get_last_index(other) < cursor.next_index;
            });
  ScanStart start{index.empty() ? wal_.get_durable_end() : index.front().boundary, 1};
  if (cursor.next_index > raft.get_log().get_last_index()) {
    start.boundary = wal_.get_durable_end();
  } else if (entry != index.rend()) {
    // A later snapshot may have replaced pending entries by ones that were written after that time.
    const bool has_same_log =
        entry->get_log_end(cursor.shard).generation == replica.get_state().get_generation();
    start = {entry->boundary, has_same_log ? get_last_index(*entry) + 1 : 1};
  }
  start.first_later_index = std::max(
      start.first_later_index, replica.get_state().get_committed().get_split().creation_index + 1);
  ScanStart hinted_start;
  Decoder(cursor.hint)(hinted_start);
  if (cursor.hint == make_hint(cursor, hinted_start) &&
      hinted_start.boundary.position > start.boundary.position) {
    start = hinted_start;
  }
  const bool is_scanning = cursor.next_index <= raft.get_commit_index();
  const bool names_leader =
      replica.get_raft_leader() == nullptr || is_confirmed_leader(replica, cursor);
  return {{.cursor = std::move(cursor),
           .leader = names_leader ? raft.get_leader_node() : NodeId::None,
           .commit_index = raft.get_commit_index(),
           .last_index = raft.get_log().get_last_index()},
          start,
          is_scanning,
          raft.get_log().get_term_starts(raft.get_commit_index()),
          raft.get_logged_leaders(),
          replica.get_integrity().get_first_trusted_index()};
}

Status HistoryReader::add_query(ChangeQuery query, PageCallback callback) {
  if (jobs_.size() + pending_query_count_ == max_job_count) {
    return make_error(ErrorCode::Overloaded, "{} queries of the history wait", max_job_count);
  }
  for (const ChangeCursor& cursor : query.cursors) {
    // The reader may know a child before this node does.
    if (cursor.shard == environment_.shards.get_metadata_shard() ||
        to_integer(cursor.shard) > max_shard_count) {
      return make_error(ErrorCode::InvalidArgument, "shard={} is no data shard", cursor.shard);
    }
    if (query.filter.reads_entries) {
      LogIndex& index = archiver_indexes_[cursor.shard];
      index = std::max(index, cursor.next_index);
    }
  }
  const auto pending = std::make_shared<PendingQuery>(
      PendingQuery{std::move(query), std::move(callback), /*unanswered_count=*/1});
  const auto handle_answer = [this, pending] {
    if (--pending->unanswered_count == 0) {
      --pending_query_count_;
      add_job(std::move(pending->query), std::move(pending->callback));
    }
  };
  ++pending_query_count_;
  for (ChangeCursor& cursor : pending->query.cursors) {
    // A cursor beyond the log is either of a later leader, or of a log that was replaced.
    if (const Replica* const replica = replicas_.find_replica(cursor.shard);
        replica != nullptr && can_end_history(*replica) &&
        (!is_confirmed_leader(*replica, cursor) ||
         match_cursor(*replica, cursor) == AnchorMatch::Unknown)) {
      ++pending->unanswered_count;
      confirm_leader(cursor, handle_answer);
    }
  }
  handle_answer();
  return {};
}

// A deposed leader can serve for a while, and lacks the writes that its successor has acknowledged.
// A strong read completes only if a quorum is in the term of its reply after the read began (S5).
void HistoryReader::confirm_leader(ChangeCursor& cursor, std::function<void()> callback) {
  // The client's table has a split as soon as that has committed.
  if (const ShardTable& shards = environment_.client.get_shard_table();
      probe_keys_.size() != shards.get_id_count()) {
    probe_keys_ = shards.make_key_per_shard();
    probe_keys_.resize(shards.get_id_count());
  }
  const auto probe = std::make_shared<Request>();
  probe->get_field(std::string(history_probe_prefix) + probe_keys_[to_integer(cursor.shard)],
                   "end");
  environment_.client.send_control_request(
      {.kind = RequestKind::StrongRead,
       .shard = cursor.shard,
       .operations = probe->get_encoded_operations()},
      confirmation_timeout,
      [&cursor, probe, callback = std::move(callback)](const ClientReply& reply) {
        cursor.confirmed_term = reply.kind == ReplyKind::Executed ? reply.term : Term::None;
        callback();
      });
}

void HistoryReader::add_job(ChangeQuery query, PageCallback callback) {
  if (hint_secret_ == 0) {
    hint_secret_ = environment_.random.draw_bits();
  }
  Job job{.filter = std::move(query.filter),
          .batch = wal_.get_open_batch() - (wal_.get_open_buffer().is_empty() ? 1 : 0),
          .callback = std::move(callback)};
  for (const ChangeCursor& cursor : query.cursors) {
    if (const Replica* const replica = replicas_.find_replica(cursor.shard);
        replica != nullptr && replica->get_raft_state().get_commit_index() > 0) {
      add_shard(job, *replica, cursor);
    }
  }
  jobs_.push_back(std::move(job));
}

void HistoryReader::add_shard(Job& job, const Replica& replica, const ChangeCursor& cursor) const {
  const AnchorMatch match = match_cursor(replica, cursor);
  if (match == AnchorMatch::Different ||
      (match == AnchorMatch::Unknown && is_confirmed_leader(replica, cursor))) {
    COVER_BRANCH("L3_cursor_of_other_log");
    job.page.replaced_shards.push_back(cursor.shard);
  } else if (is_disputed(replica.get_hash_mismatch(), job.filter) ||
             (match == AnchorMatch::Unknown &&
              cursor.next_index <= replica.get_raft_state().get_commit_index())) {
    job.page.withheld_shards.push_back(cursor.shard);
  } else {
    job.scans[cursor.shard] = make_scan(replica, cursor, job.filter.start_time_ms);
    for (const SplitRecord& child : replica.get_state().get_committed().get_split().children) {
      if (!job.filter.reads_entries &&
          (!job.filter.is_whole_key || child.range.has_hash(get_key_hash(job.filter.key_prefix)))) {
        job.page.children.push_back(
            {cursor.shard, environment_.shards.get_child(child.number), child.index});
      }
    }
    if (const ShardLeader* const leader = replica.get_leader()) {
      job.page.leaders.push_back(
          {cursor.shard, replica.get_term(),
           find_first_lock_index(leader->get_latest().get_locks(), job.filter)});
    }
  }
}

// Both waits grow when the disk or the event loop is busy, so the reads yield to requests.
Instant HistoryReader::start_job() {
  const Instant now = environment_.clock.get_time();
  if (wal_.get_durable_batch() < jobs_.front().batch) {
    return Instant::max();
  }
  if (now < next_read_time_) {
    return next_read_time_;
  }
  const WalBoundary wal_end = wal_.get_durable_end();
  WalBoundary start = wal_end;
  for (const auto& [shard, scan] : jobs_.front().scans) {
    if (scan.is_scanning && scan.start.boundary.position < start.position) {
      start = scan.start.boundary;
    }
  }
  const auto finish_read = [this, now, wal_end](const WalSlice& slice) {
    is_reading_ = false;
    scan_slice(jobs_.front(), slice, wal_end);
    finish_job();
    environment_.clock.refresh_time();
    next_read_time_ = now + std::min(time_share_divisor * (environment_.clock.get_time() - now),
                                     max_read_interval);
  };
  if (start == wal_end) {
    finish_read({.end = wal_end});
    return now;
  }
  is_reading_ = true;
  wal_.read_slice(start, std::min(environment_.settings.wal_segment_bytes / 4, max_slice_bytes),
                  finish_read);
  return Instant::max();
}

void HistoryReader::scan_slice(Job& job, const WalSlice& slice, const WalBoundary& wal_end) {
  for (auto& [shard, scan] : job.scans) {
    scan.is_scanning &= scan.start.boundary.position <= slice.end.position;
  }
  std::vector<WalEntries> records;  // Of one batch, whose time follows them.
  std::forward_list<std::string> buffers;
  const auto scan_records = [&](std::int64_t time_ms) {
    for (const WalEntries& record : records) {
      if (const auto item = job.scans.find(record.shard); item != job.scans.end()) {
        scan_run(job, item->second, record.run, time_ms);
      }
    }
    records.clear();
  };
  std::string_view frames = slice.frames.get_view();
  while (const std::optional<std::string_view> payload = take_frame(frames)) {
    if (const std::optional<WalEntries> record = decode_wal_entries(*payload, buffers)) {
      records.push_back(*record);
    } else if (get_frame_type<std::uint8_t>(*payload) == WalTime::type) {
      scan_records(environment_.cluster_clock.get_corrections().correct_time(
          decode_trusted<WalTime>(payload->substr(1)).time_ms));
    }
  }
  scan_records(0);
  WalBoundary end = slice.end;
  if (slice.is_next_unreadable) {  // The indexes then show which entries are missing.
    const auto entry = std::ranges::find_if(history_.get_index(), [&](const WalIndexEntry& other) {
      return other.boundary.position > end.position;
    });
    end = entry == history_.get_index().end() ? wal_end : entry->boundary;
  }
  for (auto& [shard, scan] : job.scans) {
    // The slice is read again once its pending entries have committed.
    if (scan.is_scanning &&
        !(scan.has_pending_entry && scan.cursor.next_index > scan.commit_index)) {
      scan.start.boundary = end;
      if (end.position >= wal_end.position) {
        finish_at_wal_end(scan, environment_.cluster_clock.get_history_time_ms());
      }
    }
  }
}

// Y1. The WAL also has entries that were replaced, that are pending, and that a checkpoint
// repeated.
void HistoryReader::scan_run(Job& job, ShardScan& scan, EntryRun run, std::int64_t time_ms) {
  LogIndex& next_index = scan.cursor.next_index;
  // L4: the entries from a bad one on are a gap, for which the reader asks the other replicas.
  cut_run_at_bad_entry(scan.cursor.shard, run, std::max<LogIndex>(next_index, 1) - 1);
  LogIndex index = run.previous.index;
  const char* item_end = run.entries.data();
  EntryRun selected{.term = run.term};
  for (Decoder decoder(run.entries); scan.is_scanning && !decoder.is_at_end();) {
    std::string_view entry;
    decoder(entry);
    const char* const item_begin = std::exchange(item_end, entry.data() + entry.size());
    if (++index > scan.commit_index) {
      scan.has_pending_entry = true;
      resolve_start_time(scan);
      break;
    }
    const Term committed_term = scan.get_position(index).term;
    if (run.term != committed_term) {
      COVER_BRANCH("Y1_replaced_entry_skipped");
      break;
    }
    if (index < scan.first_trusted_index) {
      continue;
    }
    if (next_index == 0) {
      next_index = std::min(index, scan.start.first_later_index);
    }
    if (index > next_index) {
      scan.gap = {next_index, index, time_ms};
      scan.is_scanning = false;
    } else if (index == next_index) {
      ++next_index;
      if (!job.filter.reads_entries) {
        add_writes(job, {scan.cursor.shard, index, time_ms}, decode_trusted<Entry>(entry));
      } else if (selected.entries.empty()) {
        selected = {scan.get_position(index - 1), run.term, {item_begin, item_end}};
      } else {
        selected.entries = {selected.entries.data(), item_end};
      }
    }
  }
  if (!selected.entries.empty()) {
    encode_fields(job.writes, LoggedRun{scan.cursor.shard, selected});
  }
}

void HistoryReader::add_writes(Job& job, LoggedWrite write, const Entry& entry) {
  if (entry.effects.empty() ||
      (write.time_ms != 0 && write.time_ms < job.filter.start_time_ms &&
       write.time_ms < environment_.cluster_clock.find_first_doubtful_time_ms())) {
    return;
  }
  if (entry.kind == EntryKind::ExpireRecord) {
    write.source = WriteSource::Expiry;
  } else {
    write.source = entry.kind == EntryKind::CausalWrite ? WriteSource::Causal : WriteSource::Strong;
    write.transaction = entry.kind == EntryKind::Decision
                            ? decode_trusted<DecisionDetail>(entry.detail).transaction
                            : TransactionId{write.shard, entry.id};
  }
  change_reader_.visit_changes(
      entry, [&](std::string_view key) { return is_selected(job.filter, key); },
      [&](std::string_view key, std::vector<ChangeView>& changes) {
        write.key = key;
        write.changes.swap(changes);
        encode_fields(job.writes, write);
        write.changes.swap(changes);
      });
}

void HistoryReader::resolve_start_time(ShardScan& scan) {
  if (scan.cursor.next_index == 0) {
    scan.cursor.next_index = std::min(scan.start.first_later_index, scan.commit_index + 1);
    scan.start = {};  // A pending entry may precede the scanned part.
  }
}

// Y2. A committed entry that has not been found came with a snapshot, or is no longer retained.
void HistoryReader::finish_at_wal_end(ShardScan& scan, std::int64_t time_ms) {
  resolve_start_time(scan);
  if (scan.cursor.next_index <= scan.commit_index) {
    scan.gap = {scan.cursor.next_index, scan.commit_index + 1, time_ms};
  }
}

void HistoryReader::finish_job() {
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  ChangePage& page = job.page;
  page.writes = job.writes.get_view();
  for (auto& [shard, scan] : job.scans) {
    // A replica that is behind the cursor returns it with its anchor. A follower that had yet to
    // apply the leader's boot id has made an anchor without one.
    const LogAnchor& anchor = scan.cursor.anchor;
    if (const LogIndex index = scan.cursor.next_index;
        index != 0 && index - 1 <= scan.commit_index &&
        (index - 1 != anchor.position.index || anchor.leader_boot_id == BootId::None)) {
      scan.cursor.anchor = make_log_anchor(scan.term_leaders, scan.get_position(index - 1));
    }
    if (const LogIndex index = scan.gap.end_index; index != 0) {
      scan.gap.anchor = make_log_anchor(scan.term_leaders, scan.get_position(index - 1));
    }
    scan.cursor.hint = make_hint(scan.cursor, scan.start);
    page.shards.push_back(std::move(scan));
  }
  job.callback(encode_to_string(page));
}

}  // namespace tandemkv
