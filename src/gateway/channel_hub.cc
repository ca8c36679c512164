#include "gateway/channel_hub.h"

#include <spdlog/spdlog.h>

#include <list>

#include "client/client_core.h"
#include "common/feed_record.h"
#include "common/keys.h"
#include "gateway/glob_pattern.h"
#include "gateway/record_layout.h"
#include "wire/codec.h"

namespace tandemkv::gateway {
namespace {

// Redis's default client-output-buffer-limit for subscribers.
constexpr std::size_t max_unsent_bytes = 32 * mebibyte;

SubscriptionId last_subscription_id = 0;

TopicKind get_kind(std::string_view topic) { return static_cast<TopicKind>(topic[0]); }

std::size_t get_feed_index(std::string_view topic) {
  return hash_bytes(topic) % ChannelHub::feed_count;
}

std::string make_feed_record(std::size_t index) {
  return fmt::format("{}{}", feed_record_prefix, index);
}

}  // namespace

std::string get_feed_record(std::string_view topic) {
  return make_feed_record(get_feed_index(topic));
}

KeySubscription::KeySubscription(ClientCore& client, std::string key, NotificationCallback callback)
    : client_(client), id_(++last_subscription_id) {
  client.subscribe_key(id_, std::move(key), std::move(callback));
}

KeySubscription::~KeySubscription() { client_.cancel_subscription(id_); }

std::span<ChannelHub::Feed> ChannelHub::get_feeds(std::string_view topic) {
  const std::span<Feed> feeds(feeds_);
  return get_kind(topic) == TopicKind::Pattern ? feeds : feeds.subspan(get_feed_index(topic), 1);
}

std::string ChannelHub::get_record(const Feed& feed) const {
  return make_feed_record(static_cast<std::size_t>(&feed - feeds_.data()));
}

// The absence of a leader is current only while the client looks for one, as it does for the feed
// of an unsynchronized topic.
std::set<ChannelHub::Feed*> ChannelHub::omit_known_outages(std::set<Feed*> feeds) const {
  const auto get_shard = [&](const Feed& feed) {
    return environment_.get_key_shard(get_record(feed));
  };
  std::set<ShardId> shards;
  for (const Feed& feed : feeds_) {
    if (!feed.unsynchronized_topics.empty() && !environment_.has_ready_leader(get_record(feed))) {
      shards.insert(get_shard(feed));
    }
  }
  std::erase_if(feeds, [&](const Feed* feed) { return shards.contains(get_shard(*feed)); });
  return feeds;
}

// PUBLISH is answered before it commits. A strong read waits for those commits, and a subscription
// to an unused key of the same shard then gives the commit index.
Task<ChannelHub::FeedIndexes> ChannelHub::find_start_indexes(ProcedureContext& context,
                                                             const std::set<Feed*>& feeds) {
  std::set<Feed*> available_feeds = omit_known_outages(feeds);
  Request request;
  for (const Feed* feed : available_feeds) {
    request.get_size(get_record(*feed), content_field);
  }
  try {
    if (!available_feeds.empty()) {
      co_await context.read_without_locks(std::move(request));
    }
  } catch (const RequestFailure&) {  // It has still waited for the shards that are available.
    std::erase_if(available_feeds, [&](const Feed* feed) {
      return !environment_.has_ready_leader(get_record(*feed));
    });
  }
  FeedIndexes indexes;
  std::list<KeySubscription> probes;
  for (const Feed* feed : available_feeds) {
    probes.emplace_back(environment_.client,
                        fmt::format("{{{}}}:{}", get_record(*feed), last_subscription_id),
                        [&, feed](const Notification& notification) {
                          if (notification.kind != NotificationKind::Failed) {
                            indexes.try_emplace(feed, notification.index);
                          }
                          context.wake_up();
                        });
  }
  const auto is_ready = [&](const Feed* feed) {
    return feed->is_established && indexes.contains(feed);
  };
  const Instant deadline = context.get_time() + environment_.request_timeout / 2;
  waiters_.insert(&context);
  while (!std::ranges::all_of(available_feeds, is_ready) && !has_failed_feed(feeds) &&
         !context.is_abandoned && context.get_time() < deadline) {
    co_await context.wait_until(deadline);
  }
  waiters_.erase(&context);
  std::erase_if(indexes, [](const auto& item) { return !item.first->is_established; });
  co_return indexes;
}

bool ChannelHub::has_failed_feed(const std::set<Feed*>& feeds) {
  return std::ranges::any_of(feeds, [](const Feed* feed) { return !feed->subscription; });
}

Task<> ChannelHub::add_subscriber(ProcedureContext& context, const Words& topics) {
  std::set<Feed*> feeds;
  for (const std::string& topic : topics) {
    for (Feed& feed : get_feeds(topic)) {
      ++feed.use_count;
      feeds.insert(&feed);
    }
  }
  for (Feed* feed : feeds) {
    if (!feed->subscription) {
      feed->subscription.emplace(
          environment_.client, get_record(*feed),
          [this, feed](const Notification& event) { handle_notification(*feed, event); });
    }
  }
  const FeedIndexes start_indexes = co_await find_start_indexes(context, feeds);
  const ConnectionId connection = context.state.connection;
  if (has_failed_feed(feeds)) {
    streams_.fail_connection(connection, {});
  }
  for (const std::string& topic : topics) {
    if (topics_.emplace(connection, topic).second) {
      Subscriber& subscriber = subscribers_[topic][connection] = {context.protocol};
      for (Feed& feed : get_feeds(topic)) {
        const auto index = start_indexes.find(&feed);
        subscriber.start_indexes.push_back(index == start_indexes.end() ? 0 : index->second);
        if (index == start_indexes.end()) {
          feed.unsynchronized_topics.emplace(connection, topic);
        }
      }
      directory.set_count(topic, subscribers_[topic].size());
    } else {
      release_feeds(topic);
    }
  }
}

void ChannelHub::release_feeds(std::string_view topic) {
  for (Feed& feed : get_feeds(topic)) {
    if (--feed.use_count == 0) {
      feed.subscription.reset();
      feed.is_established = false;
    }
  }
}

void ChannelHub::remove_subscriber(ConnectionId connection, const std::string& topic) {
  if (topics_.erase({connection, topic}) == 0) {
    return;
  }
  const auto entry = subscribers_.find(topic);
  entry->second.erase(connection);
  directory.set_count(topic, entry->second.size());
  if (entry->second.empty()) {
    subscribers_.erase(entry);
  }
  for (Feed& feed : get_feeds(topic)) {
    feed.unsynchronized_topics.erase({connection, topic});
  }
  release_feeds(topic);
}

void ChannelHub::remove_connection(ConnectionId connection) {
  for (auto entry = topics_.lower_bound({connection, ""});
       entry != topics_.end() && entry->first == connection;) {
    remove_subscriber(connection, std::string(entry++->second));
  }
}

bool ChannelHub::is_subscriber(ConnectionId connection) const {
  const auto entry = topics_.lower_bound({connection, ""});
  return entry != topics_.end() && entry->first == connection;
}

void ChannelHub::handle_notification(Feed& feed, const Notification& notification) {
  using Kind = decltype(notification.kind);
  for (const auto& [connection, topic] : std::exchange(feed.unsynchronized_topics, {})) {
    streams_.fail_connection(connection, {});
  }
  if (notification.kind == Kind::Changed) {
    for (const Change& change : notification.changes) {
      std::string topic;
      std::string_view message;
      if (change.kind == decltype(change.kind)::Set &&
          decode_fields(change.value, topic, message) && !topic.empty()) {
        deliver_message(topic, message, notification.index);
      }
    }
    return;
  }
  if (notification.kind != Kind::Subscribed) {
    spdlog::warn("closing the subscribers of feed {}, which may have missed a message {}",
                 &feed - feeds_.data(), notification.status.message);
    for (const auto& [connection, topic] : topics_) {
      if (get_kind(topic) == TopicKind::Pattern || get_feeds(topic).data() == &feed) {
        streams_.fail_connection(connection, {});
      }
    }
  }
  std::ranges::for_each(waiters_, &ProcedureContext::wake_up);
  feed.is_established = notification.kind != Kind::Failed;
  if (!feed.is_established) {
    feed.subscription.reset();
  }
}

void ChannelHub::visit_receivers(const std::string& topic, const auto& visit) const {
  if (const auto entry = subscribers_.find(topic); entry != subscribers_.end()) {
    visit(entry->first, entry->second);
  }
  for (auto entry = subscribers_.lower_bound(make_topic(TopicKind::Pattern, ""));
       get_kind(topic) == TopicKind::Channel && entry != subscribers_.end() &&
       get_kind(entry->first) == TopicKind::Pattern;
       ++entry) {
    if (matches_glob(std::string_view(entry->first).substr(1), std::string_view(topic).substr(1))) {
      visit(entry->first, entry->second);
    }
  }
}

std::int64_t ChannelHub::count_receivers(const std::string& topic) const {
  std::int64_t count = 0;
  visit_receivers(topic, [&](std::string_view /*topic*/, const auto& connections) {
    count += std::ssize(connections);
  });
  return count;
}

void ChannelHub::deliver_message(const std::string& topic, std::string_view message,
                                 LogIndex index) {
  visit_receivers(topic, [&](std::string_view subscribed_topic, const auto& connections) {
    const TopicKind kind = get_kind(subscribed_topic);
    const std::size_t feed_index = kind == TopicKind::Pattern ? get_feed_index(topic) : 0;
    for (const auto& [connection, subscriber] : connections) {
      ByteBuffer* const output =
          index > subscriber.start_indexes[feed_index] ? streams_.get_output(connection) : nullptr;
      if (output == nullptr) {
        continue;
      }
      RespWriter writer(*output, subscriber.protocol);
      writer.write_push_header(kind == TopicKind::Pattern ? 4 : 3);
      if (kind == TopicKind::Pattern) {
        writer.write_bulk("pmessage");
        writer.write_bulk(subscribed_topic.substr(1));
      } else {
        writer.write_bulk(kind == TopicKind::Channel ? "message" : "smessage");
      }
      writer.write_bulk(std::string_view(topic).substr(1));
      writer.write_bulk(message);
      streams_.record_output(connection);
      if (streams_.get_queued_bytes(connection) > max_unsent_bytes) {
        spdlog::warn("closing subscriber {}, which has more than {} bytes of unread messages",
                     streams_.describe_remote(connection), max_unsent_bytes);
        streams_.fail_connection(connection, {});
      }
    }
  });
}

}  // namespace tandemkv::gateway
