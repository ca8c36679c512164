#include "net/inbound_memory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>

namespace tandemkv {
namespace {

constexpr Duration spill_retry_delay = std::chrono::seconds(1);

// total_bytes counts all that the connection has transferred in one direction.
bool is_stalled(ConnectionAccount::Progress& progress, bool is_blocking, std::uint64_t total_bytes,
                Instant now) {
  // Only consecutive checks count, so neither an idle period nor a pause of this process does.
  if (!is_blocking || total_bytes - progress.start_bytes >= InboundMemory::min_progress_bytes ||
      now - progress.check_time > InboundMemory::stall_timeout) {
    progress = {.start_bytes = total_bytes, .start_time = now};
  }
  progress.check_time = now;
  return now - progress.start_time >= InboundMemory::stall_timeout;
}

}  // namespace

void InboundMemory::open_account(TcpConnection& connection) {
  connection.account = std::make_unique<ConnectionAccount>(
      input_scheduler_, connection.id, budget_.reserve_bytes(MemoryPool::Output, 0));
}

std::size_t InboundMemory::reserve_read(TcpConnection& connection) {
  ConnectionAccount* const account = connection.account.get();
  if (account != nullptr && !account->input.request_turn()) {
    return 0;
  }
  const std::size_t ahead_bytes = account == nullptr || input_scheduler_.permits_read_ahead()
                                      ? connection.max_read_bytes
                                      : InputScheduler::allowance_bytes;
  // The limit grows for a long message, which takes no time before it is complete.
  return std::max(ahead_bytes, std::min(connection.get_missing_bytes(), mebibyte));
}

void InboundMemory::record_input(TcpConnection& connection, std::size_t consumed_bytes) {
  if (ConnectionAccount* account = connection.account.get()) {
    if (consumed_bytes > 0) {
      account->input.finish_message();
      account->input_progress = {};
    }
    account->input.set_message_bytes(connection.message_bytes);
    account->input.set_buffer_bytes(connection.input.get_capacity());
  }
}

void InboundMemory::record_output(TcpConnection& connection) const {
  if (ConnectionAccount* account = connection.account.get()) {
    const bool is_sent = connection.get_queued_bytes() == 0;
    account->output.set_byte_count(is_sent ? 0 : connection.count_output_capacity());
    account->is_output_blocked =
        !is_sent && (spills_output_ ? connection.spill_file.get_unsent_bytes() > 0
                                    : budget_.is_full(MemoryPool::Output));
    if (is_sent) {
      account->output_progress = {};
    }
  }
}

// Spilling the largest leaves the pool to clients that read, or that send a whole pipeline first.
void InboundMemory::spill_output(const Connections& connections, BufferPool& pool, Instant now) {
  if (!spills_output_ || !budget_.is_full(MemoryPool::Output) || now < next_spill_time_) {
    return;
  }
  std::vector<TcpConnection*> holders;
  for (const auto& connection : connections) {
    if (connection->account && connection->phase == TcpConnection::Phase::Open &&
        connection->account->output.get_byte_count() > 0) {
      holders.push_back(connection.get());
    }
  }
  std::ranges::sort(holders, std::greater(), [](const TcpConnection* connection) {
    return connection->account->output.get_byte_count();
  });
  for (TcpConnection* connection : holders) {
    if (!budget_.is_half_full(MemoryPool::Output)) {
      return;
    }
    const Status status = connection->spill_output(pool);
    record_output(*connection);
    if (!status.is_ok()) {
      spdlog::warn("the memory for replies is full, and commands wait: {}", status.message);
      next_spill_time_ = now + spill_retry_delay;
      return;
    }
  }
}

std::vector<ConnectionId> InboundMemory::find_stalled_connections(const Connections& connections,
                                                                  Instant now) {
  std::vector<ConnectionId> ids;
  if (now < get_deadline()) {
    return ids;
  }
  next_check_time_ = now + stall_timeout / 8;
  for (const auto& connection : connections) {
    ConnectionAccount* const account = connection->account.get();
    if (account != nullptr && connection->phase == TcpConnection::Phase::Open &&
        (is_stalled(account->input_progress,
                    connection->is_readable() && account->input.is_blocking_others(),
                    connection->total_received_bytes, now) ||
         is_stalled(account->output_progress,
                    is_output_scarce() && account->output.get_byte_count() > 0,
                    connection->total_sent_bytes, now))) {
      ids.push_back(connection->id);
    }
  }
  return ids;
}

}  // namespace tandemkv
