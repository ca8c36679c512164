#include "worker/wal_catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "common/instrumentation.h"
#include "raft/wal_records.h"

namespace tandemkv {
namespace {

constexpr Duration poll_interval = std::chrono::milliseconds(1);
constexpr std::size_t window_slice_count = 4;  // Read ahead of a link's window.

}  // namespace

std::size_t WalCatchUp::get_slice_bytes() const {
  return std::min(environment_.settings.wal_segment_bytes / 4, mebibyte);
}

std::vector<WalCatchUp::Receiver> WalCatchUp::collect_receivers() {
  std::vector<Receiver> receivers;
  for (const Replica* replica : replicas_.get_replicas()) {
    RaftLeader* const leader = replica->get_raft_leader();
    if (leader == nullptr) {
      continue;
    }
    for (FollowerLink& link : leader->get_progress().get_links()) {
      if (link.node == environment_.node_id || !link.needs_wal_entries() ||
          !environment_.peers.get_peer(link.node).is_alive) {
        continue;
      }
      const LogIndex index = link.get_next_index();
      const WalBoundary* const start = history_.find_start(*replica, index);
      // An empty or damaged replica needs all cells, which a snapshot reads without other shards.
      if (start == nullptr || index == 1 || (is_damaged(link.condition) && !link.is_streaming()) ||
          environment_.settings.retained_wal_bytes == 0) {
        link.skip_wal_entries();
        continue;
      }
      link.wal_stream.follow_progress(link.match_index, index);
      link.wal_stream.advance_cursor(*start, index);
      receivers.push_back({replica->get_shard(), leader, &link});
    }
  }
  return receivers;
}

void WalCatchUp::remove_congested_receivers(std::vector<Receiver>& receivers,
                                            std::size_t slice_count) const {
  std::erase_if(receivers, [&](const Receiver& receiver) {
    return environment_.peers.get_peer(receiver.link->node).window->get_queued_bytes() >=
           slice_count * get_slice_bytes();
  });
}

void WalCatchUp::start_read() {
  poll_time_ = Instant::max();
  // W6: a snapshot replaces a read that does not return.
  if (is_reading_ && environment_.clock.get_time() - read_start_time_ >
                         environment_.settings.get_stall_timeout()) {
    for (const Receiver& receiver : collect_receivers()) {
      receiver.link->skip_wal_entries();
    }
  }
  std::vector<Receiver> receivers = is_reading_ ? std::vector<Receiver>() : collect_receivers();
  if (receivers.empty() || !environment_.work_scheduler.may_run(Activity::WalCatchUp)) {
    return;
  }
  remove_congested_receivers(receivers, window_slice_count);
  WalBoundary start = wal_.get_durable_end();
  for (const Receiver& receiver : receivers) {
    const WalBoundary& cursor = receiver.link->wal_stream.get_cursor();
    start = cursor.position < start.position ? cursor : start;
  }
  // Followers can commit an entry before it is durable here.
  if (start == wal_.get_durable_end()) {
    poll_time_ = environment_.clock.get_time() + poll_interval;
    return;
  }
  is_reading_ = true;
  read_start_time_ = environment_.clock.get_time();
  wal_.read_slice(start, get_slice_bytes(), [this, start](const WalSlice& slice) {
    is_reading_ = false;
    poll_time_ = environment_.clock.get_time();
    // The rate limits the gain on the WAL's end, so that a follower catches up under any load.
    const std::uint64_t read_bytes =
        wal_.count_bytes_from(start.position) - wal_.count_bytes_from(slice.end.position);
    const std::uint64_t written_bytes =
        wal_.count_bytes_from(std::exchange(previous_wal_end_, wal_.get_durable_end().position));
    environment_.work_scheduler.charge_activity(
        Activity::WalCatchUp,
        static_cast<std::int64_t>(read_bytes - std::min(read_bytes, written_bytes)));
    send_slice(start.position, slice);
    if (slice.is_next_unreadable) {
      COVER_BRANCH("W1_wal_unreadable");
      spdlog::warn(
          "node {} cannot read the batch at offset {} of WAL segment {}; followers that need it "
          "get a snapshot",
          environment_.node_id, slice.end.position.offset, slice.end.position.segment);
      history_.discard_through(slice.end.position);
    }
  });
}

void WalCatchUp::send_slice(WalPosition start, const WalSlice& slice) {
  std::vector<Receiver> receivers = collect_receivers();
  // The higher limit keeps nodes of similar speed on the same reads.
  remove_congested_receivers(receivers, 2 * window_slice_count);
  std::erase_if(receivers, [&](const Receiver& receiver) {
    const WalPosition cursor = receiver.link->wal_stream.get_cursor().position;
    return cursor < start || cursor >= slice.end.position;
  });
  std::map<ShardId, std::vector<EntryRun>> runs;
  for (const Receiver& receiver : receivers) {
    runs.try_emplace(receiver.shard);
  }
  std::forward_list<std::string> buffers;
  std::string_view frames = slice.frames.get_view();
  while (const std::optional<std::string_view> payload = take_frame(frames)) {
    if (const std::optional<WalEntries> record = decode_wal_entries(*payload, buffers)) {
      if (const auto item = runs.find(record->shard); item != runs.end()) {
        item->second.push_back(record->run);
      }
    }
  }
  for (const auto& [shard, leader, link] : receivers) {
    leader->send_wal_runs(*link, runs[shard]);
    // Otherwise the slice may have entries that were not sent, since they are still in memory.
    if (link->needs_wal_entries()) {
      link->wal_stream.advance_cursor(slice.end, link->get_next_index());
    }
  }
}

}  // namespace tandemkv
