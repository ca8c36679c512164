#include "checker/notifications.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "checker/history_writer.h"
#include "checker/version_index.h"

namespace tandemkv::checker {
namespace {

// Returns what changes leave in each field, as far as they tell it exactly.
std::map<std::string_view, Value> find_final_values(const std::vector<Change>& changes) {
  std::map<std::string_view, Value> values;
  for (const Change& change : changes) {
    if (change.kind == ChangeKind::Set) {
      values[change.field] = Value::parse_bytes(change.value);
    } else if (change.kind == ChangeKind::Append) {
      values[change.field] = {Value::Kind::List, change.value};
    } else if (change.kind == ChangeKind::DeleteField) {
      values[change.field] = {};
    } else if (change.kind == ChangeKind::DeleteRecord) {
      values.clear();
    } else if (change.kind != ChangeKind::SetExpiry && change.kind != ChangeKind::ExpireRecord) {
      values.erase(change.field);
    }
  }
  return values;
}

}  // namespace

void NotificationChecker::report_violation(ViolationKind kind, std::string_view problem,
                                           const RecordedNotification& notification,
                                           std::vector<Index> requests) {
  if (model_.has_violation_capacity()) {
    std::string line = format_events({.notifications = {notification}});
    line.pop_back();
    model_.add_violation(kind, fmt::format("{}\n{}", problem, line), std::move(requests));
  }
}

void NotificationChecker::add_notification(const RecordedNotification& notification) {
  using enum NotificationKind;
  Sequence& sequence = subscriptions_[notification.subscription];
  const RecordedNotification* const previous = sequence.empty() ? nullptr : sequence.back();
  if (previous == nullptr ? notification.kind == Changed || notification.kind == Gap
                          : notification.kind == Subscribed || previous->kind == Failed ||
                                previous->key != notification.key) {
    report_violation(ViolationKind::NotificationOrder,
                     "A subscription must begin with subscribed, keep its key, and end at failed.",
                     notification);
    return;
  }
  sequence.push_back(&notification);
  if (notification.kind == Failed) {
    return;
  }
  if (previous != nullptr &&
      notification.index < previous->index + (notification.kind == Changed ? 1 : 0)) {
    report_violation(ViolationKind::NotificationOrder,
                     fmt::format("A notification is repeated or out of order: it follows index={}.",
                                 previous->index),
                     notification);
  }
  if (Sequence& progress = client_progress_[{notification.subscription.client, notification.key}];
      progress.empty() || progress.back()->index < notification.index) {
    progress.push_back(&notification);
  }
  if (notification.kind == Changed) {
    const Commit& commit = commits_[notification.key]
                               .try_emplace(notification.index, Commit{&notification})
                               .first->second;
    if (commit.notification->changes != notification.changes) {
      report_violation(ViolationKind::NotificationOrder,
                       "Another subscription got other changes for the same index.", notification);
    }
  }
}

void NotificationChecker::trace_changes() {
  std::map<Index, std::vector<std::pair<Commit*, Value>>> values_by_cell;
  for (auto& [key, commits] : commits_) {
    for (auto& [index, commit] : commits) {
      for (const auto& [field, value] : find_final_values(commit.notification->changes)) {
        if (const auto cell = cells_[key].find(field); cell != cells_[key].end()) {
          values_by_cell[cell->second].emplace_back(&commit, value);
        } else {
          report_violation(ViolationKind::WrongResult, "No request names a notified field.",
                           *commit.notification);
        }
      }
    }
  }
  VersionIndex version_index(model_);
  for (const auto& [cell, values] : values_by_cell) {
    version_index.load_cell(model_.cells[cell]);
    for (const auto& [commit, value] : values) {
      const Predicate predicate{.value = value};
      std::vector<Index> writers;
      Index ineffective_writer = no_index;
      const auto add_candidate = [&](Index index) {
        const Version& version = model_.versions[index];
        const RequestState& writer = model_.get_writer(index);
        if (writer.invocation == nullptr || !predicate.may_accept(version.value)) {
          return true;
        }
        if (!version.is_void && writer.final_status != FinalStatus::Lost) {
          writers.push_back(version.writer);
        } else if (version.value.is_known()) {
          ineffective_writer = version.writer;
        }
        return true;
      };
      if (!version_index.visit_versions(
              value, {.latest = commit->notification->time + model_.history.header.max_clock_error},
              add_candidate)) {
        continue;
      }
      std::ranges::sort(writers);
      if (std::exchange(commit->is_traced, true)) {
        std::erase_if(writers, [&earlier = commit->writers](Index writer) {
          return !std::ranges::binary_search(earlier, writer);
        });
      }
      commit->writers = std::move(writers);
      if (!commit->writers.empty()) {
        continue;
      }
      if (ineffective_writer == no_index) {
        report_violation(ViolationKind::WrongResult, "No single request explains a notification.",
                         *commit->notification);
      } else if (model_.requests[ineffective_writer].final_status == FinalStatus::Lost) {
        report_violation(ViolationKind::LostValueRead, "A notification shows a lost write.",
                         *commit->notification, {ineffective_writer});
      } else {
        report_violation(ViolationKind::RefusedEffect, "A notification shows a refused write.",
                         *commit->notification, {ineffective_writer});
      }
    }
  }
}

void NotificationChecker::confirm_writers(const Commits& commits) {
  absl::flat_hash_set<Index> writers;
  for (const auto& [index, commit] : commits) {
    if (const Index writer = commit.get_writer(); writer != no_index) {
      ++model_.report.coverage.traced_change_count;
      model_.confirm_request(writer);
      if (!writers.insert(writer).second) {
        report_violation(ViolationKind::NotificationOrder, "A write is notified at two indexes.",
                         *commit.notification, {writer});
      }
    }
  }
}

void NotificationChecker::resolve_writers() {
  Sequence notifications;
  for (const RecordedNotification& notification : model_.history.notifications) {
    if (model_.history.header.is_sampled(notification.key)) {
      notifications.push_back(&notification);
    }
  }
  model_.report.coverage.notification_count = notifications.size();
  std::ranges::stable_sort(notifications, {}, &RecordedNotification::time);
  for (const RecordedNotification* notification : notifications) {
    add_notification(*notification);
  }
  for (Index cell = 0; cell < model_.cells.size(); ++cell) {
    if (commits_.contains(model_.cells[cell].key)) {
      cells_[model_.cells[cell].key][model_.cells[cell].field] = cell;
    }
  }
  trace_changes();
  for (const auto& [key, commits] : commits_) {
    confirm_writers(commits);
  }
}

void NotificationChecker::check_segment(std::span<const RecordedNotification* const> segment) {
  const RecordedNotification& start = *segment.front();
  const Commits& commits = commits_.at(start.key);
  absl::flat_hash_set<Index> candidates;
  absl::btree_map<Index, const Commit*> newest_commits;  // By cell.
  const auto get_start_time = [&](const Commit& commit) {
    return model_.requests[commit.get_writer()].interval.earliest;
  };
  bool is_complete = true;
  auto commit = commits.upper_bound(start.index);
  for (const RecordedNotification* notification : segment.subspan(1)) {
    if (commit->first != notification->index) {
      report_violation(
          ViolationKind::NotificationGap,
          fmt::format("A subscription missed index={}, which another one got.", commit->first),
          *notification);
      return;
    }
    const Commit& current = (commit++)->second;
    is_complete &= current.is_traced || find_final_values(notification->changes).empty();
    candidates.insert(current.writers.begin(), current.writers.end());
    if (current.get_writer() == no_index) {
      continue;
    }
    for (const auto& [field, value] : find_final_values(notification->changes)) {
      const Commit*& newest = newest_commits[cells_[start.key].at(field)];
      newest = newest != nullptr && get_start_time(*newest) > get_start_time(current) ? newest
                                                                                      : &current;
    }
  }
  // A write that began after the start, and that a notified write has overwritten, is in between.
  for (const auto& [cell, newest] : newest_commits) {
    for (const Index version : model_.cells[cell].versions) {
      const Index writer = model_.versions[version].writer;
      if (is_complete && model_.is_effective(version) && is_certainly_notified(version) &&
          model_.get_recorded_interval(writer).earliest >
              start.time + model_.history.header.max_clock_error &&
          model_.requests[writer].interval.latest < get_start_time(*newest) &&
          !candidates.contains(writer)) {
        report_violation(ViolationKind::NotificationGap,
                         fmt::format("The subscription missed {}, and got the later {}.",
                                     model_.format_request_name(writer),
                                     model_.format_request_name(newest->get_writer())),
                         start, {writer, newest->get_writer()});
      }
    }
  }
}

bool NotificationChecker::is_certainly_notified(Index version) const {
  const Value::Kind kind = model_.versions[version].value.kind;
  return kind == Value::Kind::Bytes || kind == Value::Kind::Integer || kind == Value::Kind::List;
}

void NotificationChecker::check_reads(Index cell, const CellCommits& commits) {
  absl::flat_hash_map<Index, std::uint64_t> log_indexes;  // By version.
  for (const auto& [index, version] : commits) {
    log_indexes[version] = index;
  }
  for (const Observation& observation : model_.cells[cell].observations) {
    const Invocation* const read = model_.requests[observation.reader].invocation;
    const auto progress = client_progress_.find({read->session.client, model_.cells[cell].key});
    if (observation.source == no_index || progress == client_progress_.end()) {
      continue;
    }
    const auto later_notification = std::ranges::lower_bound(
        progress->second, read->time - 2 * model_.history.header.max_clock_error, {},
        &RecordedNotification::time);
    if (later_notification == progress->second.begin()) {
      continue;
    }
    const RecordedNotification& notification = **std::prev(later_notification);
    const auto later_commit =
        std::ranges::upper_bound(commits, std::pair(notification.index, no_index));
    if (later_commit == commits.begin()) {
      continue;
    }
    const auto [index, version] = *std::prev(later_commit);
    const auto source = log_indexes.find(observation.source);
    if (source != log_indexes.end() ? source->second < index
                                    : model_.get_writer(observation.source).interval.latest <
                                          model_.get_writer(version).interval.earliest) {
      report_violation(
          ViolationKind::StaleRead,
          fmt::format("{} follows this notification, but misses the write of {} to {}.",
                      model_.format_request_name(observation.reader),
                      model_.format_request_name(model_.versions[version].writer),
                      model_.format_cell_name(cell)),
          notification,
          {observation.reader, model_.versions[version].writer,
           model_.versions[observation.source].writer});
    }
  }
}

// Writes to different fields commute, so only those to one field must commit in their real order.
void NotificationChecker::check_record(std::string_view key, const Commits& commits) {
  std::map<Index, CellCommits> commits_by_cell;
  for (const auto& [index, commit] : commits) {
    if (commit.get_writer() == no_index) {
      continue;
    }
    for (const auto& [field, value] : find_final_values(commit.notification->changes)) {
      const Index cell = cells_[key].at(field);
      CellCommits& earlier = commits_by_cell[cell];
      if (!earlier.empty() && model_.requests[commit.get_writer()].interval.latest <
                                  model_.get_writer(earlier.back().second).interval.earliest) {
        report_violation(ViolationKind::NotificationOrder,
                         "A write is notified after one that has overwritten it.",
                         *commit.notification,
                         {commit.get_writer(), model_.versions[earlier.back().second].writer});
      }
      earlier.emplace_back(index, model_.find_version(commit.get_writer(), cell));
    }
  }
  for (const auto& [cell, cell_commits] : commits_by_cell) {
    check_reads(cell, cell_commits);
  }
}

void NotificationChecker::check_orders() {
  if (!model_.report.violations.empty()) {
    return;
  }
  for (const auto& [key, commits] : commits_) {
    check_record(key, commits);
  }
  for (const auto& [subscription, sequence] : subscriptions_) {
    for (auto start = sequence.begin(); start != sequence.end();) {
      const auto end = std::find_if(start + 1, sequence.end(), [](const auto* notification) {
        return notification->kind != NotificationKind::Changed;
      });
      if (end - start > 1) {
        check_segment({start, end});
      }
      start = end;
    }
  }
}

}  // namespace tandemkv::checker
