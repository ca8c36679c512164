#include "wal/posix/write_ring.h"

#include <cerrno>
#include <utility>

#include "common/check.h"

namespace tandemkv {

std::unique_ptr<WriteRing> WriteRing::open_ring(EventLoop& loop) {
  constexpr unsigned entry_count = 2;
  io_uring ring{};
  if (io_uring_queue_init(entry_count, &ring, 0) != 0) {
    return nullptr;
  }
  std::unique_ptr<WriteRing> result(new WriteRing(loop, ring));
  return loop.watch_descriptor(ring.ring_fd, EPOLLIN, *result) ? std::move(result) : nullptr;
}

WriteRing::~WriteRing() {
  for (io_uring_cqe* completion = nullptr;
       callback_ && io_uring_wait_cqe(&ring_, &completion) == -EINTR;) {
  }
  loop_.unwatch_descriptor(ring_.ring_fd);
  io_uring_queue_exit(&ring_);
}

void WriteRing::start_write(int descriptor, std::uint64_t offset, std::string_view bytes,
                            std::function<void(int)> callback) {
  callback_ = std::move(callback);
  io_uring_prep_write(io_uring_get_sqe(&ring_), descriptor, bytes.data(), bytes.size(), offset);
  const int result = io_uring_submit(&ring_);
  CHECK_INVARIANT(result > 0, "io_uring_submit returned {}", result);
}

void WriteRing::handle_events(int /*descriptor*/, std::uint32_t /*events*/) {
  if (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0) {
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    std::exchange(callback_, nullptr)(result);
  }
}

}  // namespace tandemkv
