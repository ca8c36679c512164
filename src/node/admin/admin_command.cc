#include "node/admin/admin_command.h"

#include <spdlog/spdlog.h>

#include "common/keys.h"

namespace tandemkv {

void AdminResponder::log_result(std::string_view body, ErrorCode code) const {
  if (!log_prefix_.empty()) {
    spdlog::info("{} result={}{}", log_prefix_, get_error_name(code),
                 code == ErrorCode::Ok ? "" : ' ' + quote_bytes(body, max_logged_text_bytes));
  }
}

void AdminResponder::send_bytes(std::string_view body, ErrorCode code) const {
  log_result(body, code);
  transport_->send_message(connection_, AdminReply{tag_, code, body});
}

void AdminResponder::send_json_after_sync(GroupCommit& group_commit) const {
  log_result({}, ErrorCode::Ok);
  group_commit.send_after_sync(connection_, AdminReply{tag_, ErrorCode::Ok, "{}"});
}

}  // namespace tandemkv
