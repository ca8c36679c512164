#pragma once

#include <functional>
#include <string_view>

#include "common/byte_buffer.h"
#include "net/transport.h"
#include "wal/wal.h"
#include "wire/frame.h"

namespace tandemkv {

// Writes the records of all replicas to the WAL, and holds each acknowledgement back until every
// record before it is durable.
class GroupCommit {
 public:
  // The destination of a node's messages to itself.
  static constexpr ConnectionId own_connection{~std::uint64_t{0}};

  GroupCommit(Wal& wal, Transport& transport) : wal_(wal), transport_(transport) {}

  // A buffer that grew to the exact size of a large record would be copied for the next small one.
  void reserve_record(std::size_t byte_count) {
    wal_.get_open_buffer().reserve_tail(byte_count + byte_count / 4);
  }
  void append_record(const auto& record) { append_frame(wal_.get_open_buffer(), record); }

  void send_after_sync(ConnectionId connection, const auto& message) {
    ByteBuffer& queue = wal_.get_open_buffer().is_empty() ? writing_queue_ : open_queue_;
    encode_fields(queue, connection);
    append_frame(queue, message);
  }

  // True from start_write until release_messages has seen the batch durable.
  [[nodiscard]] bool is_writing() const { return wal_.get_open_batch() - 1 > released_batch_; }
  // The batch that holds the records appended last, unless a write has started since.
  [[nodiscard]] BatchNumber get_open_batch() const { return wal_.get_open_batch(); }
  [[nodiscard]] std::size_t get_open_bytes() const { return wal_.get_open_buffer().get_size(); }
  [[nodiscard]] bool is_durable(BatchNumber batch) const { return batch <= released_batch_; }
  // Starts to write the open batch, unless it is empty or a write is in progress.
  void start_write();
  // Sends the messages whose records are durable.
  void release_messages(const std::function<void(std::string_view)>& handle_own_frame);
  [[nodiscard]] bool has_releasable_messages() const {
    return !is_writing() && !writing_queue_.is_empty();
  }

 private:
  Wal& wal_;
  Transport& transport_;
  BatchNumber released_batch_ = 0;
  // Each item is a connection id and a frame.
  ByteBuffer open_queue_;
  ByteBuffer writing_queue_;  // For the last closed batch, which may be durable already.
  ByteBuffer released_queue_;
};

}  // namespace tandemkv
