#pragma once

// PUBLISH writes its message to one of a fixed number of records, the feeds. A gateway subscribes
// to the feeds of its clients' channels, and for a pattern to all of them.

#include <array>
#include <map>
#include <set>
#include <string>

#include "gateway/subscriber_directory.h"
#include "net/tcp_streams.h"
#include "tandemkv/notification.h"

namespace tandemkv::gateway {

// The first byte of a topic, whose rest is the name of the channel or the pattern.
enum class TopicKind : char { Channel = 'c', Pattern = 'p', ShardChannel = 's' };

inline std::string make_topic(TopicKind kind, std::string_view name) {
  return static_cast<char>(kind) + std::string(name);
}

std::string get_feed_record(std::string_view topic);

// Ends the subscription when it is destroyed.
class KeySubscription {
 public:
  KeySubscription(ClientCore& client, std::string key, NotificationCallback callback);
  KeySubscription(const KeySubscription&) = delete;
  KeySubscription& operator=(const KeySubscription&) = delete;
  ~KeySubscription();

 private:
  ClientCore& client_;
  const SubscriptionId id_;
};

// Delivers messages to this gateway's subscribers, and closes a connection that would miss one.
class ChannelHub {
 public:
  static constexpr std::size_t feed_count = 128;  // All gateways of a cluster must agree on it.

  ChannelHub(const Environment& environment, TcpStreams& streams)
      : directory(environment), environment_(environment), streams_(streams) {}

  // The connection gets every message that is published after this returns, and none whose PUBLISH
  // was answered before the call. A feed that is unavailable delays it by at most 1.5 request
  // timeouts, and closes the connection when it returns.
  Task<> add_subscriber(ProcedureContext& context, const Words& topics);
  void remove_subscriber(ConnectionId connection, const std::string& topic);
  void remove_connection(ConnectionId connection);
  [[nodiscard]] bool is_subscriber(ConnectionId connection) const;
  // Returns how many deliveries of this gateway a message to topic has.
  [[nodiscard]] std::int64_t count_receivers(const std::string& topic) const;

  SubscriberDirectory directory;

 private:
  struct Feed {
    std::size_t use_count = 0;
    std::optional<KeySubscription> subscription;
    bool is_established = false;
    // They have subscribed while it was unavailable, so they may miss one of its messages.
    std::set<std::pair<ConnectionId, std::string>> unsynchronized_topics;
  };

  struct Subscriber {
    Protocol protocol = Protocol::Resp2;
    std::vector<LogIndex>
        start_indexes;  // For each feed of the topic. Later messages are delivered.
  };
  using FeedIndexes = std::map<const Feed*, LogIndex>;

  std::span<Feed> get_feeds(std::string_view topic);
  [[nodiscard]] std::string get_record(const Feed& feed) const;
  [[nodiscard]] std::set<Feed*> omit_known_outages(std::set<Feed*> feeds) const;
  // Omits the feeds that are not established in time.
  Task<FeedIndexes> find_start_indexes(ProcedureContext& context, const std::set<Feed*>& feeds);
  static bool has_failed_feed(const std::set<Feed*>& feeds);
  void release_feeds(std::string_view topic);
  void handle_notification(Feed& feed, const Notification& notification);
  // Calls visit(subscribed_topic, connections) for topic and the patterns that match it.
  void visit_receivers(const std::string& topic, const auto& visit) const;
  void deliver_message(const std::string& topic, std::string_view message, LogIndex index);

  const Environment& environment_;
  TcpStreams& streams_;
  std::array<Feed, feed_count> feeds_;
  std::map<std::string, std::map<ConnectionId, Subscriber>> subscribers_;  // By topic.
  std::set<std::pair<ConnectionId, std::string>> topics_;
  std::set<ProcedureContext*> waiters_;  // For feeds to be established.
};

}  // namespace tandemkv::gateway
