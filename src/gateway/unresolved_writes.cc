#include "gateway/unresolved_writes.h"

#include <algorithm>

#include "wire/idempotency_record.h"

namespace tandemkv::gateway {

void UnresolvedWrites::add_write(const ConnectionState& state, const Request& request) {
  const WriteId id{state.id, state.session};
  if (!client_.has_unresolved_write(state.session) || writes_.contains(id)) {
    return;
  }
  Write& write = writes_[id] = {state.remote};
  const auto add_footprint = [&](const std::vector<Operation>& operations) {
    write.footprint_ids.push_back(++last_footprint_id_);
    footprints_.insert_item(last_footprint_id_, {id, encode_footprint(operations)});
  };
  add_footprint(request.get_operations());
  for (const IdempotencyKey& key : request.get_idempotency_keys()) {
    const std::string record = make_idempotency_record_key(key.key);
    add_footprint({{OperationKind::Set, record, outcome_field}});
  }
}

void UnresolvedWrites::add_successors(const ConnectionState& state, std::uint64_t last_id) {
  std::for_each(writes_.lower_bound({state.id, 0}), writes_.lower_bound({state.id + 1, 0}),
                [&](auto& item) {
                  item.second.last_unrelated_id = std::min(item.second.last_unrelated_id, last_id);
                });
}

void UnresolvedWrites::remove_resolved_writes() {
  std::erase_if(writes_, [&](const auto& item) {
    if (client_.has_unresolved_write(item.first.second)) {
      return false;
    }
    for (const std::uint64_t footprint_id : item.second.footprint_ids) {
      footprints_.erase_item(footprint_id);
    }
    return true;
  });
}

bool UnresolvedWrites::is_predecessor(WriteId id, const ConnectionState& state) const {
  const Write& write = writes_.at(id);
  return (id.first == state.id ||
          (state.id > write.last_unrelated_id && state.remote == write.remote)) &&
         client_.has_unresolved_write(id.second);
}

std::optional<SessionId> UnresolvedWrites::find_write(const ConnectionState& state) const {
  for (const auto& [id, write] : writes_) {
    if (is_predecessor(id, state)) {
      return id.second;
    }
  }
  return std::nullopt;
}

std::optional<SessionId> UnresolvedWrites::find_conflict(const ConnectionState& state,
                                                         const Request& request) const {
  if (writes_.empty()) {
    return std::nullopt;
  }
  const std::vector<Operation> operations = request.get_operations();
  if (!operations.empty() && operations.front().kind == OperationKind::ScanKeys) {
    return find_write(state);
  }
  std::optional<SessionId> session;
  footprints_.visit_conflicts(operations, [&](std::uint64_t /*id*/, const Footprint& footprint) {
    if (is_predecessor(footprint.write_id, state)) {
      session = footprint.write_id.second;
    }
    return !session;
  });
  return session;
}

bool UnresolvedWrites::has_own_write(const ConnectionState& state) const {
  return std::any_of(
      writes_.lower_bound({state.id, 0}), writes_.lower_bound({state.id + 1, 0}),
      [&](const auto& item) { return client_.has_unresolved_write(item.first.second); });
}

}  // namespace tandemkv::gateway
