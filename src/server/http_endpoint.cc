#include "server/http_endpoint.h"

#include <civetweb.h>

#include <array>
#include <future>
#include <memory>

#include "common/check.h"

namespace tandemkv {

HttpEndpoint::~HttpEndpoint() { mg_stop(context_); }

Status HttpEndpoint::start_listening(const std::string& address) {
  // Without a document_root, the library serves no file.
  std::array<const char*, 7> options = {"listening_ports",    address.c_str(), "num_threads", "2",
                                        "request_timeout_ms", "2000"};
  context_ = mg_start(nullptr, nullptr, options.data());
  if (context_ == nullptr) {
    return make_error(ErrorCode::IoError, "cannot listen on metrics_address={}", address);
  }
  return {};
}

void HttpEndpoint::add_page(const std::string& path, std::function<Page()> make_page) {
  mg_set_request_handler(context_, path.c_str(), handle_request,
                         &routes_.emplace_back(Route{loop_, std::move(make_page)}));
}

int HttpEndpoint::handle_request(mg_connection* connection, void* route) {
  const Route& target = *static_cast<Route*>(route);
  auto task = std::make_shared<std::packaged_task<Page()>>(target.make_page);
  std::future<Page> result = task->get_future();
  target.loop.post_task([task] { (*task)(); });
  const Page page = result.wait_for(std::chrono::seconds(1)) == std::future_status::ready
                        ? result.get()
                        : Page{503, "the event loop does not respond\n"};
  const std::string response = fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
      "Connection: close\r\n\r\n{}",
      page.status, mg_get_response_code_text(connection, page.status), page.text.size(), page.text);
  mg_write(connection, response.data(), response.size());
  return page.status;
}

}  // namespace tandemkv
