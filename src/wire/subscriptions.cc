#include "wire/subscriptions.h"

#include <bit>

#include "common/check.h"
#include "common/keys.h"
#include "tandemkv/request.h"
#include "wire/codec.h"

namespace tandemkv {

std::string_view get_change_name(ChangeKind kind) {
  switch (kind) {
    case ChangeKind::Set:
      return "set";
    case ChangeKind::DeleteField:
      return "delete_field";
    case ChangeKind::DeleteRecord:
      return "delete_record";
    case ChangeKind::ExpireRecord:
      return "expire_record";
    case ChangeKind::SetExpiry:
      return "set_expiry";
    case ChangeKind::Append:
      return "append";
    case ChangeKind::TrimList:
      return "trim_list";
    case ChangeKind::AddMember:
      return "add_member";
    case ChangeKind::SetScore:
      return "set_score";
    case ChangeKind::RemoveMember:
      return "remove_member";
    case ChangeKind::SetElement:
      return "set_element";
    case ChangeKind::RemoveElement:
      return "remove_element";
  }
  return "unknown";
}

std::string_view get_notification_name(NotificationKind kind) {
  switch (kind) {
    case NotificationKind::Subscribed:
      return "subscribed";
    case NotificationKind::Changed:
      return "changed";
    case NotificationKind::Gap:
      return "gap";
    case NotificationKind::Failed:
      return "failed";
  }
  return "unknown";
}

void copy_changes(const std::vector<ChangeView>& views, std::vector<Change>& changes) {
  changes.resize(views.size());
  for (std::size_t index = 0; index < views.size(); ++index) {
    const ChangeView& view = views[index];
    Change& change = changes[index];
    change.kind = view.kind;
    change.field = view.field;
    change.value = view.value;
    const bool has_score = view.kind == ChangeKind::SetScore;
    change.integer = has_score ? 0 : view.integer;
    change.score = has_score ? std::bit_cast<double>(view.integer) : 0;
  }
}

Status validate_subscription_key(std::string_view key) {
  if (key.empty() || key.size() > max_key_bytes) {
    return make_error(ErrorCode::InvalidArgument, "key has {} bytes; expected 1 to {}", key.size(),
                      max_key_bytes);
  }
  return key.starts_with(result_record_prefix)
             ? make_error(ErrorCode::InvalidArgument, "key {} has a reserved prefix",
                          quote_bytes(key))
             : Status{};
}

Status validate_subscription_update(const ClientRequest& request, const ShardTable& shards) {
  // This also bounds the memory of the decoded lists.
  constexpr std::size_t max_update_bytes = max_update_key_count * (max_key_bytes + 8);
  Decoder decoder(request.operations.substr(0, max_update_bytes));
  SubscriptionUpdate update;
  decoder(update);
  if (!decoder.is_ok() ||
      update.added_keys.size() + update.removed_keys.size() > max_update_key_count) {
    return make_error(ErrorCode::InvalidArgument,
                      "a subscription update of {} bytes is malformed, or has more than {} keys",
                      request.operations.size(), max_update_key_count);
  }
  for (const std::string_view key : update.added_keys) {
    if (Status status = validate_subscription_key(key); !status.is_ok()) {
      return status;
    }
    if (!shards.has_data_shard(request.shard) || !shards.may_route_key(request.shard, key)) {
      return make_error(ErrorCode::InvalidArgument, "key {} is not in shard {}", quote_bytes(key),
                        request.shard);
    }
  }
  return {};
}

}  // namespace tandemkv
