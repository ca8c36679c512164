#pragma once

#include <cstdint>
#include <vector>

#include "common/byte_buffer.h"
#include "shard/state/client_table.h"

namespace tandemkv {

// Encodes a ClientTable as it was at one log index, in slices between which the table changes. In
// one step, 2,000 clients take over a millisecond (journal/storage/long-steps.md).
class ClientCapture {
 public:
  // Precondition: table has no entry after last_index, and every later one has a higher index.
  ClientCapture(const ClientTable& table, LogIndex last_index);

  // Encodes the clients of up to slot_count slots. Returns true if none is left. From then on, no
  // function reads its table.
  bool add_slots(const ClientTable& table, std::size_t slot_count);
  // Call directly before each ClientTable::add_completion. Before any other change of table, add
  // all slots.
  void prepare_completion(const ClientTable& table, const ClientId& id);

  // Equal tables have equal encodings. Any thread may call it, once no client is left.
  void append_clients(ByteBuffer& output) const;

 private:
  struct EncodedClient {
    ClientId id;
    std::size_t offset = 0;  // In bytes_.
    std::size_t size = 0;
  };

  [[nodiscard]] bool is_complete() const { return clients_.size() == client_count_; }
  // Has no effect on a client that has changed since last_index_.
  void add_client(const ClientTable& table, const ClientTable::Client& client);
  [[nodiscard]] std::vector<EncodedClient> sort_clients() const;

  LogIndex last_index_;
  std::size_t client_count_;
  std::size_t next_slot_ = 0;
  ByteBuffer bytes_;
  std::vector<EncodedClient> clients_;
  std::vector<Completion> completions_;  // It keeps its capacity between clients.
};

}  // namespace tandemkv
