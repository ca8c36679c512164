#include "client/outage_detector.h"

#include <optional>

namespace tandemkv {
namespace {

constexpr Duration max_report_age = std::chrono::seconds(3);

}  // namespace

void OutageDetector::add_report(NodeLink& replica, Instant loss_time, Instant now) {
  std::erase_if(reports_, [&](const Report& report) { return report.replica == &replica; });
  reports_.push_back({&replica, loss_time, now});
}

// The latest loss counts, since the shard may have served until then.
Duration OutageDetector::get_outage(std::span<NodeLink* const> replicas, Instant now) const {
  std::optional<Instant> loss_time;
  std::optional<Instant> silence_time;
  for (const NodeLink* replica : replicas) {
    const auto report = std::ranges::find(reports_, replica, &Report::replica);
    if (replica->is_silent(now)) {
      silence_time = std::max(silence_time, std::optional(replica->silence_time));
    } else if (report != reports_.end() && now - report->arrival_time < max_report_age) {
      loss_time = std::max(loss_time, std::optional(report->loss_time));
    } else {
      return {};
    }
  }
  return now - loss_time.value_or(silence_time.value_or(now));
}

NodeLink* OutageDetector::find_reporter() const {
  const auto report =
      std::ranges::find_if(reports_, [](const Report& item) { return item.replica->is_ready; });
  return report == reports_.end() ? nullptr : report->replica;
}

}  // namespace tandemkv
