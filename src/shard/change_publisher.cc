#include "shard/change_publisher.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "common/instrumentation.h"
#include "common/keys.h"
#include "shard/messages.h"

namespace tandemkv {
namespace {

using std::chrono::seconds;

// Estimates of the containers' memory, with a check of the deadline and without the bytes of a key.
constexpr std::size_t stream_bytes = 192;
constexpr std::size_t key_bytes = 240;
constexpr std::size_t subscription_bytes = 56;

// A renewal is how a client notices a silent leader. This many per second take 1% of a core.
constexpr std::uint64_t max_renewal_rate = 4096;
constexpr std::uint64_t max_renewal_seconds = 8;
// Covers an election, and the client's search for its winner.
constexpr Duration failover_allowance = seconds(5);
// A stream that is not renewed belongs to a closed connection, or to a client that is stopped.
constexpr Duration stream_timeout = 4 * seconds(max_renewal_seconds);
constexpr Duration retention_notice_interval = seconds(1);

// Replies queue behind notices, so this is small: a millisecond at 8 Gbit/s.
constexpr std::size_t max_queued_bytes = mebibyte;
constexpr std::size_t entry_work = 3;
constexpr std::size_t notice_work = 1;
// The slices that the notices of one commit may take at once.
constexpr std::size_t live_slice_count = 16;

}  // namespace

ChangePublisher::ChangePublisher(const ShardEnvironment& environment, const RaftState& raft,
                                 RaftLeader& leader, const ShardState& state,
                                 const Executor& executor, ReplyQueue& replies,
                                 ExpiryScanner& expiry_scanner, LogRetention& retention)
    : environment_(environment),
      raft_(raft),
      leader_(leader),
      state_(state),
      executor_(executor),
      replies_(replies),
      expiry_scanner_(expiry_scanner),
      retention_(retention),
      term_(leader.get_term()),
      memory_(environment.memory_budget.reserve_bytes(MemoryPool::Subscriptions, 0)),
      published_index_(raft.get_commit_index()),
      examined_index_(published_index_),
      announced_members_(raft.get_last_view().position, get_link_change_time()) {
  extend_retention();
}

ChangePublisher::~ChangePublisher() {
  environment_.counters.subscription_stream_count -= streams_.size();
}

Duration ChangePublisher::get_renewal_interval() const {
  return seconds(std::min(
      std::bit_ceil(environment_.counters.subscription_stream_count / max_renewal_rate + 1),
      max_renewal_seconds));
}

void ChangePublisher::extend_retention() {
  const Instant now = environment_.clock.get_time();
  const Duration duration = get_renewal_interval() + failover_allowance;
  next_retention_time_ = now + retention_notice_interval;
  retention_.extend_retention(now, duration);
  for (const Member& member : raft_.get_last_view().members) {
    if (member.node != environment_.node_id) {
      environment_.peers.send_message(
          member.node,
          RetentionNotice{raft_.get_shard(), static_cast<std::uint32_t>(duration.count() / 1000)});
    }
  }
}

// Z4. A request can wait for its admission while the client repeats it, or sends a later one.
ChangePublisher::Stream* ChangePublisher::find_or_reset_stream(ConnectionId connection,
                                                               const SubscriptionUpdate& update) {
  const auto item = streams_.find(connection);
  if (!update.is_reset) {
    return item != streams_.end() && update.sequence == item->second.sequence + 1 ? &item->second
                                                                                  : nullptr;
  }
  if (item != streams_.end()) {
    if (update.sequence <= item->second.sequence) {
      return nullptr;
    }
    erase_stream(item->second);
  }
  ++environment_.counters.subscription_stream_count;
  memory_.set_byte_count(memory_.get_byte_count() + stream_bytes);
  return &(streams_[connection] = {.connection = connection, .sent_index = update.resume_index});
}

void ChangePublisher::handle_request(ConnectionId connection, const ClientRequest& request) {
  SubscriptionUpdate update;
  Decoder(request.operations)(update);
  // L3. The client knows no later leader (R1), so this one has every entry that it has received.
  if (update.is_reset &&
      state_.match_anchor(update.anchor, update.resume_index) != AnchorMatch::Same) {
    COVER_BRANCH("L3_subscription_of_other_log");
    replies_.send_reply(
        {connection, request.tag},
        {.kind = ReplyKind::Committed,
         .result = encode_to_string(SubscriptionResult{.has_gap = true, .has_other_log = true})});
    return;
  }
  const bool is_full = environment_.memory_budget.is_full(MemoryPool::Subscriptions);
  Stream* const stream = find_or_reset_stream(connection, update);
  if (stream == nullptr) {
    COVER_BRANCH("Z4_update_out_of_sequence");
    replies_.send_reply({connection, request.tag},
                        {.kind = ReplyKind::Committed, .outcome = ErrorCode::Conflict});
    return;
  }
  stream->sequence = update.sequence;
  stream->expiry_time = environment_.clock.get_time() + stream_timeout;
  for (const std::string_view key : update.removed_keys) {
    if (stream->keys.erase(key) != 0) {
      remove_subscriber(*stream, key);
    }
  }
  SubscriptionResult result{
      .is_refused = is_full,
      .renewal_interval_ms = static_cast<std::uint32_t>(get_renewal_interval().count() / 1000),
      .anchor = make_log_anchor(raft_.get_logged_leaders(),
                                raft_.get_log().get_position(raft_.get_commit_index()))};
  if (!result.is_refused) {
    for (const std::string_view key : update.added_keys) {
      add_key(*stream, key);
    }
  }
  if (stream->state == StreamState::Incomplete && !update.has_more) {
    result.has_gap = !resume_stream(*stream);
  }
  describe_splits(update, result);
  result.sent_index = stream->state == StreamState::Live ? published_index_ : stream->sent_index;
  replies_.send_reply({connection, request.tag},
                      {.kind = ReplyKind::Committed, .result = encode_to_string(result)});
  if (stream->keys.empty() && !update.has_more) {
    erase_stream(*stream);
  }
}

// SP8. A gap can pass over the split entry, which would have made the client send its keys again.
void ChangePublisher::describe_splits(const SubscriptionUpdate& update,
                                      SubscriptionResult& result) const {
  const SplitState& split = executor_.get_latest().get_split();
  if (split.index == 0 ||
      (!result.has_gap && std::ranges::none_of(update.added_keys, [&](std::string_view key) {
        return split.has_moved_key(key);
      }))) {
    return;
  }
  for (const SplitRecord& child : split.children) {
    if (child.index <= published_index_) {
      result.children.push_back(child);
      result.split_hashes.assign(split.split_hashes.begin(),
                                 split.split_hashes.begin() + child.number);
    }
  }
}

// SP8. The client resets its stream at the split entry, and the result tells it where keys
// continue.
void ChangePublisher::announce_split(LogIndex index, const Pass& pass) {
  for (const auto& [connection, stream] : streams_) {
    if (stream.state == pass.state &&
        (pass.state == StreamState::Live || stream.sent_index < index)) {
      COVER_BRANCH("SP8_stream_reaches_split");
      environment_.transport.send_message(
          connection,
          ChangeNotice{raft_.get_shard(), term_, Epoch::None, index + 1, result_record_prefix});
      environment_.transport.send_message(connection, ChangeNotice{raft_.get_shard(), term_});
    }
  }
}

// Z3.
bool ChangePublisher::resume_stream(Stream& stream) {
  stream.state = StreamState::Live;
  if (stream.sent_index == 0 || stream.sent_index >= published_index_) {
    return true;
  }
  // The earlier entries of a record that differs may be those of a wrong version (D4).
  const auto is_disputed = [&](std::string_view key) {
    return executor_.get_hash_mismatch().may_differ(key);
  };
  // Z9: no notice describes the cells that a standby has received.
  const bool precedes_role = stream.sent_index < executor_.get_latest().get_role_index();
  if (stream.sent_index < get_unavailable_index() || precedes_role ||
      std::ranges::any_of(stream.keys, is_disputed)) {
    COVER_BRANCH("Z3_gap_reported");
    ++environment_.counters.subscription_gaps;
    return false;
  }
  COVER_BRANCH("Z3_stream_resumed");
  mark_lagging(stream, stream.sent_index);
  return true;
}

void ChangePublisher::add_key(Stream& stream, std::string_view key) {
  const auto [item, is_new_key] = subscribers_.try_emplace(std::string(key));
  if (is_new_key) {
    expiry_scanner_.schedule_check(key, environment_.cluster_clock.get_bounds().earliest_ms);
  }
  if (item->second.try_emplace(stream.connection, &stream).second) {
    stream.keys.insert(item->first);
    memory_.set_byte_count(memory_.get_byte_count() + subscription_bytes +
                           (is_new_key ? key_bytes + 2 * key.size() : 0));
  }
}

void ChangePublisher::remove_subscriber(const Stream& stream, std::string_view key) {
  const auto item = subscribers_.find(key);
  item->second.erase(stream.connection);
  memory_.set_byte_count(memory_.get_byte_count() - subscription_bytes -
                         (item->second.empty() ? key_bytes + 2 * key.size() : 0));
  if (item->second.empty()) {
    expiry_scanner_.cancel_check(key);
    subscribers_.erase(item);
  }
}

void ChangePublisher::erase_stream(Stream& stream) {
  for (const std::string_view key : stream.keys) {
    remove_subscriber(stream, key);
  }
  --environment_.counters.subscription_stream_count;
  memory_.set_byte_count(memory_.get_byte_count() - stream_bytes);
  const ConnectionId connection = stream.connection;
  lagging_streams_.erase(connection);
  streams_.erase(connection);
}

void ChangePublisher::end_stream(Stream& stream) {
  environment_.transport.send_message(stream.connection, ChangeNotice{raft_.get_shard(), term_});
  erase_stream(stream);
}

// Z3. A client takes the index before that of any notice as its resume index, and cannot subscribe
// to this key.
void ChangePublisher::announce_progress() {
  for (const auto& [connection, stream] : streams_) {
    if (stream.state == StreamState::Live && has_output_capacity(stream, 0, {})) {
      environment_.transport.send_message(
          connection, ChangeNotice{raft_.get_shard(), term_, Epoch::None, published_index_ + 1,
                                   result_record_prefix});
    }
  }
}

Instant ChangePublisher::get_link_change_time() const {
  Instant time;
  for (const Member& member : raft_.get_last_view().members) {
    time = std::max(time, environment_.peers.get_peer(member.node).change_time);
  }
  return time;
}

void ChangePublisher::end_streams() {
  announce_progress();
  for (const auto& [connection, stream] : streams_) {
    environment_.transport.send_message(connection, ChangeNotice{raft_.get_shard(), term_});
  }
}

void ChangePublisher::mark_lagging(Stream& stream, LogIndex sent_index) {
  stream.state = StreamState::Lagging;
  stream.sent_index = sent_index;
  lagging_streams_.try_emplace(stream.connection, &stream);
  environment_.work_scheduler.schedule_slice(raft_.get_shard());
}

// Z6. Notices leave half of the pool to replies. Once slow subscribers have filled the other half,
// a connection that keeps up still gets small notices.
bool ChangePublisher::has_output_capacity(const Stream& stream, std::size_t notice_bytes,
                                          const Pass& pass) const {
  const std::size_t limit = environment_.memory_budget.get_limit(MemoryPool::Output);
  const std::size_t used_bytes =
      environment_.memory_budget.get_used_bytes(MemoryPool::Output) + pass.output_bytes;
  const std::size_t queued_bytes = environment_.transport.get_queued_bytes(stream.connection);
  return queued_bytes + notice_bytes <= environment_.settings.large_value_bytes ||
         (queued_bytes < std::min(max_queued_bytes, limit / 64) &&
          (used_bytes + notice_bytes <= limit / 2 || used_bytes < limit / 8));
}

void ChangePublisher::send_notice(Stream& stream, LogIndex index, std::string_view frame,
                                  Pass& pass) {
  if (stream.admitted_index != index &&
      (pass.work >= pass.max_work || !has_output_capacity(stream, frame.size(), pass))) {
    COVER_BRANCH("Z6_stream_lags");
    stream.blocked_bytes = frame.size();
    mark_lagging(stream, index - 1);
    return;
  }
  stream.admitted_index = index;
  pass.work += notice_work + frame.size() / bytes_per_work_unit;
  if (ByteBuffer* const output = environment_.transport.get_output(stream.connection)) {
    output->append_bytes(frame);
    pass.output_bytes += frame.size();
    ++environment_.counters.change_notices;
  } else {
    stream.expiry_time = {};
  }
}

void ChangePublisher::publish_entry(LogIndex index, Pass& pass) {
  pass.work += entry_work;
  const auto is_subscribed = [&](std::string_view key) {
    ++pass.work;
    return subscribers_.contains(key);
  };
  const auto publish_record = [&](std::string_view key, std::vector<ChangeView>& changes) {
    for (const ChangeView& change : changes) {
      if (change.kind == ChangeKind::SetExpiry && pass.state == StreamState::Live) {
        expiry_scanner_.schedule_check(key, change.integer);
      }
    }
    ByteBuffer& frame = environment_.scratch.encoded_record;
    frame.clear_contents();
    ChangeNotice notice{raft_.get_shard(), term_, leader_.get_served_epoch(), index, key};
    notice.changes.swap(changes);
    append_frame(frame, notice);
    notice.changes.swap(changes);
    for (const auto& [connection, stream] : subscribers_.find(key)->second) {
      if (stream->state == pass.state &&
          (pass.state == StreamState::Live || stream->sent_index < index)) {
        send_notice(*stream, index, frame.get_view(), pass);
      }
    }
  };
  const auto entry = decode_trusted<Entry>(raft_.get_log().get_entry(index));
  change_reader_.visit_changes(entry, is_subscribed, publish_record);
  if (entry.kind == EntryKind::Split) [[unlikely]] {
    announce_split(index, pass);
  } else if (entry.kind == EntryKind::SetRole) [[unlikely]] {
    // Z9: each client resets its stream, and is refused or gets a gap.
    for (const auto& [connection, stream] : streams_) {
      environment_.transport.send_message(connection, ChangeNotice{raft_.get_shard(), term_});
    }
  }
}

void ChangePublisher::expedite_new_entries() {
  const Log& log = raft_.get_log();
  for (examined_index_ = std::max(examined_index_, raft_.get_commit_index());
       examined_index_ < log.get_last_index();) {
    visit_effects(decode_trusted<Entry>(log.get_entry(++examined_index_)).effects,
                  [&](const Effect& effect, bool is_new_record) {
                    if (is_new_record && subscribers_.contains(effect.key)) {
                      leader_.expedite_commit(examined_index_);
                    }
                  });
  }
}

// Z1.
void ChangePublisher::handle_commit() {
  Pass pass{StreamState::Live, live_slice_count * environment_.work_scheduler.get_slice_work()};
  while (published_index_ < raft_.get_commit_index()) {
    publish_entry(++published_index_, pass);
  }
}

// One pass serves all streams that have capacity, since a failover leaves all at similar indexes.
std::size_t ChangePublisher::run_slice(std::size_t max_work) {
  Pass pass{StreamState::Replaying, SIZE_MAX};
  std::vector<Stream*> streams;
  std::vector<Stream*> trimmed_streams;
  LogIndex index = published_index_;
  for (const auto& [connection, stream] : lagging_streams_) {
    if (stream->sent_index < get_unavailable_index()) {
      trimmed_streams.push_back(stream);
    } else if (has_output_capacity(*stream, stream->blocked_bytes, pass)) {
      stream->state = StreamState::Replaying;
      index = std::min(index, stream->sent_index);
      streams.push_back(stream);
    }
  }
  // The second term amortizes the loop above.
  const std::size_t pass_work = max_work + 4 * lagging_streams_.size();
  while (index < published_index_ && pass.work <= pass_work) {
    if (raft_.find_bad_entry(index + 1, index + 1) != 0) [[unlikely]] {
      bad_index_ = index + 1;
      raft_.report_bad_entry(bad_index_, "its own log");
      break;
    }
    publish_entry(++index, pass);
  }
  for (Stream* stream : streams) {
    if (stream->state != StreamState::Replaying) {
      continue;
    }
    stream->blocked_bytes = 0;
    if (index == published_index_) {
      stream->state = StreamState::Live;
      lagging_streams_.erase(stream->connection);
    } else {
      mark_lagging(*stream, std::max(stream->sent_index, index));
    }
  }
  for (Stream* stream : trimmed_streams) {
    COVER_BRANCH("Z6_slow_stream_ended");
    end_stream(*stream);
  }
  return pass.work;
}

void ChangePublisher::run_timers() {
  if (!lagging_streams_.empty()) {
    environment_.work_scheduler.schedule_slice(raft_.get_shard());
  }
  // Z3: a member that is new or has restarted retains no earlier entry.
  if (const std::pair members(raft_.get_last_view().position, get_link_change_time());
      std::exchange(announced_members_, members) != members) {
    extend_retention();
    announce_progress();
  }
  const Instant now = environment_.clock.get_time();
  if (now < next_retention_time_) {
    return;
  }
  extend_retention();
  for (auto item = streams_.begin(); item != streams_.end();) {
    if (Stream& stream = (item++)->second; now >= stream.expiry_time) {
      end_stream(stream);
    }
  }
}

}  // namespace tandemkv
