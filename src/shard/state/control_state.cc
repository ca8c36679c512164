#include "shard/state/control_state.h"

#include <algorithm>

#include "common/instrumentation.h"
#include "common/prefetch.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

std::size_t get_memory_bytes(const Lock& lock) {
  return 3 * sizeof(Lock) + lock.operations.size() + lock.prepared_effects.size() +
         lock.other_parts.size() * sizeof(TransactionId);
}

std::size_t get_heap_bytes(const KeptResult& kept) {
  return kept.shared_outcome.size() + kept.participants.size() * sizeof(ShardId);
}

// T6, I5: these two hold the fields that follow the rest of the encoding, once there has been any.
struct KeptResultExtension {
  RequestId id;
  TransactionId transaction;
  std::string_view shared_outcome;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.id, self.transaction, self.shared_outcome);
  }
};

struct LockExtension {
  TransactionId transaction;
  RequestId prepare_id;
  std::vector<TransactionId> other_parts;
  bool collects_outcomes = false;

  static void visit_fields(auto& self, auto& visit) {
    visit(self.transaction, self.prepare_id, self.other_parts, self.collects_outcomes);
  }
};

}  // namespace

void ControlState::apply_entry(const Entry& entry, LogIndex index, FreedResults freed_results,
                               ControlCapture* capture) {
  const auto free_result = [&](const RequestId& id, LogIndex result_index) {
    if (freed_results != nullptr && !kept_results_.contains(id)) {
      freed_results->push_back(result_index);
    }
  };
  // A watermark or an expiry may have passed the id of a request while that awaited its replay. A
  // completion would bring back an expired client without its watermark (D7).
  const bool is_forgotten = !unreplayed_.is_empty() && entry.has_request() &&
                            unreplayed_.erase_request(entry.id) &&
                            clients_.find_request(entry.id).state != RequestState::New;
  const auto add_completion = [&] {
    if (!is_forgotten) [[likely]] {
      if (capture != nullptr) [[unlikely]] {
        capture->clients.prepare_completion(clients_, entry.id.client);
      }
      clients_.add_completion(entry, index, free_result);
    }
  };
  switch (entry.kind) {
    case EntryKind::CausalWrite:
    case EntryKind::Cancel:
      add_completion();
      break;
    case EntryKind::StrongWrite: {
      add_completion();
      auto detail = decode_trusted<StrongWriteDetail>(entry.detail);
      entry_epoch_ = std::max(entry_epoch_, detail.epoch);
      if (entry.outcome == ErrorCode::Ok && !detail.participants.empty()) {
        keep_result(entry, index,
                    {.participants = std::move(detail.participants),
                     .shared_outcome = std::string(detail.shared_outcome)});
      }
      break;
    }
    case EntryKind::Prepare:
      add_completion();
      if (entry.outcome == ErrorCode::Ok) {
        apply_yes_vote(entry, index);
      } else {
        apply_no_vote(entry, index);
      }
      break;
    case EntryKind::Decision:
      apply_decision(decode_trusted<DecisionDetail>(entry.detail), freed_results);
      break;
    case EntryKind::DiscardResults: {
      const auto ids = decode_trusted<std::vector<RequestId>>(entry.detail);
      prefetch_kept_results(ids);
      for (const RequestId& id : ids) {
        discard_kept_result(id, freed_results);
      }
      break;
    }
    case EntryKind::ExpireClients:
      if (capture != nullptr) {
        continue_capture(*capture, SIZE_MAX);
      }
      clients_.expire_clients(decode_trusted<ClientExpiryDetail>(entry.detail), free_result);
      break;
    case EntryKind::View:
      view_ = decode_trusted<View>(entry.detail);
      entry_epoch_ = std::max(entry_epoch_, view_.epoch);
      break;
    case EntryKind::FeatureLevel:
      has_extensions_ = true;
      break;
    case EntryKind::Fence:
      fence_index_ = index;
      has_extensions_ = true;
      break;
    case EntryKind::SettingsVersion:
      settings_version_ = decode_trusted<std::uint64_t>(entry.detail);
      has_extensions_ = true;
      break;
    case EntryKind::HashMismatch:
      apply_hash_mismatch(decode_trusted<HashMismatch>(entry.detail));
      has_extensions_ = true;
      break;
    case EntryKind::UnreplayedRequest:
      unreplayed_.add_request(decode_trusted<UnreplayedRequest>(entry.detail));
      has_extensions_ = true;
      break;
    case EntryKind::Split: {
      auto detail = decode_trusted<SplitDetail>(entry.detail);
      split_.range.last = detail.child_range.first - 1;
      split_.index = index;
      split_.children.push_back(
          {static_cast<std::uint32_t>(detail.split_hashes.size()), index, detail.child_range});
      split_.split_hashes = std::move(detail.split_hashes);
      entry_epoch_ = std::max(entry_epoch_, detail.epoch);
      has_extensions_ = true;
      break;
    }
    case EntryKind::SetRole:
      role_ = decode_trusted<RoleDetail>(entry.detail);
      role_index_ = index;
      has_extensions_ = true;
      break;
    case EntryKind::ExpireRecord:
    case EntryKind::AssignDeadlines:
    case EntryKind::Marker:
    case EntryKind::Cut:
    case EntryKind::TermLeader:
      break;
  }
  // An expired client may still await the outcome. One whose watermark has passed the id has it.
  if (is_forgotten && find_request(entry.id).state == RequestState::Expired) [[unlikely]] {
    keep_result(entry, index, {});
  } else if (is_forgotten && entry.result == result_record_marker) [[unlikely]] {
    free_result(entry.id, index);
  }
}

// Results, bars and fences stay with the parent, since no request id changes its shard. An old copy
// of a disk can bring a wrong version of a record to the child too (D4).
ControlState ControlState::make_child_state(const SplitDetail& detail) const {
  ControlState child;
  child.view_ = view_;
  child.entry_epoch_ = entry_epoch_;
  child.past_mismatches_ = past_mismatches_;
  child.split_ = {detail.child_range, 0, detail.split_hashes, split_.index};
  child.role_ = role_;
  child.role_index_ = role_index_;
  child.has_extensions_ = true;
  return child;
}

LogIndex ControlState::find_oldest_open_index(LogIndex max_index) const {
  for (const auto& item : locks_.get_items()) {
    max_index = std::min(max_index, item.second.index);
  }
  for (const auto& [id, kept] : kept_results_) {
    max_index = std::min(max_index, kept.completion.index);
  }
  return max_index;
}

void ControlState::keep_result(const Entry& entry, LogIndex index, KeptResult kept) {
  kept.completion = {entry.id.sequence, index, entry.kind == EntryKind::Cancel, entry.outcome,
                     std::string(entry.result)};
  kept_heap_bytes_ += get_heap_bytes(kept);
  has_extensions_ |= !kept.shared_outcome.empty();
  kept_results_[entry.id] = std::move(kept);
}

void ControlState::apply_yes_vote(const Entry& entry, LogIndex index) {
  auto detail = decode_trusted<PrepareDetail>(entry.detail);
  entry_epoch_ = std::max(entry_epoch_, detail.epoch);
  if (!detail.other_parts.empty()) {
    KeptResult kept{.transaction = detail.transaction,
                    .shared_outcome = std::string(detail.shared_outcome)};
    for (const TransactionId& part : detail.other_parts) {
      kept.participants.push_back(part.decider);
    }
    keep_result(entry, index, std::move(kept));
  }
  insert_lock(detail.transaction,
              {index, std::string(detail.operations), std::string(detail.prepared_effects),
               entry.id, std::move(detail.other_parts), detail.collects_outcomes});
}

// I7: a leading failure decides an outcome, as a yes vote does. Any other no vote changes nothing.
void ControlState::apply_no_vote(const Entry& entry, LogIndex index) {
  const auto detail = decode_trusted<PrepareDetail>(entry.detail);
  if (!detail.shared_outcome.empty() || !entry.effects.empty()) {
    entry_epoch_ = std::max(entry_epoch_, detail.epoch);
  }
  if (!detail.shared_outcome.empty()) {
    keep_result(entry, index,
                {.participants = {detail.transaction.decider},
                 .transaction = detail.transaction,
                 .shared_outcome = std::string(detail.shared_outcome)});
  }
}

void ControlState::apply_decision(const DecisionDetail& detail, FreedResults freed_results) {
  if (detail.discards_vote) {
    discard_kept_result(locks_.find_item(detail.transaction)->prepare_id, freed_results);
  }
  erase_lock(detail.transaction);
}

void ControlState::apply_hash_mismatch(HashMismatch mismatch) {
  const LogIndex ended_index =
      std::max(past_mismatches_.marker_index, mismatch.is_set() ? 0 : hash_mismatch_.marker_index);
  if (mismatch.is_set()) {
    past_mismatches_.apply_verdict(mismatch, /*has_all_members=*/false);
  }
  past_mismatches_.marker_index = ended_index;
  hash_mismatch_ = std::move(mismatch);
}

void ControlState::insert_lock(const TransactionId& transaction, Lock lock) {
  erase_lock(transaction);
  has_extensions_ |= lock.has_extension();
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
  kept_heap_bytes_ -= kept.empty() ? 0 : get_heap_bytes(kept.mapped());
  if (!kept.empty() && kept.mapped().completion.has_result_record() && freed_results != nullptr &&
      !find_request(id).completion) {
    freed_results->push_back(kept.mapped().completion.index);
  }
}

bool ControlState::has_values_through(LogIndex index) const {
  return clients_.has_result_through(index) ||
         std::ranges::any_of(
             kept_results_,
             [&](const auto& item) { return item.second.completion.index <= index; }) ||
         std::ranges::any_of(locks_.get_items(),
                             [&](const auto& item) { return item.second.index <= index; });
}

// A result is discarded long after its last use. The cache misses of each pass overlap.
void ControlState::prefetch_kept_results(const std::vector<RequestId>& ids) const {
  for (const RequestId& id : ids) {
    kept_results_.prefetch(id);
  }
  for (const RequestId& id : ids) {
    if (const KeptResult* const kept = find_kept_result(id)) {
      prefetch_object(kept);
    }
  }
}

const KeptResult* ControlState::find_kept_result(const RequestId& id) const {
  const auto item = kept_results_.find(id);
  return item != kept_results_.end() ? &item->second : nullptr;
}

std::vector<std::pair<RequestId, const KeptResult*>> ControlState::list_kept_results() const {
  std::vector<std::pair<RequestId, const KeptResult*>> results;
  results.reserve(kept_results_.size());
  for (const auto& [id, kept] : kept_results_) {
    results.emplace_back(id, &kept);
  }
  absl::c_sort(results);
  return results;
}

RequestLookup ControlState::find_request(const RequestId& id) const {
  RequestLookup lookup = clients_.find_request(id);
  if (lookup.state != RequestState::New && !lookup.completion) {
    if (const KeptResult* kept = find_kept_result(id)) {
      COVER_BRANCH("T4_kept_result_outlives_completion");
      lookup = {kept->completion.is_cancelled ? RequestState::Cancelled : RequestState::Executed,
                kept->completion};
    }
  }
  return lookup;
}

std::string ControlCapture::encode_state() const {
  ByteBuffer buffer;
  buffer.append_bytes(head.get_view());
  clients.append_clients(buffer);
  buffer.append_bytes(tail.get_view());
  return std::string(buffer.get_view());
}

std::string ControlState::encode_state() const {
  ControlCapture capture = begin_capture(UINT64_MAX);
  continue_capture(capture, SIZE_MAX);
  return capture.encode_state();
}

ControlCapture ControlState::begin_capture(LogIndex last_index) const {
  ControlCapture capture{.clients = ClientCapture(clients_, last_index)};
  encode_fields(capture.head, view_, entry_epoch_, clients_.get_floor(),
                clients_.get_client_count(), kept_results_.size(), locks_.get_items().size());
  ByteBuffer& buffer = capture.tail;
  for (const auto& [id, kept] : list_kept_results()) {
    encode_fields(buffer, id, *kept);
  }
  for (const auto& [transaction, lock] : locks_.list_items()) {
    encode_fields(buffer, transaction, *lock);
  }
  encode_extensions(buffer);
  // Replicas of 0.4.0 must decode the state, and compute the same hash.
  const bool encodes_split =
      !split_.split_hashes.empty() || role_index_ != 0 || settings_version_ != 0;
  const bool encodes_damage = past_mismatches_.is_set() || !unreplayed_.is_empty() || encodes_split;
  if (fence_index_ != 0 || encodes_damage) {
    encode_fields(buffer, fence_index_);
  }
  if (encodes_damage) {
    encode_fields(buffer, hash_mismatch_, unreplayed_.get_requests(), past_mismatches_);
  }
  if (encodes_split) {
    encode_fields(buffer, split_, role_, role_index_);
  }
  if (settings_version_ != 0) {
    encode_fields(buffer, settings_version_);
  }
  return capture;
}

void ControlState::encode_extensions(ByteBuffer& output) const {
  std::vector<KeptResultExtension> results;
  for (const auto& [id, kept] : list_kept_results()) {
    if (kept->is_vote() || !kept->shared_outcome.empty()) {
      results.push_back({id, kept->transaction, kept->shared_outcome});
    }
  }
  std::vector<LockExtension> locks;
  for (const auto& [transaction, lock] : locks_.list_items()) {
    if (lock->has_extension()) {
      locks.push_back({transaction, lock->prepare_id, lock->other_parts, lock->collects_outcomes});
    }
  }
  if (has_extensions_) {
    encode_fields(output, results, locks);
  }
}

void ControlState::decode_extensions(Decoder& decoder) {
  std::vector<KeptResultExtension> results;
  std::vector<LockExtension> locks;
  has_extensions_ = !decoder.is_at_end();
  decoder.visit_added(results, locks);
  for (const KeptResultExtension& extension : results) {
    KeptResult& kept = kept_results_[extension.id];
    kept.transaction = extension.transaction;
    kept.shared_outcome = extension.shared_outcome;
    kept_heap_bytes_ += kept.shared_outcome.size();
  }
  for (LockExtension& extension : locks) {
    const Lock* const stored_lock = locks_.find_item(extension.transaction);
    CHECK_INVARIANT(stored_lock != nullptr, "the extension of sequence={} has no lock",
                    extension.transaction.request.sequence);
    Lock lock = *stored_lock;
    lock.prepare_id = extension.prepare_id;
    lock.other_parts = std::move(extension.other_parts);
    lock.collects_outcomes = extension.collects_outcomes;
    insert_lock(extension.transaction, std::move(lock));
  }
}

ControlState ControlState::decode_state(std::string_view bytes) {
  ControlState state;
  Decoder decoder(bytes);
  ClientId client_floor;
  std::size_t client_count = 0;
  std::size_t kept_count = 0;
  std::size_t lock_count = 0;
  decoder(state.view_, state.entry_epoch_, client_floor, client_count, kept_count, lock_count);
  state.clients_ = ClientTable::decode_clients(decoder, client_floor, client_count);
  for (; kept_count > 0 && decoder.is_ok(); --kept_count) {
    RequestId id;
    decoder(id);
    KeptResult& kept = state.kept_results_[id];
    decoder(kept);
    state.kept_heap_bytes_ += get_heap_bytes(kept);
  }
  for (; lock_count > 0 && decoder.is_ok(); --lock_count) {
    TransactionId transaction;
    Lock lock;
    decoder(transaction, lock);
    state.insert_lock(transaction, std::move(lock));
  }
  state.decode_extensions(decoder);
  decoder.visit_added(state.fence_index_);
  decoder.visit_added(state.hash_mismatch_);
  std::vector<UnreplayedRequest> unreplayed_requests;
  decoder.visit_added(unreplayed_requests);
  decoder.visit_added(state.past_mismatches_);
  decoder.visit_added(state.split_, state.role_, state.role_index_);
  decoder.visit_added(state.settings_version_);
  for (UnreplayedRequest& request : unreplayed_requests) {
    state.unreplayed_.add_request(std::move(request));
  }
  CHECK_INVARIANT(decoder.is_ok() && decoder.is_at_end(), "control state of {} bytes is malformed",
                  bytes.size());
  return state;
}

}  // namespace tandemkv
