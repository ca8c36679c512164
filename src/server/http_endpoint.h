#pragma once

#include <deque>
#include <functional>
#include <string>

#include "net/event_loop.h"
#include "tandemkv/status.h"

struct mg_connection;
struct mg_context;

namespace tandemkv {

// Serves a few text pages from threads of its own. The pages are computed on the event loop, and
// the status is 503 if the loop does not answer within a second.
class HttpEndpoint {
 public:
  struct Page {
    int status = 200;
    std::string text;
  };

  explicit HttpEndpoint(EventLoop& loop) : loop_(loop) {}
  HttpEndpoint(const HttpEndpoint&) = delete;
  ~HttpEndpoint();

  Status start_listening(const std::string& address);
  // Precondition: start_listening has succeeded.
  void add_page(const std::string& path, std::function<Page()> make_page);

 private:
  struct Route {
    EventLoop& loop;
    std::function<Page()> make_page;
  };

  static int handle_request(mg_connection* connection, void* route);

  EventLoop& loop_;
  std::deque<Route> routes_;
  mg_context* context_ = nullptr;
};

}  // namespace tandemkv
