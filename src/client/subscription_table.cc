#include "client/subscription_table.h"

#include <algorithm>
#include <utility>

#include "client/rollback_detector.h"
#include "common/check.h"
#include "common/instrumentation.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

using std::chrono::milliseconds;

// An update that times out is repeated as a reset. Only a call with a deadline learns of refusals.
constexpr Duration update_timeout = milliseconds(max_leader_wait_ms);
constexpr Duration initial_retry_delay = milliseconds(2);
constexpr Duration max_retry_delay = milliseconds(250);
constexpr Duration min_renewal_interval = milliseconds(100);
constexpr Duration max_renewal_phase = std::chrono::minutes(1);

Status make_closed_error() { return {ErrorCode::Unavailable, "the client was closed"}; }

}  // namespace

SubscriptionTable::SubscriptionTable(ClientContext& context, ShardCaller& caller,
                                     SplitHandler add_splits)
    : context_(context),
      caller_(caller),
      add_splits_(std::move(add_splits)),
      renewal_phase_(context.random() % max_renewal_phase.count()) {
  request_timer_.callback = [this] { apply_requests(); };
}

void SubscriptionTable::subscribe_key(SubscriptionId id, std::string key,
                                      NotificationCallback callback) {
  new_subscriptions_.try_emplace(id, std::move(key), std::move(callback));
  context_.timers.schedule_now(request_timer_);
}

void SubscriptionTable::cancel_subscription(SubscriptionId id) {
  if (const auto item = locations_.find(id); item != locations_.end()) {
    item->second.topic->subscribers[item->second.subscriber_index].is_cancelled = true;
    cancelled_ids_.push_back(id);
    context_.timers.schedule_now(request_timer_);
  } else {
    // The destructor of the callback may cancel another subscription.
    const auto node = new_subscriptions_.extract(id);
  }
}

void SubscriptionTable::apply_requests() {
  // Those that the callbacks add wait for the next call.
  for (std::size_t count = new_subscriptions_.size(); count > 0 && !new_subscriptions_.empty();
       --count) {
    auto node = new_subscriptions_.extract(new_subscriptions_.begin());
    add_subscriber(node.key(), std::move(node.mapped().first), std::move(node.mapped().second));
  }
  for (const SubscriptionId id : std::exchange(cancelled_ids_, {})) {
    remove_subscriber(id);
  }
}

SubscriptionTable::Stream& SubscriptionTable::open_stream(std::string_view key) {
  const ShardId shard = context_.shards.get_key_shard(key);
  for (ShardId ancestor = shard; context_.shards.is_child(ancestor);) {
    ancestor = context_.shards.get_parent(ancestor);
    if (const auto item = streams_.find(ancestor);
        item != streams_.end() && item->second.topics.contains(key)) {
      return item->second;
    }
  }
  return open_stream(shard);
}

SubscriptionTable::Stream& SubscriptionTable::open_stream(ShardId shard) {
  const auto [item, is_new] = streams_.try_emplace(shard);
  Stream& stream = item->second;
  if (is_new) {
    stream.shard = shard;
    stream.timer.callback = [this, &stream] { send_update(stream); };
  }
  return stream;
}

std::vector<std::string> SubscriptionTable::list_keys(const Stream& stream) {
  std::vector<std::string> keys;
  keys.reserve(stream.topics.size());
  for (const auto& [key, topic] : stream.topics) {
    keys.push_back(key);
  }
  std::ranges::sort(keys);
  return keys;
}

void SubscriptionTable::add_subscriber(SubscriptionId id, std::string key,
                                       NotificationCallback callback) {
  if (Status status = context_.is_closed ? make_closed_error() : validate_subscription_key(key);
      !status.is_ok()) {
    callback({.kind = NotificationKind::Failed, .key = std::move(key), .status = status});
    return;
  }
  Stream& stream = open_stream(key);
  const auto [item, is_new] = stream.topics.try_emplace(key);
  Topic& topic = item->second;
  locations_[id] = {&topic, topic.subscribers.size()};
  topic.subscribers.push_back({std::move(callback), id});
  if (is_new) {
    topic.key = item->first;
    stream.changed_keys.insert(std::move(key));
    schedule_update(stream);
  } else if (topic.is_established) {
    topic.subscribers.back().callback(
        {NotificationKind::Subscribed, std::move(key), std::max(topic.index, stream.index)});
  }
}

void SubscriptionTable::remove_subscriber(SubscriptionId id) {
  const auto location = locations_.extract(id);
  if (location.empty()) {
    return;
  }
  const auto [topic, index] = location.mapped();
  const Subscriber subscriber = std::move(topic->subscribers[index]);
  if (index + 1 < topic->subscribers.size()) {
    topic->subscribers[index] = std::move(topic->subscribers.back());
    locations_.at(topic->subscribers[index].id).subscriber_index = index;
  }
  topic->subscribers.pop_back();
  if (topic->subscribers.empty()) {
    erase_topic(open_stream(topic->key), *topic);
  }
}

void SubscriptionTable::erase_topic(Stream& stream, const Topic& topic) {
  for (const Subscriber& subscriber : topic.subscribers) {
    locations_.erase(subscriber.id);
  }
  stream.changed_keys.emplace(topic.key);
  stream.topics.erase(stream.topics.find(topic.key));
  schedule_update(stream);
}

// A stream that has failed keeps its backoff.
void SubscriptionTable::schedule_update(Stream& stream) {
  if (!stream.has_call && (stream.failure_count == 0 || !stream.timer.is_linked())) {
    context_.timers.schedule_now(stream.timer);
  }
}

void SubscriptionTable::break_stream(ShardId shard) {
  if (const auto item = streams_.find(shard); item != streams_.end()) {
    item->second.is_broken = true;
    schedule_update(item->second);
  }
}

void SubscriptionTable::send_update(Stream& stream) {
  SubscriptionUpdate update{
      .sequence = ++stream.sequence, .is_reset = stream.is_broken, .anchor = stream.anchor};
  if (update.is_reset) {
    const std::vector<std::string> keys = list_keys(stream);
    stream.changed_keys = {keys.begin(), keys.end()};
    stream.added_keys.clear();
    stream.is_resuming = std::ranges::any_of(
        stream.topics, [](const auto& item) { return item.second.is_established; });
    update.resume_index = stream.is_resuming ? stream.index : 0;
  }
  if ((update.is_reset && stream.topics.empty()) || context_.is_closed) {
    return;
  }
  const std::size_t first_key_index = stream.added_keys.size();
  auto key = stream.changed_keys.begin();
  for (std::size_t count = 0; count < max_update_key_count && key != stream.changed_keys.end();
       ++count, ++key) {
    if (stream.topics.contains(*key)) {
      update.added_keys.emplace_back(*key);
      stream.added_keys.push_back(*key);
    } else {
      update.removed_keys.emplace_back(*key);
    }
  }
  // Z3: a stream that resumed now would pass over the changes of the remaining keys.
  update.has_more = stream.is_resuming = stream.is_resuming && key != stream.changed_keys.end();
  stream.encoded_update = encode_to_string(update);
  stream.changed_keys.erase(stream.changed_keys.begin(), key);
  stream.has_call = true;
  caller_.start_call(
      {.kind = RequestKind::Subscribe, .shard = stream.shard, .operations = stream.encoded_update},
      context_.get_time() + update_timeout,
      [this, &stream, is_reset = update.is_reset, first_key_index](const CallResult& result) {
        handle_result(stream, is_reset, first_key_index, result);
      });
}

void SubscriptionTable::handle_result(Stream& stream, bool is_reset, std::size_t first_key_index,
                                      const CallResult& result) {
  stream.has_call = false;
  SubscriptionResult outcome;
  Decoder decoder(result.reply.result);
  decoder(outcome);
  if (outcome.has_other_log) {
    context_.rollback_error = make_rollback_error(
        fmt::format("shard {} lacks entries that a subscription has passed", stream.shard));
  }
  if (!context_.rollback_error.is_ok()) {
    stream.is_broken = true;
    fail_keys(stream, list_keys(stream), context_.rollback_error);
    return;
  }
  // Z4: notices may have been ignored since the stream broke, so only a reset repairs it.
  if (std::exchange(stream.is_rewound, false) || !result.status.is_ok() ||
      result.reply.outcome != ErrorCode::Ok || !decoder.is_ok() ||
      (stream.is_broken && !is_reset)) {
    stream.is_broken = true;
    context_.timers.schedule_at(
        stream.timer,
        context_.get_time() +
            context_.draw_backoff(initial_retry_delay, stream.failure_count++, max_retry_delay));
    if (result.status.code == ErrorCode::InvalidArgument ||
        result.status.code == ErrorCode::Unauthorized) {
      fail_keys(stream, list_keys(stream), result.status);
    }
    return;
  }
  stream.is_broken = false;
  stream.failure_count = 0;
  stream.term = result.reply.term;
  stream.anchor = outcome.anchor;
  if (outcome.is_refused) {
    fail_keys(stream,
              {stream.added_keys.begin() + static_cast<std::ptrdiff_t>(first_key_index),
               stream.added_keys.end()},
              make_error(ErrorCode::Overloaded,
                         "the leader of shard {} has as many subscriptions as its memory_bytes "
                         "permits",
                         stream.shard));
  }
  if (!outcome.children.empty()) {
    add_splits_(outcome.split_hashes);
    stream.children = outcome.children;
  }
  if (!stream.is_resuming) {
    move_topics(stream, outcome);
    confirm_keys(stream, outcome, result.reply.commit_index);
  }
  if (!stream.changed_keys.empty()) {
    schedule_update(stream);
  } else if (stream.topics.empty()) {
    stream.is_broken = true;  // The leader has erased it.
  } else {
    const Duration interval =
        std::max<Duration>(milliseconds(outcome.renewal_interval_ms), min_renewal_interval);
    const Instant now = context_.get_time();
    context_.timers.schedule_at(
        stream.timer, now + interval - (now.time_since_epoch() + renewal_phase_) % interval);
  }
}

// The stream's present topics ignore the changes that it repeats.
void SubscriptionTable::rewind_stream(Stream& stream, LogIndex index) {
  for (auto& [key, topic] : stream.topics) {
    if (topic.is_established) {
      topic.index = std::max(topic.index, stream.index);
      index = std::min(index, topic.index);
    }
  }
  stream.index = index;
  stream.is_broken = true;
  stream.is_rewound = stream.has_call;
}

// SP8. An established topic stays until it has the parent's changes up to the split. It then goes
// to that child, even if the child has split too, since its log has the next ones.
void SubscriptionTable::move_topics(Stream& stream, const SubscriptionResult& result) {
  const LogIndex received_index = std::max(stream.index, result.has_gap ? 0 : result.sent_index);
  for (const SplitRecord& child : std::exchange(stream.children, {})) {
    const bool is_behind = received_index < child.index;
    bool is_rewound = false;
    for (const std::string& key : list_keys(stream)) {
      Topic& topic = stream.topics.at(key);
      if (!child.range.has_hash(get_key_hash(key)) ||
          (topic.is_established && is_behind && !result.has_gap)) {
        continue;
      }
      COVER_BRANCH("SP8_topic_moved");
      Stream& target = open_stream(context_.shards.get_child(child.number));
      if (topic.is_established && is_behind) {
        notify_subscribers(topic, {NotificationKind::Gap, key, child.index});
      }
      if (topic.is_established && !std::exchange(is_rewound, true)) {
        rewind_stream(target, child.index);
      }
      target.topics.insert(stream.topics.extract(key));
      target.changed_keys.insert(key);
      stream.changed_keys.insert(key);
      schedule_update(target);
    }
  }
}

// Z2, Z3.
void SubscriptionTable::confirm_keys(Stream& stream, const SubscriptionResult& result,
                                     LogIndex commit_index) {
  stream.index = std::max(stream.index, result.sent_index);
  if (result.has_gap) {
    for (const std::string& key : list_keys(stream)) {
      if (Topic& topic = stream.topics.at(key); topic.is_established) {
        notify_subscribers(topic, {NotificationKind::Gap, key, commit_index});
      }
    }
  }
  for (const std::string& key : std::exchange(stream.added_keys, {})) {
    // The leader may have removed or refused the key since. Its next update confirms it.
    if (stream.changed_keys.contains(key)) {
      continue;
    }
    if (const auto item = stream.topics.find(key);
        item != stream.topics.end() && !std::exchange(item->second.is_established, true)) {
      notify_subscribers(item->second, {NotificationKind::Subscribed, key, commit_index});
    }
  }
}

void SubscriptionTable::handle_notice(const ChangeNotice& notice) {
  const auto item = streams_.find(notice.shard);
  if (item == streams_.end() || item->second.is_broken || item->second.term != notice.term) {
    return;
  }
  Stream& stream = item->second;
  if (notice.key.empty()) {
    break_stream(notice.shard);
    return;
  }
  context_.epoch = std::max(context_.epoch, notice.epoch);  // Z5.
  // Z3: notices for other keys of the same entry may follow.
  stream.index = std::max(stream.index, notice.index - 1);
  const auto topic = stream.topics.find(notice.key);
  const bool has_topic = topic != stream.topics.end();
  // L3: a copy of running disks can end the anchor's term before this entry. A notice without a
  // topic may only announce progress, and then names the entry after the last.
  if (Position& position = stream.anchor.position; position.is_set()) {
    position.index = std::max(position.index, has_topic ? notice.index : notice.index - 1);
  }
  if (has_topic && topic->second.is_established && notice.index > topic->second.index) {
    change_notification_.key = notice.key;
    change_notification_.index = notice.index;
    copy_changes(notice.changes, change_notification_.changes);
    notify_subscribers(topic->second, change_notification_);
  }
}

void SubscriptionTable::notify_subscribers(Topic& topic, const Notification& notification) {
  topic.index = notification.index;
  for (const Subscriber& subscriber : topic.subscribers) {
    if (!subscriber.is_cancelled) {
      subscriber.callback(notification);
    }
  }
}

void SubscriptionTable::fail_keys(Stream& stream, const std::vector<std::string>& keys,
                                  const Status& status) {
  for (const std::string& key : keys) {
    if (const auto item = stream.topics.find(key); item != stream.topics.end()) {
      notify_subscribers(item->second,
                         {.kind = NotificationKind::Failed, .key = key, .status = status});
      erase_topic(stream, item->second);
    }
  }
}

void SubscriptionTable::close_subscriptions() {
  for (auto& [shard, stream] : streams_) {
    fail_keys(stream, list_keys(stream), make_closed_error());
  }
  apply_requests();
}

}  // namespace tandemkv
