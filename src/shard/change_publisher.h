#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <string>
#include <string_view>

#include "common/string_map.h"
#include "shard/log_retention.h"
#include "shard/request/reply_queue.h"
#include "shard/state/entry_changes.h"
#include "shard/state/shard_state.h"
#include "shard/time/expiry_scanner.h"

namespace tandemkv {

// Sends the committed changes of a leader's shard to the connections that subscribe to their keys
// (Z1 to Z8). It queues nothing: a stream that falls behind is only an index into the log.
class ChangePublisher {
 public:
  ChangePublisher(const ShardEnvironment& environment, const RaftState& raft, RaftLeader& leader,
                  const ShardState& state, const Executor& executor, ReplyQueue& replies,
                  ExpiryScanner& expiry_scanner, LogRetention& retention);
  ChangePublisher(const ChangePublisher&) = delete;
  ChangePublisher& operator=(const ChangePublisher&) = delete;
  ~ChangePublisher();

  [[nodiscard]] bool has_streams() const { return !streams_.empty(); }

  // Precondition: request is a valid Subscribe, and the leader serves and has admitted its epoch.
  void handle_request(ConnectionId connection, const ClientRequest& request);
  // Z8. Call after a request may have appended entries.
  void expedite_new_entries();
  // Call whenever the commit index has risen, before the log is trimmed.
  void handle_commit();
  // Serves the lagging streams. Returns the work that was done.
  std::size_t run_slice(std::size_t max_work);
  void run_timers();
  // Tells every client to resume elsewhere. It does not use the RaftLeader, which may be destroyed.
  void end_streams();

 private:
  enum class StreamState : std::uint8_t {
    Incomplete,  // More keys will follow before it resumes.
    Live,        // It gets each entry at its commit.
    Lagging,
    Replaying,  // A lagging stream during run_slice.
  };

  struct Stream {
    ConnectionId connection = ConnectionId::None;
    StreamState state = StreamState::Incomplete;
    LogIndex admitted_index = 0;    // It gets all notices of an entry, or none.
    LogIndex sent_index = 0;        // Unless it is live: it has every entry up to this one.
    std::size_t blocked_bytes = 0;  // The size of the notice for which it last had no capacity.
    std::uint64_t sequence = 0;
    Instant expiry_time;
    absl::flat_hash_set<std::string_view> keys;  // Views of the keys of subscribers_.
  };

  // One run over consecutive entries, for the streams that are in `state`.
  struct Pass {
    StreamState state = StreamState::Live;
    std::size_t max_work = 0;  // Beyond it, streams lag.
    std::size_t work = 0;
    std::size_t output_bytes = 0;
  };

  // Returns null if update is out of sequence.
  Stream* find_or_reset_stream(ConnectionId connection, const SubscriptionUpdate& update);
  // Returns false if the log lacks entries that the stream needs, which it then skips.
  bool resume_stream(Stream& stream);
  // A stream that lacks this entry, or an earlier one, has a gap.
  [[nodiscard]] LogIndex get_unavailable_index() const {
    return std::max(raft_.get_log().get_base_index(), bad_index_);
  }
  void describe_splits(const SubscriptionUpdate& update, SubscriptionResult& result) const;
  void announce_split(LogIndex index, const Pass& pass);
  void add_key(Stream& stream, std::string_view key);
  void remove_subscriber(const Stream& stream, std::string_view key);
  void erase_stream(Stream& stream);
  void end_stream(Stream& stream);
  void mark_lagging(Stream& stream, LogIndex sent_index);
  [[nodiscard]] bool has_output_capacity(const Stream& stream, std::size_t notice_bytes,
                                         const Pass& pass) const;
  void publish_entry(LogIndex index, Pass& pass);
  void send_notice(Stream& stream, LogIndex index, std::string_view frame, Pass& pass);
  [[nodiscard]] Duration get_renewal_interval() const;
  void extend_retention();
  // Raises the resume index of each live stream to published_index_.
  void announce_progress();
  // Returns the last time at which the link to a member went up or down.
  [[nodiscard]] Instant get_link_change_time() const;

  const ShardEnvironment& environment_;
  const RaftState& raft_;
  RaftLeader& leader_;
  const ShardState& state_;
  const Executor& executor_;
  ReplyQueue& replies_;
  ExpiryScanner& expiry_scanner_;
  LogRetention& retention_;
  const Term term_;
  Reservation memory_;
  LogIndex published_index_;  // The live streams have every entry up to it.
  LogIndex bad_index_ = 0;    // L4: the last entry that has changed since its commit.
  LogIndex examined_index_;   // By expedite_new_entries.
  StringMap<absl::btree_map<ConnectionId, Stream*>> subscribers_;  // By key.
  std::map<ConnectionId, Stream> streams_;
  absl::btree_map<ConnectionId, Stream*> lagging_streams_;
  EntryChangeReader change_reader_;
  Instant next_retention_time_;
  std::pair<Position, Instant> announced_members_;  // The view and get_link_change_time.
};

}  // namespace tandemkv
