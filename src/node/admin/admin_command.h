#pragma once

#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <string>

#include "net/transport.h"
#include "wal/group_commit.h"
#include "wire/messages.h"

namespace tandemkv {

inline constexpr std::size_t max_logged_text_bytes = 2048;

// Answers one AdminRequest, at once or later. Call one function, once.
class AdminResponder {
 public:
  // Unless log_prefix is empty, it is logged with the result.
  AdminResponder(Transport& transport, ConnectionId connection, std::uint64_t tag,
                 std::string log_prefix = {})
      : transport_(&transport),
        connection_(connection),
        tag_(tag),
        log_prefix_(std::move(log_prefix)) {}

  [[nodiscard]] ConnectionId get_connection() const { return connection_; }
  void send_bytes(std::string_view body, ErrorCode code = ErrorCode::Ok) const;
  void send_json(const nlohmann::json& body = nlohmann::json::object()) const {
    send_bytes(body.dump());
  }
  // Like send_json(), once every WAL record so far is durable.
  void send_json_after_sync(GroupCommit& group_commit) const;
  void send_error(const Status& status) const { send_bytes(status.message, status.code); }

 private:
  void log_result(std::string_view body, ErrorCode code) const;

  Transport* transport_;
  ConnectionId connection_;
  std::uint64_t tag_;
  std::string log_prefix_;
};

// A handler reads its arguments before it has any effect; a nlohmann::json::exception becomes an
// InvalidArgument reply.
using AdminHandler = std::function<void(const nlohmann::json& arguments, const AdminResponder&)>;
using AdminHandlers = std::map<std::string, AdminHandler, std::less<>>;

}  // namespace tandemkv
