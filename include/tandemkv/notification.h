#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "tandemkv/status.h"

namespace tandemkv {

// The values are part of the wire format and of the C API. The comments name members of Change.
enum class ChangeKind : std::uint8_t {
  Set = 1,          // `field` holds `value`. An increment is reported so, with its sum.
  DeleteField = 2,  // `field` is absent. It may have been absent before.
  DeleteRecord = 3,
  ExpireRecord = 4,  // The record was deleted at its deadline.
  SetExpiry = 5,     // `integer` is the deadline in Unix ms, or 0 for none.
  Append = 6,        // `value` was appended to the list `field`, which keeps its last `integer`.
  TrimList = 7,      // The list `field` keeps its last `integer` elements.
  // In the set or sorted set `field`. The removal of the last member is a DeleteField.
  AddMember = 8,      // `value`.
  SetScore = 9,       // The member `value` has `score`.
  RemoveMember = 10,  // `value`.
  // In a list with sequence numbers, the element with the number `integer`.
  SetElement = 11,  // It was pushed or replaced, and is `value`.
  RemoveElement = 12,
};

// Returns the snake_case name of kind, such as "delete_field".
std::string_view get_change_name(ChangeKind kind);

struct Change {
  ChangeKind kind = ChangeKind::Set;
  std::string field;
  std::string value;
  std::int64_t integer = 0;
  double score = 0;

  bool operator==(const Change&) const = default;
};

// The values are part of the C API.
enum class NotificationKind : std::uint8_t {
  Subscribed = 1,  // The first notification. Every write that commits later follows.
  Changed = 2,     // One committed write.
  Gap = 3,         // Writes may have been missed: read the record again. Every later write follows.
  Failed = 4,      // The last notification. `status` has the reason.
};

// Returns the snake_case name of kind, such as "changed".
std::string_view get_notification_name(NotificationKind kind);

// A read that any session of the client submits after a notification is at least as new.
struct Notification {
  NotificationKind kind = NotificationKind::Changed;
  std::string key;
  // An index in the log of the key's shard: that of the write, or the one after which writes
  // follow. It rises from write to write, not consecutively, and is the same for all clients.
  std::uint64_t index = 0;
  std::vector<Change> changes;  // For Changed: what the write did to this record, in order.
  Status status;
};

// Unique within one Client, and never reused.
using SubscriptionId = std::uint64_t;
// The notification is valid during the call. All subscriptions to a key share it.
using NotificationCallback = std::function<void(const Notification&)>;

}  // namespace tandemkv
