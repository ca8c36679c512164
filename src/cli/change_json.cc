#include "cli/change_json.h"

#include <absl/time/time.h>

#include <cmath>

#include "common/check.h"
#include "common/json_bytes.h"

namespace tandemkv {
namespace {

void append_member(std::string& line, std::string_view name, std::string_view bytes) {
  line.append(",\"").append(name).append("\":");
  append_json_bytes(line, bytes);
}

void append_change(std::string& line, const Change& change) {
  line.append(R"({"kind":")").append(get_change_name(change.kind)).append("\"");
  switch (change.kind) {
    case ChangeKind::Set:
    case ChangeKind::AddMember:
    case ChangeKind::RemoveMember:
      append_member(line, "field", change.field);
      append_member(line, "value", change.value);
      break;
    case ChangeKind::DeleteField:
      append_member(line, "field", change.field);
      break;
    case ChangeKind::DeleteRecord:
    case ChangeKind::ExpireRecord:
      break;
    case ChangeKind::SetExpiry:
      line +=
          R"(,"expires_at_ms":)" + (change.integer == 0 ? "null" : std::to_string(change.integer));
      break;
    case ChangeKind::Append:
      append_member(line, "field", change.field);
      append_member(line, "value", change.value);
      line += fmt::format(R"(,"length":{})", change.integer);
      break;
    case ChangeKind::SetScore:
      append_member(line, "field", change.field);
      append_member(line, "value", change.value);
      line +=
          fmt::format(R"(,"score":{0}{1}{0})", std::isinf(change.score) ? "\"" : "", change.score);
      break;
    case ChangeKind::SetElement:
    case ChangeKind::RemoveElement:
      append_member(line, "field", change.field);
      if (change.kind == ChangeKind::SetElement) {
        append_member(line, "value", change.value);
      }
      line += fmt::format(R"(,"sequence_number":{})", change.integer);
      break;
    case ChangeKind::TrimList:
      append_member(line, "field", change.field);
      line += fmt::format(R"(,"length":{})", change.integer);
      break;
  }
  line += '}';
}

std::string finish_line(std::string line, std::string_view key,
                        const std::vector<Change>& changes) {
  append_member(line, "key", key);
  for (const auto& change : changes) {
    line += &change == changes.data() ? R"(,"changes":[)" : ",";
    append_change(line, change);
  }
  line += changes.empty() ? "}\n" : "]}\n";
  return line;
}

std::string format_time(std::int64_t time_ms) {
  return time_ms == 0 ? "null"
                      : absl::FormatTime(R"("%Y-%m-%dT%H:%M:%E3SZ")", absl::FromUnixMillis(time_ms),
                                         absl::UTCTimeZone());
}

}  // namespace

std::string format_notification(const Notification& notification) {
  return finish_line(fmt::format(R"({{"type":"{}","index":{})",
                                 get_notification_name(notification.kind), notification.index),
                     notification.key, notification.changes);
}

std::string format_write(const LoggedWrite& write) {
  std::string line = fmt::format(R"({{"type":"changed","time":{},"shard":{},"index":{})",
                                 format_time(write.time_ms), write.shard, write.index);
  if (const RequestId& id = write.transaction.request; write.source != WriteSource::Expiry) {
    line += fmt::format(R"(,"consistency":"{}","transaction":"{:x}{:016x}-{}-{}")",
                        write.source == WriteSource::Causal ? "causal" : "strong",
                        id.client.creation_time_us, id.client.random_bits,
                        write.transaction.decider, id.sequence);
  }
  std::vector<Change> changes;
  copy_changes(write.changes, changes);
  return finish_line(std::move(line), write.key, changes);
}

std::string format_gap(ShardId shard, const HistoryGap& gap) {
  return fmt::format(R"({{"type":"gap","time":{},"shard":{},"first_index":{},"last_index":{}}})"
                     "\n",
                     format_time(gap.end_time_ms), shard, gap.first_index, gap.end_index - 1);
}

}  // namespace tandemkv
