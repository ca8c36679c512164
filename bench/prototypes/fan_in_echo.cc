// Server CPU time per echoed request over loopback, with TCP and with UDP. One thread alternates
// between the clients and the server, which fixes the batch size and leaves out wake-ups.
// Build: g++ -std=c++20 -O2 fan_in_echo.cc. Needs a limit of at least 6,100 open files.

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <random>
#include <vector>

namespace {

constexpr int client_count = 2000;
constexpr int request_bytes = 128;
constexpr int max_batch_size = 128;
constexpr int request_count = 128'000;
using Payload = std::array<char, request_bytes>;

void check_call(bool is_ok, const char* name) {
  if (!is_ok) {
    std::perror(name);
    std::exit(1);
  }
}

double get_cpu_time_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

class EchoPair {
 public:
  explicit EchoPair(int type) : type_(type), server_(socket(AF_INET, type, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const name = reinterpret_cast<sockaddr*>(&address);
    socklen_t length = sizeof(address);
    check_call(bind(server_, name, length) == 0 && getsockname(server_, name, &length) == 0,
               "bind");
    if (type == SOCK_STREAM) {
      check_call(listen(server_, 16) == 0, "listen");
    } else {
      watch_socket(server_);
    }
    for (int& client : clients_) {
      client = socket(AF_INET, type, 0);
      check_call(connect(client, name, length) == 0, "connect");
      if (type == SOCK_STREAM) {
        const int connection = accept(server_, nullptr, nullptr);
        const int is_enabled = 1;
        setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
        setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
        watch_socket(connection);
      }
    }
    std::shuffle(clients_.begin(), clients_.end(), std::mt19937(1));
  }

  double measure_cpu_time_us(int batch_size) {
    double total_us = 0;
    Payload request{};
    Payload reply{};
    for (int first = 0; first < request_count; first += batch_size) {
      request.fill(static_cast<char>(first / batch_size));
      for (int index = first; index < first + batch_size; ++index) {
        check_call(
            send(clients_[index % client_count], request.data(), request_bytes, 0) == request_bytes,
            "send");
      }
      const double clock_us = get_cpu_time_us();
      const double start_us = get_cpu_time_us();
      for (int count = 0; count < batch_size;) {
        count += echo_requests();
      }
      total_us += get_cpu_time_us() - start_us - (start_us - clock_us);
      for (int index = first; index < first + batch_size; ++index) {
        check_call(
            recv(clients_[index % client_count], reply.data(), request_bytes, 0) == request_bytes &&
                reply == request,
            "recv");
      }
    }
    return total_us / request_count;
  }

 private:
  void watch_socket(int descriptor) const {
    epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
    check_call(epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event) == 0, "epoll_ctl");
  }

  int echo_requests() {
    const int event_count = epoll_wait(epoll_, events_.data(), max_batch_size, 1000);
    check_call(event_count > 0, "epoll_wait");
    if (type_ == SOCK_STREAM) {
      for (int index = 0; index < event_count; ++index) {
        check_call(recv(events_[index].data.fd, payloads_[index].data(), request_bytes, 0) ==
                       request_bytes,
                   "recv");
      }
      for (int index = 0; index < event_count; ++index) {
        check_call(send(events_[index].data.fd, payloads_[index].data(), request_bytes, 0) ==
                       request_bytes,
                   "send");
      }
      return event_count;
    }
    for (int index = 0; index < max_batch_size; ++index) {
      vectors_[index] = {payloads_[index].data(), request_bytes};
      messages_[index].msg_hdr = {&sources_[index], sizeof(sockaddr_in), &vectors_[index], 1};
    }
    const int count = recvmmsg(server_, messages_.data(), max_batch_size, MSG_DONTWAIT, nullptr);
    check_call(count > 0 && sendmmsg(server_, messages_.data(), count, 0) == count, "sendmmsg");
    return count;
  }

  int type_;
  int server_;
  int epoll_ = epoll_create1(0);
  std::array<int, client_count> clients_{};
  std::array<epoll_event, max_batch_size> events_{};
  std::array<Payload, max_batch_size> payloads_{};
  std::array<sockaddr_in, max_batch_size> sources_{};
  std::array<iovec, max_batch_size> vectors_{};
  std::array<mmsghdr, max_batch_size> messages_{};
};

}  // namespace

int main() {
  EchoPair tcp(SOCK_STREAM);
  EchoPair udp(SOCK_DGRAM);
  for (const int batch_size : {1, 16, max_batch_size}) {
    for (int run = 0; run < 3; ++run) {
      const double tcp_us = tcp.measure_cpu_time_us(batch_size);
      std::printf("batch_size=%d tcp=%.2f us udp=%.2f us\n", batch_size, tcp_us,
                  udp.measure_cpu_time_us(batch_size));
    }
  }
}
