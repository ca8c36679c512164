#pragma once

#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/keys.h"
#include "common/shard_role.h"
#include "common/types.h"
#include "data/footprint_table.h"
#include "shard/integrity/hash_mismatch.h"
#include "shard/integrity/unreplayed_requests.h"
#include "shard/state/client_capture.h"
#include "shard/state/client_table.h"
#include "shard/state/entry.h"
#include "wire/split_record.h"

namespace tandemkv {

// T4: the success of a part, kept until no other shard holds a lock of its transaction.
// I7: or its leading failure, whose only participant is the shard of the idempotency key.
// D7: without participants, the outcome of a deferred request whose client has expired.
struct KeptResult {
  Completion completion;
  std::vector<ShardId> participants;  // The other shards.
  // The remaining fields are encoded apart, in a KeptResultExtension.
  TransactionId transaction;   // Of a prepare. Unset for a decider's part, whose own id it is.
  std::string shared_outcome;  // I5.

  [[nodiscard]] bool is_vote() const { return transaction != TransactionId{}; }
  static void visit_fields(auto& self, auto& visit) { visit(self.completion, self.participants); }
};

struct Lock {
  LogIndex index = 0;  // Of the prepare.
  std::string operations;
  std::string prepared_effects;
  // The remaining fields are encoded apart, in a LockExtension.
  RequestId prepare_id;                    // Valid only with other_parts.
  std::vector<TransactionId> other_parts;  // T4: empty if the decider's part alone decides.
  bool collects_outcomes = false;          // I5.

  [[nodiscard]] bool has_extension() const { return !other_parts.empty() || collects_outcomes; }
  // T4: the parts that must all succeed, for the lock of transaction.
  [[nodiscard]] std::vector<TransactionId> get_deciding_parts(
      const TransactionId& transaction) const {
    return other_parts.empty() ? std::vector{transaction} : other_parts;
  }
  [[nodiscard]] std::string_view get_operations() const { return operations; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.index, self.operations, self.prepared_effects);
  }
};

struct SplitState {
  // The keys that the shard executes. Where no split has set an end, it is open, since the
  // validation of a request tests the shard's initial range.
  HashRange range;
  LogIndex index = 0;                 // Of the shard's last split entry, or 0.
  std::vector<KeyHash> split_hashes;  // Of that entry, or of the one that created the shard.
  LogIndex creation_index = 0;        // Of the parent's entry that created the shard, or 0.
  std::vector<SplitRecord> children;  // In the order of the log.

  [[nodiscard]] bool has_moved_key(std::string_view key) const {
    return index != 0 && get_key_hash(key) > range.last;
  }
  [[nodiscard]] bool has_moved_key(Operations operations) const {
    return index != 0 && std::ranges::any_of(operations, [&](const Operation& operation) {
             return operation.kind != OperationKind::ScanKeys && has_moved_key(operation.key);
           });
  }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.range, self.index, self.split_hashes, self.creation_index, self.children);
  }
};

using LockTable = FootprintTable<TransactionId, Lock, ConflictRule::Locks>;

// The encoding of a ControlState at one log index.
struct ControlCapture {
  // Any thread may call it, once ControlState::continue_capture has returned true.
  [[nodiscard]] std::string encode_state() const;

  ByteBuffer head;
  ClientCapture clients;
  ByteBuffer tail;
};

// Everything that a log prefix determines, except cell values. Every replica has one for its
// committed entries, and a leader has a second for its whole log.
class ControlState {
 public:
  // Appends to freed_results, unless it is null, the indexes of result records that nothing refers
  // to any more.
  void apply_entry(const Entry& entry, LogIndex index,
                   std::vector<LogIndex>* freed_results = nullptr,
                   ControlCapture* capture = nullptr);

  void prefetch_client(const ClientId& id, PrefetchList& list) const {
    clients_.prefetch_client(id, list);
  }
  [[nodiscard]] RequestLookup find_request(const RequestId& id) const;
  // True if some client has no entry after index.
  [[nodiscard]] bool has_idle_client(LogIndex index) const {
    return clients_.has_idle_client(index);
  }

  // True if a completion, kept result or lock still has values of an entry up to index.
  [[nodiscard]] bool has_values_through(LogIndex index) const;
  [[nodiscard]] std::size_t get_client_count() const { return clients_.get_client_count(); }
  // Counts those that the client would keep after watermark. Returns nothing for an unknown client.
  [[nodiscard]] std::optional<std::size_t> count_completions(const ClientId& id,
                                                             std::uint64_t watermark) const {
    return clients_.count_completions(id, watermark);
  }
  // Estimates of the memory, with the free slots of the tables.
  [[nodiscard]] std::size_t get_client_bytes() const {
    return clients_.get_memory_bytes() + kept_results_.size() * 2 * sizeof(KeptResult) +
           kept_heap_bytes_;
  }
  [[nodiscard]] std::size_t get_lock_bytes() const { return lock_bytes_; }
  [[nodiscard]] ClientId get_client_floor() const { return clients_.get_floor(); }
  [[nodiscard]] const LockTable& get_locks() const { return locks_; }
  void prefetch_kept_results(const std::vector<RequestId>& ids) const;
  // Returns null if there is none.
  [[nodiscard]] const KeptResult* find_kept_result(const RequestId& id) const;
  // Sorted by id.
  [[nodiscard]] std::vector<std::pair<RequestId, const KeptResult*>> list_kept_results() const;
  // Returns the lowest index of a lock or a kept result, or max_index if that is lower.
  [[nodiscard]] LogIndex find_oldest_open_index(LogIndex max_index) const;
  // Has no members until a view entry is applied.
  [[nodiscard]] const View& get_view() const { return view_; }
  // E3: the highest epoch in any entry.
  [[nodiscard]] Epoch get_entry_epoch() const { return entry_epoch_; }
  // R10: of the last fence entry, or 0.
  [[nodiscard]] LogIndex get_fence_index() const { return fence_index_; }
  // R13: of the last SettingsVersion entry, or 0.
  [[nodiscard]] std::uint64_t get_settings_version() const { return settings_version_; }
  // Whether it applies to a given replica is for CellIntegrity::get_hash_mismatch to say (D4).
  [[nodiscard]] const HashMismatch& get_hash_mismatch() const { return hash_mismatch_; }
  // The records of every mismatch so far. Its marker_index is that of the last one that has ended,
  // or 0. An old copy of a disk can bring back a wrong version of them (D4).
  [[nodiscard]] const HashMismatch& get_past_mismatches() const { return past_mismatches_; }
  [[nodiscard]] const UnreplayedRequests& get_unreplayed() const { return unreplayed_; }

  [[nodiscard]] const RoleDetail& get_role() const { return role_; }
  // Of the last SetRole entry, or 0.
  [[nodiscard]] LogIndex get_role_index() const { return role_index_; }

  [[nodiscard]] const SplitState& get_split() const { return split_; }
  // Returns the first state of the child, right after the entry with detail.
  [[nodiscard]] ControlState make_child_state(const SplitDetail& detail) const;

  // Equal states have equal encodings.
  [[nodiscard]] std::string encode_state() const;
  // The same in slices, between which apply_entry must get the capture. last_index is that of the
  // last applied entry.
  [[nodiscard]] ControlCapture begin_capture(LogIndex last_index) const;
  bool continue_capture(ControlCapture& capture, std::size_t slot_count) const {
    return capture.clients.add_slots(clients_, slot_count);
  }
  static ControlState decode_state(std::string_view bytes);

 private:
  using FreedResults = std::vector<LogIndex>*;

  void keep_result(const Entry& entry, LogIndex index, KeptResult kept);
  void apply_yes_vote(const Entry& entry, LogIndex index);
  void apply_no_vote(const Entry& entry, LogIndex index);
  void apply_decision(const DecisionDetail& detail, FreedResults freed_results);
  void apply_hash_mismatch(HashMismatch mismatch);
  void encode_extensions(ByteBuffer& output) const;
  void decode_extensions(Decoder& decoder);
  void discard_kept_result(const RequestId& id, FreedResults freed_results);
  void insert_lock(const TransactionId& transaction, Lock lock);
  void erase_lock(const TransactionId& transaction);

  ClientTable clients_;
  std::size_t lock_bytes_ = 0;
  std::size_t kept_heap_bytes_ = 0;
  absl::node_hash_map<RequestId, KeptResult> kept_results_;
  LockTable locks_;
  View view_;
  Epoch entry_epoch_ = Epoch::None;
  LogIndex fence_index_ = 0;
  std::uint64_t settings_version_ = 0;
  HashMismatch hash_mismatch_;
  HashMismatch past_mismatches_;
  UnreplayedRequests unreplayed_;
  SplitState split_;
  RoleDetail role_;
  LogIndex role_index_ = 0;
  bool has_extensions_ = false;  // Part of the encoding, whose hash the replicas compare.
};

}  // namespace tandemkv
