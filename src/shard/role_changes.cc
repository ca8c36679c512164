#include "shard/role_changes.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "data/effects.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_held_role_replies = 64;

// Every replica would stop at a malformed effect.
bool has_valid_effects(std::string_view effects, HashRange hashes) {
  bool has_key = false;
  for (Decoder decoder(effects); !decoder.is_at_end();) {
    Effect effect;
    decoder(effect);
    has_key = effect.key.empty()
                  ? has_key
                  : hashes.has_hash(get_key_hash(effect.key)) && !is_internal_record(effect.key);
    SlotRange slots;
    if (!decoder.is_ok() || !has_key || effect.cell_name.size() > UINT16_MAX ||
        (effect.is_slot_range()
             ? !decode_fields(effect.value, slots)
             : effect.cell_name < deadline_cell_name || effect.cell_name >= cell_name_end)) {
      return false;
    }
  }
  return true;
}

}  // namespace

RoleState RoleChanges::get_latest_state() const {
  return {executor_.get_latest_hashes(), executor_.get_latest().get_role()};
}

Status RoleChanges::append_change(const RoleChange& change) {
  const RoleState& state = change.expected_state;
  if (change.detail.role > ShardRole::Fenced || change.detail.cursor == state.detail.cursor ||
      !has_valid_effects(change.effects, state.hashes) ||
      (!change.effects.empty() && state.detail.role != ShardRole::Standby)) {
    return {ErrorCode::InvalidArgument,
            "a change needs a known role and a new cursor, and only a standby takes effects, on "
            "its own keys"};
  }
  if (state != get_latest_state()) {
    return {};
  }
  if (change.detail.fence != FenceLabel() && !environment_.has_cluster_version(5)) {
    return {ErrorCode::Unavailable, "a fence request needs cluster version 5"};
  }
  // A deferred write may be complete, and would never be replayed into another role (D7).
  if (leader_.is_paused() || !executor_.get_latest().get_unreplayed().is_empty()) {
    return make_error(ErrorCode::Unavailable, "shard {} is paused, or has damaged records",
                      raft_.get_shard());
  }
  if (!gate_.has_backlog_capacity(change.effects.empty() ? AdmissionClass::Control
                                                         : AdmissionClass::Causal)) {
    return make_error(ErrorCode::Overloaded, "shard {} has too many pending writes",
                      raft_.get_shard());
  }
  COVER_BRANCH("CB12_role_changed");
  executor_.append_entry({.kind = EntryKind::SetRole,
                          .detail = encode_to_string(change.detail),
                          .effects = change.effects});
  leader_.expedite_commit(raft_.get_log().get_last_index());
  return {};
}

void RoleChanges::change_role(const RoleChange* change, Callback callback) {
  Status status;
  if (!leader_.is_serving()) {
    status = make_error(ErrorCode::Unavailable, "does not serve shard {}", raft_.get_shard());
  } else if (replies_.size() >= max_held_role_replies) {
    status = make_error(ErrorCode::Overloaded, "shard {} does not commit", raft_.get_shard());
  } else if (change != nullptr) {
    status = append_change(*change);
  }
  if (!status.is_ok()) {
    callback(status);
    return;
  }
  const ControlState& latest = executor_.get_latest();
  replies_.emplace(std::max(latest.get_role_index(), latest.get_split().index),
                   HeldReply{get_latest_state(), std::move(callback)});
  handle_commit();
}

void RoleChanges::handle_commit() {
  while (!replies_.empty() && replies_.begin()->first <= raft_.get_commit_index()) {
    const auto reply = replies_.extract(replies_.begin());
    reply.mapped().callback(reply.mapped().state);
  }
}

void RoleChanges::interrupt_changes() {
  for (const auto& [index, reply] : std::exchange(replies_, {})) {
    reply.callback(
        make_error(ErrorCode::Indeterminate, "has stopped leading shard {}", raft_.get_shard()));
  }
}

}  // namespace tandemkv
