#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/prefetch_list.h"
#include "common/probing_table.h"
#include "common/types.h"
#include "shard/state/entry.h"
#include "shard/state/result_record.h"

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

enum class RequestState : std::uint8_t { New, Executed, Cancelled, BelowWatermark, Expired };

struct RequestLookup {
  RequestState state = RequestState::New;
  std::optional<Completion> completion;  // If Executed or Cancelled.
};

// R3, R7: the watermark and the completions of each client of a shard. Every replica updates it for
// every write, so a usual client takes one cache line (journal/network/lean-leader.md).
class ClientTable {
 public:
  // Called with the id and the index of each freed completion that has a result record.
  using ResultListener = absl::FunctionRef<void(const RequestId&, LogIndex)>;

  // Precondition: the state of entry.id is New.
  void add_completion(const Entry& entry, LogIndex index, ResultListener free_result);
  void expire_clients(const ClientExpiryDetail& detail, ResultListener free_result);

  void prefetch_client(const ClientId& id, PrefetchList& list) const {
    list.add_bytes(clients_.get_first_slot(hash_client(id)), 2 * sizeof(Client));
  }
  [[nodiscard]] RequestLookup find_request(const RequestId& id) const;
  // True if some client has no entry after index.
  [[nodiscard]] bool has_idle_client(LogIndex index) const;
  // True if a completion up to index has a result that is not empty.
  [[nodiscard]] bool has_result_through(LogIndex index) const;
  // Counts those that the client would keep after watermark. Returns nothing for an unknown client.
  [[nodiscard]] std::optional<std::size_t> count_completions(const ClientId& id,
                                                             std::uint64_t watermark) const;
  [[nodiscard]] std::size_t get_client_count() const { return clients_.get_size(); }
  // An estimate, with the free slots of a table that has just doubled.
  [[nodiscard]] std::size_t get_memory_bytes() const {
    return clients_.get_size() * sizeof(Client) * 200 / max_load_percent + list_bytes_;
  }
  [[nodiscard]] ClientId get_floor() const { return floor_; }

  // Reads what ClientCapture::append_clients has written. The caller encodes the other arguments.
  static ClientTable decode_clients(Decoder& decoder, ClientId floor, std::size_t client_count);

 private:
  friend class ClientCapture;

  static constexpr std::size_t max_load_percent = 62;

  // A completion in Client::packed_bytes. Its result follows it.
  struct PackedHeader {
    static constexpr int index_bits = 42;

    std::uint64_t sequence : 8;  // The lowest bits.
    std::uint64_t outcome : 8;
    std::uint64_t result_size : 5;
    std::uint64_t is_cancelled : 1;
    std::uint64_t index : index_bits;
  };

  struct alignas(64) Client {
    [[nodiscard]] bool is_used() const { return last_index != 0; }
    [[nodiscard]] std::size_t get_hash() const { return hash_client(id); }
    // Calls visit_completion(sequence, header, result) for each packed completion.
    void visit_packed(const auto& visit_completion) const;

    ClientId id;
    std::uint64_t watermark = 0;
    LogIndex last_index = 0;
    bool has_list = false;  // lists_ has further completions.
    std::uint8_t packed_size = 0;
    std::array<char, 30> packed_bytes{};  // In any order.
  };

  // The completions of one client that do not fit into its slot.
  struct CompletionList {
    [[nodiscard]] std::size_t find_lower_bound(std::uint64_t sequence) const;
    Completion& insert_completion(std::uint64_t sequence);
    [[nodiscard]] const Completion* find_completion(std::uint64_t sequence) const;

    // Sorted by sequence. Those before first_live are below the watermark and await erasure.
    std::size_t first_live = 0;
    absl::InlinedVector<Completion, 1> completions;
    // By sequence: those that arrived far out of order, as cancels do after an outage.
    absl::btree_map<std::uint64_t, Completion> late_completions;
  };

  static std::size_t hash_client(const ClientId& id) {
    constexpr std::uint64_t multiplier = 0x9E3779B97F4A7C15;
    return (id.creation_time_us * multiplier + id.random_bits) * multiplier >> 32;
  }
  static Completion unpack_completion(std::uint64_t sequence, PackedHeader header,
                                      std::string_view result);
  // Replaces the contents of completions by those of client, sorted by sequence.
  void list_completions(const Client& client, std::vector<Completion>& completions) const;
  [[nodiscard]] const Client* find_client(const ClientId& id) const;
  void store_completion(Client& client, const Entry& entry, LogIndex index);
  void raise_watermark(Client& client, std::uint64_t watermark, ResultListener free_result);
  void trim_list(Client& client, ResultListener free_result);

  ProbingTable<Client, 4, max_load_percent> clients_;
  std::size_t list_bytes_ = 0;
  ClientId floor_;  // An unknown id that is not greater has expired.
  absl::flat_hash_map<ClientId, CompletionList> lists_;  // None is empty.
};

}  // namespace tandemkv
