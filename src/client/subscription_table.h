#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <string>
#include <vector>

#include "client/shard_caller.h"
#include "common/string_map.h"
#include "wire/subscriptions.h"

namespace tandemkv {

// The subscriptions of one client. Per shard it keeps one stream at the leader, with each key once,
// and resumes it after a failure (Z2 to Z5).
class SubscriptionTable {
 public:
  SubscriptionTable(ClientContext& context, ShardCaller& caller, SplitHandler add_splits);

  // These two change no container that is being iterated, so callbacks may call them.
  void subscribe_key(SubscriptionId id, std::string key, NotificationCallback callback);
  void cancel_subscription(SubscriptionId id);

  void handle_notice(const ChangeNotice& notice);
  // The stream of shard may have ended, or lost notices.
  void break_stream(ShardId shard);
  // Ends every subscription. Precondition: the context is_closed.
  void close_subscriptions();

  [[nodiscard]] std::size_t get_subscription_count() const { return locations_.size(); }

 private:
  struct Subscriber {
    NotificationCallback callback;
    SubscriptionId id = 0;
    bool is_cancelled = false;
  };

  // The subscriptions to one key.
  struct Topic {
    std::string_view key;
    bool is_established = false;
    LogIndex index = 0;  // Of its last notification.
    std::vector<Subscriber> subscribers;
  };

  struct Location {
    Topic* topic = nullptr;
    std::size_t subscriber_index = 0;
  };

  struct Stream {
    ShardId shard{};
    StringMap<Topic> topics;  // By key.
    // Every established topic has all changes up to this index, or up to its own if that is higher.
    LogIndex index = 0;
    LogAnchor anchor;        // L3: identifies the log of index, and of the topics' indexes.
    Term term = Term::None;  // Of the leader that has the stream.
    std::uint64_t sequence = 0;
    bool is_broken = true;     // Notices are ignored until a reset has been answered.
    bool is_resuming = false;  // The leader does not have all keys of the last reset yet.
    bool has_call = false;
    bool is_rewound = false;  // index has fallen during that call, so its result does not count.
    std::vector<SplitRecord> children;  // Reported since the leader last had all keys.
    std::uint32_t failure_count = 0;
    absl::btree_set<std::string> changed_keys;  // To add or remove at the leader.
    std::vector<std::string> added_keys;        // Sent, and not yet confirmed.
    std::string encoded_update;
    QueuedTimer timer;  // Sends the next update, or an empty one as a renewal.
  };

  Stream& open_stream(ShardId shard);
  // That of the key's topic, which may still be in a shard from which the key has moved.
  Stream& open_stream(std::string_view key);
  void move_topics(Stream& stream, const SubscriptionResult& result);
  static void rewind_stream(Stream& stream, LogIndex index);
  // In byte order, since the order of a hash table must not affect behavior.
  static std::vector<std::string> list_keys(const Stream& stream);
  void apply_requests();
  void add_subscriber(SubscriptionId id, std::string key, NotificationCallback callback);
  void remove_subscriber(SubscriptionId id);
  void erase_topic(Stream& stream, const Topic& topic);
  void schedule_update(Stream& stream);
  void send_update(Stream& stream);
  // first_key_index is that of the update's first key in added_keys.
  void handle_result(Stream& stream, bool is_reset, std::size_t first_key_index,
                     const CallResult& result);
  void confirm_keys(Stream& stream, const SubscriptionResult& result, LogIndex commit_index);
  void fail_keys(Stream& stream, const std::vector<std::string>& keys, const Status& status);
  static void notify_subscribers(Topic& topic, const Notification& notification);

  ClientContext& context_;
  ShardCaller& caller_;
  const SplitHandler add_splits_;
  // The renewals of all shards are due together, so those for one node share a packet.
  const Duration renewal_phase_;
  std::map<ShardId, Stream> streams_;
  absl::flat_hash_map<SubscriptionId, Location> locations_;
  absl::btree_map<SubscriptionId, std::pair<std::string, NotificationCallback>> new_subscriptions_;
  std::vector<SubscriptionId> cancelled_ids_;
  QueuedTimer request_timer_;  // Runs apply_requests.
  Notification change_notification_;
};

}  // namespace tandemkv
