#include "wire/slow_request_log.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <string>
#include <vector>

#include "common/keys.h"
#include "wire/operations.h"

namespace tandemkv {
namespace {

constexpr std::size_t max_logged_key_count = 4;

std::string format_keys(std::string_view encoded_operations) {
  std::vector<Operation> operations;
  if (!decode_operations(encoded_operations, operations).is_ok()) {
    return {};
  }
  std::vector<std::string_view> keys;
  std::string text;
  for (const Operation& operation : operations) {
    if (absl::c_linear_search(keys, operation.key)) {
      continue;
    }
    if (keys.size() == max_logged_key_count) {
      text += " and more";
      break;
    }
    keys.push_back(operation.key);
    text += ' ' + quote_bytes(operation.key);
  }
  return fmt::format(", operation_count={}, keys{}", operations.size(), text);
}

std::string format_line(const ClientRequest& request, std::string_view activity,
                        Duration duration) {
  return fmt::format(
      "slow request: {} {} {:.1f} ms, shard={}{}", get_request_kind_name(request.kind), activity,
      static_cast<double>(duration.count()) / 1000, request.shard, format_keys(request.operations));
}

}  // namespace

std::string_view get_request_kind_name(RequestKind kind) {
  switch (kind) {
    case RequestKind::CausalRead:
      return "causal_read";
    case RequestKind::CausalWrite:
      return "causal_write";
    case RequestKind::StrongRead:
      return "strong_read";
    case RequestKind::StrongWrite:
      return "strong_write";
    case RequestKind::Prepare:
      return "prepare";
    case RequestKind::Flush:
      return "flush";
    case RequestKind::Witness:
    case RequestKind::Probe:
    case RequestKind::Cancel:
    case RequestKind::CommitTransaction:
    case RequestKind::AbortTransaction:
    case RequestKind::ConfirmRelease:
    case RequestKind::DiscardResults:
    case RequestKind::CloseClient:
    case RequestKind::Subscribe:
    case RequestKind::DeferCancellation:
    case RequestKind::Fence:
    case RequestKind::ReadTime:
      break;
  }
  return "control";
}

void SlowRequestLog::record_request(Instant now, const ClientRequest& request,
                                    std::string_view activity, Duration duration) {
  ++slow_count_;
  log_.write_line(now, [&] { return format_line(request, activity, duration); });
}

void SlowRequestLog::record_stall(Instant now, const ClientRequest& request, Duration duration) {
  ++slow_count_;
  stall_log_.write_line(now, [&] { return format_line(request, "ran for", duration); });
}

}  // namespace tandemkv
