#pragma once

#include <cstdint>
#include <string_view>

namespace tandemkv::gateway {

// The default behavior of a Redis client library when a connection fails.
struct ClientLibrary {
  // Such a library also gives up a connection whose reply does not arrive within a timeout.
  [[nodiscard]] bool waits_for_replies() const { return resends && !is_multiplexed; }

  std::string_view name;
  bool resends = false;  // It reconnects and resends unanswered commands by itself.
  // It sends without waiting for earlier replies, so a command does not confirm their receipt.
  bool is_multiplexed = false;
  bool resends_on_used_connection = false;  // Otherwise a resend opens a new connection.
  bool resends_after_tryagain = false;  // It repeats a whole pipeline whose first reply is that.
  bool closes_with_reset = false;
};

// name is the value of CLIENT SETINFO LIB-NAME. An unknown library has no flag set.
const ClientLibrary& find_client_library(std::string_view name);

}  // namespace tandemkv::gateway
