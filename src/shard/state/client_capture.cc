#include "shard/state/client_capture.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

#include "common/check.h"
#include "common/instrumentation.h"
#include "common/yield_point.h"

namespace tandemkv {

ClientCapture::ClientCapture(const ClientTable& table, LogIndex last_index)
    : last_index_(last_index), client_count_(table.get_client_count()) {
  clients_.reserve(client_count_);
  bytes_.reserve_tail(client_count_ * sizeof(ClientTable::Client));
}

void ClientCapture::add_client(const ClientTable& table, const ClientTable::Client& client) {
  if (client.is_used() && client.last_index <= last_index_) {
    table.list_completions(client, completions_);
    const std::size_t offset = bytes_.get_size();
    encode_fields(bytes_, client.id, client.watermark, client.last_index, completions_);
    clients_.push_back({client.id, offset, bytes_.get_size() - offset});
  }
}

// The slots are read in their own order, which misses no cache, and the encodings are sorted
// afterwards (journal/network/request-path.md).
bool ClientCapture::add_slots(const ClientTable& table, std::size_t slot_count) {
  for (; slot_count > 0 && !is_complete(); --slot_count) {
    const auto slots = table.clients_.get_slots();
    CHECK_INVARIANT(next_slot_ < slots.size(), "the capture has only {} of client_count={}",
                    clients_.size(), client_count_);
    add_client(table, slots[next_slot_++]);
  }
  return is_complete();
}

void ClientCapture::prepare_completion(const ClientTable& table, const ClientId& id) {
  if (is_complete()) {
    return;
  }
  const ClientTable::Client* const client = table.find_client(id);
  if (client == nullptr && table.clients_.is_full()) {
    add_slots(table, SIZE_MAX);
  } else if (client != nullptr && client >= table.clients_.get_slots().data() + next_slot_) {
    COVER_BRANCH("V6_client_captured_before_change");
    add_client(table, *client);
  }
}

// Distributes the clients over equal ranges of their creation times, and sorts each range. That
// avoids most of the mispredicted branches of one sort.
std::vector<ClientCapture::EncodedClient> ClientCapture::sort_clients() const {
  if (clients_.empty()) {
    return {};
  }
  const auto get_time = [](const EncodedClient& client) { return client.id.creation_time_us; };
  const auto [oldest, newest] = std::ranges::minmax(clients_, {}, get_time);
  const std::uint64_t min_time = get_time(oldest);
  const std::uint64_t max_time = get_time(newest);
  const auto shift = std::bit_width((max_time - min_time) / (clients_.size() + 1));
  const auto get_range = [shift, min_time](std::uint64_t time) {
    return (time - min_time) >> shift;
  };
  std::vector<std::size_t> range_ends(get_range(max_time) + 1);
  for (const EncodedClient& client : clients_) {
    ++range_ends[get_range(get_time(client))];
  }
  std::exclusive_scan(range_ends.begin(), range_ends.end(), range_ends.begin(), std::size_t{0});
  std::vector<EncodedClient> sorted(clients_.size());
  for (const EncodedClient& client : clients_) {
    sorted[range_ends[get_range(get_time(client))]++] = client;
  }
  std::size_t start = 0;
  for (const std::size_t end : range_ends) {
    yield_if_due(end - start);
    std::ranges::sort(std::span(sorted).subspan(start, end - start), {}, &EncodedClient::id);
    start = end;
  }
  return sorted;
}

void ClientCapture::append_clients(ByteBuffer& output) const {
  CHECK_INVARIANT(is_complete(), "the capture has {} instead of client_count={}", clients_.size(),
                  client_count_);
  output.reserve_tail(bytes_.get_size());
  for (const EncodedClient& client : sort_clients()) {
    yield_if_due();
    output.append_bytes(bytes_.get_view().substr(client.offset, client.size));
  }
}

}  // namespace tandemkv
