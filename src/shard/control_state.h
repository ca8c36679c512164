#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "common/types.h"
#include "data/footprint_table.h"
#include "shard/entry.h"

namespace tandemkv {

// R3: the stored outcome of one request id.
struct Completion {
  std::uint64_t sequence = 0;
  LogIndex index = 0;
  bool is_cancelled = false;
  ErrorCode outcome = ErrorCode::Ok;
  std::string result;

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
  void apply_entry(const Entry& entry, LogIndex index);

  void prefetch_client(const ClientId& id) const {
    clients_.prefetch(id);
    asm volatile("");  // As in prefetch_line.
  }
  [[nodiscard]] RequestLookup find_request(const RequestId& id) const;
  // True if some client has no entry after index.
  [[nodiscard]] bool has_idle_client(LogIndex index) const;

  [[nodiscard]] std::size_t get_client_count() const { return clients_.size(); }
  // R9: the total size of the clients' stored results above max_small_result_bytes.
  [[nodiscard]] std::size_t get_large_result_bytes() const { return large_result_bytes_; }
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
    // Returns the size of the large results that it has freed.
    std::size_t raise_watermark(std::uint64_t new_watermark);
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

  const Completion& add_completion(const Entry& entry, LogIndex index);
  void expire_clients(LogIndex index);

  absl::flat_hash_map<ClientId, ClientState> clients_;
  std::size_t large_result_bytes_ = 0;
  ClientId client_floor_;  // An unknown id that is not greater has expired.
  std::map<RequestId, KeptResult> kept_results_;
  LockTable locks_;
  View view_;
  Epoch entry_epoch_ = Epoch::None;
};

}  // namespace tandemkv
