#include "bench/subscribers.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/keys.h"

namespace tandemkv::bench {

Subscribers::Subscribers(const RunContext& context, RunResult& result,
                         std::function<double()> get_time)
    : context_(context),
      result_(result),
      get_time_(std::move(get_time)),
      checker_(context.workload, context.key_space, result.violations) {}

void Subscribers::subscribe_sessions(Backend& backend, Random& random) {
  const std::size_t set_index = context_.workload.subscribed_set_index.value();
  const RecordSet& set = context_.workload.record_sets[set_index];
  const ZipfDistribution distribution(set.record_count, set.zipf_exponent);
  result_.notifications.records.resize(set.record_count);
  std::string key;
  for (std::size_t session_index = 0; session_index < result_.session_count; ++session_index) {
    const std::uint64_t record_index = distribution.draw_index(random);
    context_.key_space.make_key(set_index, record_index, key);
    Topic& topic = topics_[{session_index % result_.client_count, record_index}];
    if (topic.subscriber_count++ == 0) {
      topic.record = {set_index, record_index, hash_bytes(key)};
      ++result_.notifications.records[record_index].client_count;
    }
    ++unanswered_count_;
    backend.subscribe_key(session_index, key, [this, &topic](const Notification& notification) {
      if (notification.kind != NotificationKind::Changed ||
          ++topic.notified_count == topic.subscriber_count) {
        handle_notification(topic, notification);
      }
    });
  }
  const auto deadline = std::chrono::steady_clock::now() + context_.recovery_timeout;
  while (unanswered_count_ > 0 && result_.violations.violation_count == 0) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(fmt::format("{} subscriptions are unanswered", unanswered_count_));
    }
    backend.poll_events(std::chrono::milliseconds(1));
  }
}

void Subscribers::record_acknowledged_step(const BoundStep& bound) {
  for (std::size_t index = 0; index < bound.operations.size(); ++index) {
    if (const RecordReference& record = bound.operations[index].record;
        record.set_index == context_.workload.subscribed_set_index &&
        bound.step->operations[index].type == OperationType::Append) {
      ++result_.notifications.records[record.record_index].message_count;
    }
  }
}

void Subscribers::handle_notification(Topic& topic, const Notification& notification) {
  NotificationStatistics& statistics = result_.notifications;
  topic.notified_count = 0;
  unanswered_count_ -= notification.kind == NotificationKind::Subscribed ? 1 : 0;
  statistics.gap_count += notification.kind == NotificationKind::Gap ? 1 : 0;
  if (notification.kind == NotificationKind::Failed) {
    result_.violations.add_violation("a subscription failed: " + notification.status.message);
  }
  for (const Change& change : notification.changes) {
    if (change.kind != ChangeKind::Append) {
      continue;
    }
    ++statistics.received_count;
    const double time = get_time_();
    const std::uint32_t latency_us =
        make_message_version(time + context_.workload.warmup_seconds) -
        checker_.check_value(topic.record, change.field, change.value).version;
    if (time >= 0) {
      // The clocks of workers differ.
      statistics.latencies_us.add_value(std::max(static_cast<std::int32_t>(latency_us), 0));
      statistics.callback_count += topic.subscriber_count;
    }
  }
}

}  // namespace tandemkv::bench
