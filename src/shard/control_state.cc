#include "shard/control_state.h"

#include <algorithm>
#include <span>

#include "common/instrumentation.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

// Bounds the elements that one insertion moves.
constexpr std::size_t max_insertion_distance = 16;

std::size_t get_memory_bytes(const Completion& completion) {
  return sizeof(Completion) + completion.result.size();
}

std::size_t get_memory_bytes(const Lock& lock) {
  return 4 * sizeof(Lock) + lock.operations.size() + lock.prepared_effects.size();
}

}  // namespace

void ControlState::raise_watermark(ClientTable::value_type& item, std::uint64_t watermark,
                                   FreedResults freed_results) {
  ClientState& client = item.second;
  client.watermark = std::max(client.watermark, watermark);
  const auto free_completion = [&](const Completion& completion) {
    completion_bytes_ -= get_memory_bytes(completion);
    if (completion.has_result_record() && freed_results != nullptr &&
        !kept_results_.contains({item.first, completion.sequence})) [[unlikely]] {
      freed_results->push_back(completion.index);
    }
  };
  auto& completions = client.completions;
  std::size_t& first_live = client.first_live;
  for (; first_live < completions.size() && completions[first_live].sequence < client.watermark;
       ++first_live) {
    free_completion(completions[first_live]);
  }
  if (2 * first_live >= completions.size()) {
    completions.erase(completions.begin(), completions.begin() + first_live);
    first_live = 0;
  }
  for (auto& late = client.late_completions;
       !late.empty() && late.begin()->first < client.watermark; late.erase(late.begin())) {
    free_completion(late.begin()->second);
  }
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

const Completion& ControlState::add_completion(const Entry& entry, LogIndex index,
                                               FreedResults freed_results) {
  auto& item = *clients_.try_emplace(entry.id.client).first;
  ClientState& client = item.second;
  client.last_index = index;
  raise_watermark(item, std::min(entry.watermark, entry.id.sequence), freed_results);
  Completion& completion = client.insert_completion(entry.id.sequence);
  completion.sequence = entry.id.sequence;
  completion.index = index;
  completion.is_cancelled = entry.kind == EntryKind::Cancel;
  completion.outcome = entry.outcome;
  if (!entry.result.empty()) {
    completion.result = entry.result;
  }
  completion_bytes_ += get_memory_bytes(completion);
  return completion;
}

void ControlState::apply_entry(const Entry& entry, LogIndex index, FreedResults freed_results) {
  switch (entry.kind) {
    case EntryKind::CausalWrite:
    case EntryKind::Cancel:
      add_completion(entry, index, freed_results);
      break;
    case EntryKind::StrongWrite: {
      const Completion& completion = add_completion(entry, index, freed_results);
      auto detail = decode_trusted<StrongWriteDetail>(entry.detail);
      entry_epoch_ = std::max(entry_epoch_, detail.epoch);
      if (entry.outcome == ErrorCode::Ok && !detail.participants.empty()) {
        kept_results_[entry.id] = {completion, std::move(detail.participants)};
      }
      break;
    }
    case EntryKind::Prepare:
      add_completion(entry, index, freed_results);
      if (entry.outcome == ErrorCode::Ok) {
        const auto detail = decode_trusted<PrepareDetail>(entry.detail);
        insert_lock(detail.transaction,
                    {index, std::string(detail.operations), std::string(detail.prepared_effects)});
      }
      break;
    case EntryKind::Decision:
      erase_lock(decode_trusted<TransactionId>(entry.detail));
      break;
    case EntryKind::DiscardResults:
      for (const RequestId& id : decode_trusted<std::vector<RequestId>>(entry.detail)) {
        discard_kept_result(id, freed_results);
      }
      break;
    case EntryKind::ExpireClients:
      expire_clients(decode_trusted<ClientExpiryDetail>(entry.detail), freed_results);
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

void ControlState::insert_lock(const TransactionId& transaction, Lock lock) {
  erase_lock(transaction);
  lock_bytes_ += get_memory_bytes(lock);
  locks_.insert_item(transaction, std::move(lock));
}

void ControlState::erase_lock(const TransactionId& transaction) {
  if (const Lock* lock = locks_.find_item(transaction)) {
    lock_bytes_ -= get_memory_bytes(*lock);
    locks_.erase_item(transaction);
  }
}

void ControlState::discard_kept_result(const RequestId& id, FreedResults freed_results) {
  const auto kept = kept_results_.extract(id);
  if (!kept.empty() && kept.mapped().completion.has_result_record() && freed_results != nullptr &&
      find_request(id).completion == nullptr) {
    freed_results->push_back(kept.mapped().completion.index);
  }
}

void ControlState::expire_clients(const ClientExpiryDetail& detail, FreedResults freed_results) {
  const auto erase_client = [&](ClientTable::iterator item) {
    raise_watermark(*item, UINT64_MAX, freed_results);
    if (item->first > client_floor_) {
      client_floor_ = item->first;
    }
    clients_.erase(item);
  };
  for (const ClientId& id : detail.closed_clients) {
    if (const auto item = clients_.find(id); item != clients_.end()) {
      erase_client(item);
    }
  }
  for (auto next = clients_.begin(); detail.idle_index != 0 && next != clients_.end();) {
    if (const auto item = next++; item->second.last_index <= detail.idle_index) {
      erase_client(item);
    }
  }
  if (clients_.size() < clients_.capacity() / 4) {
    clients_.rehash(0);
  }
}

std::optional<std::size_t> ControlState::count_completions(const ClientId& id,
                                                           std::uint64_t watermark) const {
  const auto item = clients_.find(id);
  if (item == clients_.end()) {
    return std::nullopt;
  }
  const ClientState& client = item->second;
  const auto& late = client.late_completions;
  return client.completions.size() - client.find_lower_bound(watermark) +
         (late.empty() || late.rbegin()->first < watermark ? 0 : late.size());
}

bool ControlState::has_idle_client(LogIndex index) const {
  return std::any_of(clients_.begin(), clients_.end(),
                     [&](const auto& client) { return client.second.last_index <= index; });
}

void ControlState::prefetch_completions(const ClientId& id) const {
  constexpr std::size_t max_head_count = 6;
  if (const auto item = clients_.find(id); item != clients_.end()) {
    const ClientState& client = item->second;
    const std::span live = std::span(client.completions).subspan(client.first_live);
    prefetch_bytes(live.data(), std::min(live.size(), max_head_count) * sizeof(Completion));
    prefetch_bytes(live.data() + live.size() - (live.empty() ? 0 : 1), 2 * sizeof(Completion));
  }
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
  for (const auto& [transaction, lock] : locks_.list_items()) {
    encode_fields(buffer, transaction, *lock);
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
      state.completion_bytes_ += get_memory_bytes(completion);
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
    state.insert_lock(transaction, std::move(lock));
  }
  CHECK_INVARIANT(decoder.is_ok() && decoder.is_at_end(), "control state of {} bytes is malformed",
                  bytes.size());
  return state;
}

}  // namespace tandemkv
