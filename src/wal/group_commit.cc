#include "wal/group_commit.h"

#include <utility>

namespace tandemkv {

void GroupCommit::start_write() {
  if (!is_writing() && !wal_.get_open_buffer().is_empty()) {
    writing_queue_.append_bytes(open_queue_.get_view());
    open_queue_.clear_contents();
    wal_.start_write();
  }
}

void GroupCommit::release_messages(const std::function<void(std::string_view)>& handle_own_frame) {
  if (wal_.is_writing() || wal_.get_durable_batch() != wal_.get_open_batch() - 1) {
    return;
  }
  released_batch_ = wal_.get_durable_batch();
  std::swap(released_queue_, writing_queue_);
  for (std::string_view queue = released_queue_.get_view(); !queue.empty();) {
    Decoder decoder(queue);
    ConnectionId connection{};
    decoder(connection);
    queue = decoder.get_remainder();
    const char* const frame = queue.data();
    const std::string_view payload = take_frame(queue).value();
    if (connection == own_connection) {
      handle_own_frame(payload);
    } else if (ByteBuffer* output = transport_.get_output(connection)) {
      output->append_bytes({frame, queue.data()});
    }
  }
  released_queue_.clear_contents();
}

}  // namespace tandemkv
