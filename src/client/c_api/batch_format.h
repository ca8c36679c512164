#pragma once

// The formats of tandemkv/batch.h.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "client/c_api/notification_queue.h"
#include "tandemkv/batch.h"
#include "tandemkv/client.h"

namespace tandemkv {

struct BatchCommand {
  std::int64_t kind = 0;
  std::uint64_t call_id = 0;
  std::uint64_t target_id = 0;
  std::string_view options;
  std::string_view data;
};

struct BatchOptions {
  ClientOptions client{.defers_delivery = true};
  bool reports_lost_writes = false;
  bool reports_resolutions = false;
  bool reports_warnings = false;
};

struct BatchEvent {
  TandemkvEventKind kind = TANDEMKV_EVENT_REPLY;
  std::uint64_t call_id = 0;
  SessionId session_id = 0;
  Reply reply;
  std::span<const std::unique_ptr<OwnedNotification>> notifications;
};

// These three return nothing for malformed input. take_command removes the command from batch.
std::optional<BatchCommand> take_command(std::string_view& batch);
std::optional<BatchOptions> decode_client_options(const BatchCommand& command);
std::optional<Request> decode_request(const BatchCommand& command);

void append_event(std::string& output, const BatchEvent& event);

}  // namespace tandemkv
