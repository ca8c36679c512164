// Measures an echo server's CPU time per request with epoll and with io_uring. One thread
// alternates between the clients and the server, which fixes the batch size and leaves out
// wake-ups.
//   g++ -O2 -std=c++20 io_uring_echo.cc -luring && ./a.out MODE CONNECTION_COUNT BATCH_SIZE
// MODE: epoll, edge, delayed_ack, ring_send (epoll and batched sends) or ring (multishot receives).

#include <arpa/inet.h>
#include <liburing.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int message_bytes = 128;
constexpr int buffer_count = 1024;
constexpr int request_count = 150000;
char buffers[buffer_count][2048];

void require_success(bool is_ok, const char* action) {
  if (!is_ok) {
    std::perror(action);
    std::exit(1);
  }
}

double get_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

void set_tcp_option(int socket, int name, int value) {
  setsockopt(socket, IPPROTO_TCP, name, &value, sizeof value);
}

}  // namespace

int main(int, char** arguments) {
  const std::string mode = arguments[1];
  const int connection_count = std::atoi(arguments[2]);
  const int batch_size = std::atoi(arguments[3]);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t address_bytes = sizeof address;
  require_success(bind(listener, generic_address, address_bytes) == 0, "bind");
  listen(listener, 128);
  getsockname(listener, generic_address, &address_bytes);

  io_uring ring;
  require_success(io_uring_queue_init(4096, &ring,
                                      IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0,
                  "io_uring_queue_init");
  auto* const buffer_ring = static_cast<io_uring_buf_ring*>(
      mmap(nullptr, buffer_count * sizeof(io_uring_buf), PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  io_uring_buf_reg registration{reinterpret_cast<std::uint64_t>(buffer_ring), buffer_count};
  require_success(io_uring_register_buf_ring(&ring, &registration, 0) == 0, "register");
  const auto provide_buffer = [&](int index) {
    // The header's flexible array has a wrong offset in C++.
    io_uring_buf& slot =
        reinterpret_cast<io_uring_buf*>(buffer_ring)[buffer_ring->tail % buffer_count];
    slot.addr = reinterpret_cast<std::uint64_t>(buffers[index]);
    slot.len = sizeof buffers[index];
    slot.bid = index;
    io_uring_buf_ring_advance(buffer_ring, 1);
  };
  for (int index = 0; index < buffer_count; ++index) {
    provide_buffer(index);
  }

  const int epoll = epoll_create1(0);
  std::vector<int> clients;
  for (int index = 0; index < connection_count; ++index) {
    clients.push_back(socket(AF_INET, SOCK_STREAM, 0));
    require_success(connect(clients.back(), generic_address, address_bytes) == 0, "connect");
    const int server = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK);
    require_success(server >= 0, "accept");
    set_tcp_option(clients.back(), TCP_NODELAY, 1);
    set_tcp_option(server, TCP_NODELAY, 1);
    if (mode == "ring") {
      io_uring_sqe* entry = io_uring_get_sqe(&ring);
      io_uring_prep_recv_multishot(entry, server, nullptr, 0, 0);
      entry->flags |= IOSQE_BUFFER_SELECT;
      entry->buf_group = 0;
      entry->user_data = server;
      io_uring_submit(&ring);
    } else {
      epoll_event event{EPOLLIN | (mode == "edge" ? EPOLLET : 0u), {.fd = server}};
      epoll_ctl(epoll, EPOLL_CTL_ADD, server, &event);
    }
  }
  std::thread(pause).detach();  // A node has several threads, which makes descriptors cost more.

  std::mt19937 random(1);
  char message[message_bytes]{};
  std::vector<int> ready_sockets;
  double server_seconds = 0;
  const double start_seconds = get_cpu_seconds();
  for (int sent_count = 0; sent_count < request_count; sent_count += batch_size) {
    for (int index = 0; index < batch_size; ++index) {
      std::swap(clients[index], clients[index + random() % (connection_count - index)]);
      if (mode == "delayed_ack") {
        set_tcp_option(clients[index], TCP_QUICKACK, 0);
      }
      send(clients[index], message, message_bytes, 0);
    }
    server_seconds -= get_cpu_seconds();
    for (ready_sockets.clear(); std::ssize(ready_sockets) < batch_size;) {
      if (mode == "ring") {
        io_uring_submit_and_wait(&ring, 1);
        for (io_uring_cqe* result; io_uring_peek_cqe(&ring, &result) == 0;
             io_uring_cqe_seen(&ring, result)) {
          require_success(result->res == message_bytes, "multishot receive");
          ready_sockets.push_back(static_cast<int>(result->user_data));
          provide_buffer(result->flags >> IORING_CQE_BUFFER_SHIFT);
        }
        continue;
      }
      epoll_event events[256];
      for (int index = 0, count = epoll_wait(epoll, events, 256, -1); index < count; ++index) {
        require_success(recv(events[index].data.fd, buffers[0], 2048, 0) == message_bytes, "recv");
        ready_sockets.push_back(events[index].data.fd);
      }
    }
    for (const int server : ready_sockets) {
      if (mode.starts_with("ring")) {
        io_uring_sqe* entry = io_uring_get_sqe(&ring);
        io_uring_prep_send(entry, server, message, message_bytes, MSG_DONTWAIT);
        entry->flags |= IOSQE_CQE_SKIP_SUCCESS;
      } else {
        send(server, message, message_bytes, 0);
      }
    }
    if (mode.starts_with("ring")) {
      io_uring_submit(&ring);
    }
    server_seconds += get_cpu_seconds();
    for (int index = 0; index < batch_size; ++index) {
      require_success(recv(clients[index], message, message_bytes, 0) == message_bytes, "reply");
    }
  }
  std::printf("%s: server %.2f us, both sides %.2f us\n", mode.c_str(),
              server_seconds * 1e6 / request_count,
              (get_cpu_seconds() - start_seconds) * 1e6 / request_count);
}
