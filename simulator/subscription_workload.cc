#include "simulator/subscription_workload.h"

#include <algorithm>

#include "common/keys.h"
#include "simulator/cluster/change_history.h"

namespace tandemkv::simulator {
namespace {

constexpr std::string_view liveness_field = "liveness";

}  // namespace

SubscriptionWorkload::SubscriptionWorkload(SimulatedCluster& cluster,
                                           const std::vector<SimulatedClient*>& clients,
                                           std::vector<std::string> keys, Duration max_interval)
    : cluster_(cluster),
      clients_(clients),
      keys_(std::move(keys)),
      max_interval_(max_interval),
      read_probability_(cluster.get_random().draw_item({0.0, 0.05, 0.3})) {
  for (auto count = cluster.get_random().draw_integer(1, 8); count > 0; --count) {
    add_subscriber();
  }
  schedule_change();
}

void SubscriptionWorkload::schedule_change() {
  Random& random = cluster_.get_random();
  cluster_.get_scheduler().schedule_action(
      random.draw_duration(max_interval_ / 100, max_interval_), [this, &random] {
        if (!is_active_) {
          return;
        }
        Subscriber& subscriber =
            *std::next(subscribers_.begin(), random.draw_integer(0, std::ssize(subscribers_) - 1));
        if (random.draw_boolean(0.6)) {
          add_subscriber();
        } else if (!std::exchange(subscriber.has_ended, true)) {
          subscriber.client->cancel_subscription(subscriber.id);
        }
        schedule_change();
      });
}

void SubscriptionWorkload::add_subscriber() {
  SimulatedClient* const client = cluster_.get_random().draw_item(clients_);
  Subscriber& subscriber =
      subscribers_.emplace_back(Subscriber{.client = client, .session = client->open_session()});
  subscriber.id = client->subscribe_key(cluster_.get_random().draw_item(keys_),
                                        [this, &subscriber](const Notification& notification) {
                                          handle_notification(subscriber, notification);
                                        });
}

void SubscriptionWorkload::handle_notification(Subscriber& subscriber,
                                               const Notification& notification) {
  if (notification.kind == NotificationKind::Failed) {
    subscriber.has_ended = true;
    if (notification.status.code != ErrorCode::Overloaded) {
      cluster_.report_violation("a subscription failed: " + notification.status.message);
    }
    return;
  }
  subscriber.is_subscribed = true;
  subscriber.has_last_write |=
      notification.kind == NotificationKind::Gap ||
      std::ranges::count(notification.changes, last_value_, &Change::value) != 0;
  if (is_active_ && !subscriber.is_reading &&
      cluster_.get_random().draw_boolean(read_probability_)) {
    subscriber.is_reading = true;
    subscriber.client->submit_request(
        subscriber.session, Request(Consistency::Causal).get_record(notification.key),
        [&subscriber](const Reply& /*reply*/) { subscriber.is_reading = false; });
  }
}

void SubscriptionWorkload::require_all(bool Subscriber::*flag, std::string_view description,
                                       Duration timeout) {
  const auto is_behind = [&](const Subscriber& subscriber) {
    return !(subscriber.*flag) && !subscriber.has_ended &&
           std::ranges::count(clients_, subscriber.client) != 0;
  };
  if (!cluster_.wait_until([&] { return std::ranges::none_of(subscribers_, is_behind); },
                           timeout) &&
      !cluster_.has_violation()) {
    const Subscriber& subscriber = *std::ranges::find_if(subscribers_, is_behind);
    cluster_.report_violation(fmt::format("liveness: subscription {} of {} lacks {}", subscriber.id,
                                          subscriber.client->get_host().get_name(), description));
  }
}

void SubscriptionWorkload::check_liveness(const std::function<void(const Request&)>& run_request,
                                          Duration timeout) {
  require_all(&Subscriber::is_subscribed, "its first notification", timeout);
  last_value_ += '+';
  for (Subscriber& subscriber : subscribers_) {
    subscriber.has_last_write = false;
  }
  for (const std::string& key : keys_) {
    run_request(Request().set_field(key, liveness_field, last_value_));
  }
  require_all(&Subscriber::has_last_write, "the last write", timeout);
}

void SubscriptionWorkload::record_change_history(Duration timeout) {
  const std::uint32_t shard_count = cluster_.get_config().shard_count;
  const auto record_notification = [&](const Notification& notification) {
    if (const auto key = std::ranges::find(keys_, notification.key); key != keys_.end()) {
      cluster_.get_recorder().record_notification(
          cluster_.get_scheduler().take_timestamp(),
          {0, static_cast<std::uint64_t>(key - keys_.begin())}, notification);
    }
  };
  for (const std::string& key : keys_) {
    record_notification({NotificationKind::Subscribed, key});
  }
  std::vector<ChangeCursor> cursors;
  for (ShardId shard{}; to_integer(shard) < shard_count; shard = get_successor(shard)) {
    cursors.push_back({shard, cluster_.get_random().draw_index(2)});
  }
  ShardTable table(shard_count);
  std::map<ShardId, std::vector<SplitRecord>> children;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    for (const Replica* replica :
         node.is_running() ? node.get_node().get_replicas() : std::vector<Replica*>()) {
      const SplitState& split = replica->get_state().get_committed().get_split();
      table.add_splits(split.split_hashes);
      if (split.children.size() > children[replica->get_shard()].size()) {
        children[replica->get_shard()] = split.children;
      }
    }
  }
  // A gap of a parent concerns a moved key only up to its split.
  const auto find_last_index = [&](ShardId shard, std::string_view key) {
    for (const SplitRecord& child : children[shard]) {
      if (child.range.has_hash(get_key_hash(key))) {
        return child.index;
      }
    }
    return LogIndex{UINT64_MAX};
  };
  ChangeFeed feed(
      {}, cursors, /*follows_log=*/false,
      [&](const LoggedWrite& write) {
        Notification notification{NotificationKind::Changed, std::string(write.key), write.index};
        copy_changes(write.changes, notification.changes);
        record_notification(notification);
      },
      [&](ShardId shard, const HistoryGap& gap) {
        for (const std::string& key : keys_) {
          if (table.may_route_key(shard, key) && gap.first_index <= find_last_index(shard, key)) {
            record_notification({NotificationKind::Gap, key,
                                 std::min(gap.end_index - 1, find_last_index(shard, key))});
          }
        }
      });
  run_change_feed(cluster_, feed, timeout);
}

}  // namespace tandemkv::simulator
