#include "server/http_endpoint.h"

#include <fcntl.h>
#include <microhttpd.h>

#include <future>
#include <memory>

#include "common/check.h"
#include "net/listener.h"

namespace tandemkv {
namespace {

constexpr unsigned max_connection_count = 64;
constexpr unsigned max_connections_per_host = 16;
constexpr unsigned idle_timeout_seconds = 2;

MHD_Result handle_request(void* endpoint, MHD_Connection* connection, const char* path,
                          const char* /*method*/, const char* /*version*/, const char* /*body*/,
                          std::size_t* /*body_bytes*/, void** /*state*/) {
  HttpEndpoint::Page page = static_cast<HttpEndpoint*>(endpoint)->fetch_page(path);
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> response(
      MHD_create_response_from_buffer(page.text.size(), page.text.data(), MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  if (!response) {
    return MHD_NO;
  }
  MHD_add_response_header(response.get(), "Content-Type", "text/plain; version=0.0.4");
  MHD_add_response_header(response.get(), "Connection", "close");
  return MHD_queue_response(connection, page.status, response.get());
}

}  // namespace

HttpEndpoint::~HttpEndpoint() { MHD_stop_daemon(daemon_); }

Status HttpEndpoint::start_listening(const std::string& address, const Security& security) {
  const Result<FileDescriptor> socket = open_guarded_listener(address, security);
  if (!socket.is_ok()) {
    return make_error(socket.get_status().code, "metrics address: {}", socket.get_status().message);
  }
  // The library closes its copy of the socket.
  daemon_ = MHD_start_daemon(MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC, 0, nullptr, nullptr,
                             handle_request, this, MHD_OPTION_LISTEN_SOCKET,
                             ::fcntl(socket->get_number(), F_DUPFD_CLOEXEC, 0),
                             MHD_OPTION_CONNECTION_LIMIT, max_connection_count,
                             MHD_OPTION_PER_IP_CONNECTION_LIMIT, max_connections_per_host,
                             MHD_OPTION_CONNECTION_TIMEOUT, idle_timeout_seconds, MHD_OPTION_END);
  if (daemon_ == nullptr) {
    return make_error(ErrorCode::IoError, "cannot serve HTTP on metrics address {}", address);
  }
  return {};
}

HttpEndpoint::Page HttpEndpoint::fetch_page(std::string_view path) const {
  const auto page = pages_.find(path);
  if (page == pages_.end()) {
    return {404, "there is no such page\n"};
  }
  auto task = std::make_shared<std::packaged_task<Page()>>(page->second);
  std::future<Page> result = task->get_future();
  loop_.post_task([task] { (*task)(); });
  return result.wait_for(std::chrono::seconds(1)) == std::future_status::ready
             ? result.get()
             : Page{503, "the event loop does not respond\n"};
}

HttpEndpoint::Page make_credentials_health_page(const Security& security) {
  const CredentialStatus status =
      security.credentials ? security.credentials->get_status() : CredentialStatus{};
  return status.is_expired ? HttpEndpoint::Page{503, status.warning + '\n'}
                           : HttpEndpoint::Page{200, "ok\n"};
}

}  // namespace tandemkv
