#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "net/credentials.h"
#include "runtime/event_loop.h"
#include "tandemkv/status.h"

struct MHD_Daemon;

namespace tandemkv {

// Serves a few text pages from a thread of its own. The pages are computed on the event loop, and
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

  // Call before start_listening.
  void add_page(const std::string& path, std::function<Page()> make_page) {
    pages_[path] = std::move(make_page);
  }
  // The pages have no TLS. security only decides whether address may be beyond loopback.
  Status start_listening(const std::string& address, const Security& security);
  // Blocks. Not callable on the thread of the event loop.
  [[nodiscard]] Page fetch_page(std::string_view path) const;

 private:
  EventLoop& loop_;
  std::map<std::string, std::function<Page()>, std::less<>> pages_;
  MHD_Daemon* daemon_ = nullptr;
};

// The health of a process that has no other problem. It cannot accept a connection once its
// certificate has expired.
HttpEndpoint::Page make_credentials_health_page(const Security& security);

}  // namespace tandemkv
