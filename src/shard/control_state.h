#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "data/footprint_table.h"
#include "shard/entry.h"
#include "shard/result_record.h"

namespace tandemkv {

// R3: the stored outcome of one request id.
struct Completion {
  std::uint64_t sequence = 0;
  LogIndex index = 0;
  bool is_cancelled = false;
  ErrorCode outcome = ErrorCode::Ok;
  std::string result;

  [[nodiscard]] bool has_result_record() const { return result == result_record_marker; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.sequence, self.index, self.is_cancelled, self.outcome, self.result);
  }
};

// T4: the success of a decider's part, kept until no participant holds a lock for it.
struct KeptResult {
  Completion completion;
  std::vector<ShardId> participants;

  static void visit_fields(auto& self, auto& visit) { visit(self.completion, self.participants); }
};

struct Lock {
  LogIndex index = 0;  // Of the prepare.
  std::string operations;
  std::string prepared_effects;

  [[nodiscard]] std::string_view get_operations() const { return operations; }
  static void visit_fields(auto& self, auto& visit) {
    visit(self.index, self.operations, self.prepared_effects);
  }
};

using LockTable = FootprintTable<TransactionId, Lock>;

enum class RequestState : std::uint8_t { New, Executed, Cancelled, BelowWatermark, Expired };

struct RequestLookup {
  RequestState state = RequestState::New;
  const Completion* completion = nullptr;  // If Executed or Cancelled.
};

// Everything that a log prefix determines, except cell values. Every replica has one for its
// committed entries, and a leader has a second for its whole log.
class ControlState {
 public:
  // Appends to freed_results, unless it is null, the indexes of result records that nothing refers
  // to any more.
  void apply_entry(const Entry& entry, LogIndex index,
                   std::vector<LogIndex>* freed_results = nullptr);

  // A lookup is a chain of misses. These two start them, in this order.
  void prefetch_client(const ClientId& id) const {
    clients_.prefetch(id);
    asm volatile("");  // As in prefetch_line.
  }
  void prefetch_completions(const ClientId& id) const;
  [[nodiscard]] RequestLookup find_request(const RequestId& id) const;
  // True if some client has no entry after index.
  [[nodiscard]] bool has_idle_client(LogIndex index) const;

  [[nodiscard]] std::size_t get_client_count() const { return clients_.size(); }
  // Counts those that the client would keep after watermark. Returns nothing for an unknown client.
  [[nodiscard]] std::optional<std::size_t> count_completions(const ClientId& id,
                                                             std::uint64_t watermark) const;
  // Estimates of the memory, with the free slots of the tables.
  [[nodiscard]] std::size_t get_client_bytes() const {
    return clients_.size() * sizeof(ClientTable::value_type) * 3 / 2 + completion_bytes_ +
           kept_results_.size() * 2 * sizeof(KeptResult);
  }
  [[nodiscard]] std::size_t get_lock_bytes() const { return lock_bytes_; }
  [[nodiscard]] ClientId get_client_floor() const { return client_floor_; }
  [[nodiscard]] const LockTable& get_locks() const { return locks_; }
  [[nodiscard]] const std::map<RequestId, KeptResult>& get_kept_results() const {
    return kept_results_;
  }
  // Has no members until a view entry is applied.
  [[nodiscard]] const View& get_view() const { return view_; }
  // E3: the highest epoch in any entry.
  [[nodiscard]] Epoch get_entry_epoch() const { return entry_epoch_; }

  // Equal states have equal encodings.
  [[nodiscard]] std::string encode_state() const;
  static ControlState decode_state(std::string_view bytes);

 private:
  struct ClientState {
    [[nodiscard]] std::size_t find_lower_bound(std::uint64_t sequence) const;
    Completion& insert_completion(std::uint64_t sequence);
    [[nodiscard]] const Completion* find_completion(std::uint64_t sequence) const;
    void encode_completions(ByteBuffer& output) const;

    std::uint64_t watermark = 0;
    LogIndex last_index = 0;
    // Sorted by sequence. Those before first_live are below the watermark and await erasure.
    std::size_t first_live = 0;
    absl::InlinedVector<Completion, 1> completions;
    // By sequence: those that arrived far out of order, as cancels do after an outage.
    absl::btree_map<std::uint64_t, Completion> late_completions;
  };

  using ClientTable = absl::flat_hash_map<ClientId, ClientState>;
  using FreedResults = std::vector<LogIndex>*;

  void raise_watermark(ClientTable::value_type& item, std::uint64_t watermark,
                       FreedResults freed_results);
  const Completion& add_completion(const Entry& entry, LogIndex index, FreedResults freed_results);
  void discard_kept_result(const RequestId& id, FreedResults freed_results);
  void expire_clients(const ClientExpiryDetail& detail, FreedResults freed_results);
  void insert_lock(const TransactionId& transaction, Lock lock);
  void erase_lock(const TransactionId& transaction);

  ClientTable clients_;
  std::size_t completion_bytes_ = 0;
  std::size_t lock_bytes_ = 0;
  ClientId client_floor_;  // An unknown id that is not greater has expired.
  std::map<RequestId, KeptResult> kept_results_;
  LockTable locks_;
  View view_;
  Epoch entry_epoch_ = Epoch::None;
};

}  // namespace tandemkv
