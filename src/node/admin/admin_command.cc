#include "node/admin/admin_command.h"

#include <spdlog/spdlog.h>

#include "common/keys.h"

namespace tandemkv {

void AdminResponder::send_bytes(std::string_view body, ErrorCode code) const {
  if (!log_prefix_.empty()) {
    spdlog::info("{} result={}{}", log_prefix_, get_error_name(code),
                 code == ErrorCode::Ok ? "" : ' ' + quote_bytes(body, max_logged_text_bytes));
  }
  transport_->send_message(connection_, AdminReply{tag_, code, body});
}

}  // namespace tandemkv
