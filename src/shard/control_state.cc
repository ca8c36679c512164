#include "shard/control_state.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

// Bounds the elements that one insertion moves.
constexpr std::size_t max_insertion_distance = 16;

std::size_t get_large_size(const Completion& completion) {
  return completion.result.size() > max_small_result_bytes ? completion.result.size() : 0;
}

}  // namespace

std::size_t ControlState::ClientState::raise_watermark(std::uint64_t new_watermark) {
  watermark = std::max(watermark, new_watermark);
  std::size_t freed_bytes = 0;
  for (; first_live < completions.size() && completions[first_live].sequence < watermark;
       ++first_live) {
    if (const std::size_t size = get_large_size(completions[first_live]); size > 0) [[unlikely]] {
      freed_bytes += size;
      std::string().swap(completions[first_live].result);
    }
  }
  if (2 * first_live >= completions.size()) {
    completions.erase(completions.begin(), completions.begin() + first_live);
    first_live = 0;
  }
  while (!late_completions.empty() && late_completions.begin()->first < watermark) {
    freed_bytes += get_large_size(late_completions.begin()->second);
    late_completions.erase(late_completions.begin());
  }
  return freed_bytes;
}

std::size_t ControlState::ClientState::find_lower_bound(std::uint64_t sequence) const {
  if (completions.empty() || completions.back().sequence < sequence) {
    return completions.size();
  }
  const auto* const completion =
      std::partition_point(completions.begin() + first_live, completions.end(),
                           [&](const Completion& other) { return other.sequence < sequence; });
  return static_cast<std::size_t>(completion - completions.begin());
}

Completion& ControlState::ClientState::insert_completion(std::uint64_t sequence) {
  const std::size_t slot = find_lower_bound(sequence);
  if (slot == completions.size()) {
    return completions.emplace_back();
  }
  return completions.size() - slot <= max_insertion_distance
             ? *completions.emplace(completions.begin() + slot)
             : late_completions[sequence];
}

const Completion* ControlState::ClientState::find_completion(std::uint64_t sequence) const {
  if (const std::size_t slot = find_lower_bound(sequence);
      slot < completions.size() && completions[slot].sequence == sequence) {
    return &completions[slot];
  }
  const auto late = late_completions.find(sequence);
  return late == late_completions.end() ? nullptr : &late->second;
}

// Encodes one vector, sorted by sequence.
void ControlState::ClientState::encode_completions(ByteBuffer& output) const {
  encode_fields(output, completions.size() - first_live + late_completions.size());
  auto late = late_completions.begin();
  for (std::size_t slot = first_live;
       slot < completions.size() || late != late_completions.end();) {
    const bool is_late_next =
        late != late_completions.end() &&
        (slot == completions.size() || late->first < completions[slot].sequence);
    encode_fields(output, is_late_next ? (late++)->second : completions[slot++]);
  }
}

const Completion& ControlState::add_completion(const Entry& entry, LogIndex index) {
  ClientState& client = clients_[entry.id.client];
  client.last_index = index;
  large_result_bytes_ -= client.raise_watermark(std::min(entry.watermark, entry.id.sequence));
  Completion& completion = client.insert_completion(entry.id.sequence);
  completion.sequence = entry.id.sequence;
  completion.index = index;
  completion.is_cancelled = entry.kind == EntryKind::Cancel;
  completion.outcome = entry.outcome;
  if (!entry.result.empty()) {
    completion.result = entry.result;
    large_result_bytes_ += get_large_size(completion);
  }
  return completion;
}

void ControlState::apply_entry(const Entry& entry, LogIndex index) {
  switch (entry.kind) {
    case EntryKind::CausalWrite:
    case EntryKind::Cancel:
      add_completion(entry, index);
      break;
    case EntryKind::StrongWrite: {
      const Completion& completion = add_completion(entry, index);
      auto detail = decode_trusted<StrongWriteDetail>(entry.detail);
      entry_epoch_ = std::max(entry_epoch_, detail.epoch);
      if (entry.outcome == ErrorCode::Ok && !detail.participants.empty()) {
        kept_results_[entry.id] = {completion, std::move(detail.participants)};
      }
      break;
    }
    case EntryKind::Prepare:
      add_completion(entry, index);
      if (entry.outcome == ErrorCode::Ok) {
        const auto detail = decode_trusted<PrepareDetail>(entry.detail);
        locks_.insert_item(detail.transaction, {index, std::string(detail.operations),
                                                std::string(detail.prepared_effects)});
      }
      break;
    case EntryKind::Decision:
      locks_.erase_item(decode_trusted<TransactionId>(entry.detail));
      break;
    case EntryKind::DiscardResults:
      for (const RequestId& id : decode_trusted<std::vector<RequestId>>(entry.detail)) {
        kept_results_.erase(id);
      }
      break;
    case EntryKind::ExpireClients:
      expire_clients(decode_trusted<LogIndex>(entry.detail));
      break;
    case EntryKind::View:
      view_ = decode_trusted<View>(entry.detail);
      entry_epoch_ = std::max(entry_epoch_, view_.epoch);
      break;
    case EntryKind::ExpireRecord:
    case EntryKind::Marker:
      break;
  }
}

void ControlState::expire_clients(LogIndex index) {
  absl::erase_if(clients_, [&](auto& client) {
    const bool is_idle = client.second.last_index <= index;
    large_result_bytes_ -= is_idle ? client.second.raise_watermark(UINT64_MAX) : 0;
    if (is_idle) {
      client_floor_ = std::max(client_floor_, client.first);
    }
    return is_idle;
  });
}

bool ControlState::has_idle_client(LogIndex index) const {
  return std::any_of(clients_.begin(), clients_.end(),
                     [&](const auto& client) { return client.second.last_index <= index; });
}

RequestLookup ControlState::find_request(const RequestId& id) const {
  RequestState state = RequestState::BelowWatermark;
  const auto found = clients_.find(id.client);
  if (found == clients_.end()) {
    if (id.client > client_floor_) {
      return {};
    }
    state = RequestState::Expired;
  } else if (const ClientState& client = found->second; id.sequence >= client.watermark) {
    const Completion* completion = client.find_completion(id.sequence);
    if (completion == nullptr) {
      return {};
    }
    return {completion->is_cancelled ? RequestState::Cancelled : RequestState::Executed,
            completion};
  }
  const auto kept = kept_results_.find(id);
  if (kept != kept_results_.end()) {
    COVER_BRANCH("T4_kept_result_outlives_completion");
    return {RequestState::Executed, &kept->second.completion};
  }
  return {state};
}

std::string ControlState::encode_state() const {
  ByteBuffer buffer;
  encode_fields(buffer, view_, entry_epoch_, client_floor_, clients_.size(), kept_results_.size(),
                locks_.get_items().size());
  std::vector<std::pair<ClientId, const ClientState*>> clients;
  clients.reserve(clients_.size());
  for (const auto& [id, client] : clients_) {
    clients.emplace_back(id, &client);
  }
  std::sort(clients.begin(), clients.end());
  for (const auto& [id, client] : clients) {
    encode_fields(buffer, id, client->watermark, client->last_index);
    client->encode_completions(buffer);
  }
  for (const auto& [id, kept] : kept_results_) {
    encode_fields(buffer, id, kept);
  }
  for (const auto& [transaction, lock] : locks_.get_items()) {
    encode_fields(buffer, transaction, lock);
  }
  return std::string(buffer.get_view());
}

ControlState ControlState::decode_state(std::string_view bytes) {
  ControlState state;
  Decoder decoder(bytes);
  std::size_t client_count = 0;
  std::size_t kept_count = 0;
  std::size_t lock_count = 0;
  decoder(state.view_, state.entry_epoch_, state.client_floor_, client_count, kept_count,
          lock_count);
  for (; client_count > 0 && decoder.is_ok(); --client_count) {
    ClientId id;
    decoder(id);
    ClientState& client = state.clients_[id];
    decoder(client.watermark, client.last_index, client.completions);
    for (const Completion& completion : client.completions) {
      state.large_result_bytes_ += get_large_size(completion);
    }
  }
  for (; kept_count > 0 && decoder.is_ok(); --kept_count) {
    RequestId id;
    decoder(id);
    decoder(state.kept_results_[id]);
  }
  for (; lock_count > 0 && decoder.is_ok(); --lock_count) {
    TransactionId transaction;
    Lock lock;
    decoder(transaction, lock);
    state.locks_.insert_item(transaction, std::move(lock));
  }
  CHECK_INVARIANT(decoder.is_ok() && decoder.is_at_end(), "control state of {} bytes is malformed",
                  bytes.size());
  return state;
}

}  // namespace tandemkv
