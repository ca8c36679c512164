#include "client/session_token.h"

#include <absl/strings/str_split.h>

#include <vector>

#include "common/check.h"
#include "common/cluster_id.h"
#include "common/keys.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

constexpr std::string_view token_prefix = "tkv2-";

}  // namespace

std::string encode_session_token(const SessionToken& token) {
  const std::string body =
      fmt::format("{}{}-{}", token_prefix, format_cluster_id(token.cluster_id), token.epoch);
  return fmt::format("{}-{:016x}", body, hash_bytes(body));
}

Result<SessionToken> decode_session_token(std::string_view text, Duration wall_time) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits('-', 3));
  if (parts.size() == 4) {
    const SessionToken token{parse_cluster_id(parts[1]).value_or(ClusterId::None),
                             static_cast<Epoch>(parse_integer(parts[2]).value_or(0))};
    if (text == encode_session_token(token)) {
      // An imported epoch applies to every session of the client, and then to the whole cluster.
      const Epoch max_epoch = get_max_untrusted_epoch(wall_time / std::chrono::milliseconds(1));
      if (token.epoch > max_epoch) {
        return make_error(ErrorCode::InvalidArgument,
                          "epoch={} of the session token exceeds the present limit of {}",
                          token.epoch, max_epoch);
      }
      return token;
    }
  }
  return make_error(ErrorCode::InvalidArgument, "token={} is not a session token of this version",
                    quote_bytes(text));
}

Status check_token_cluster(ClusterId token_cluster_id, ClusterId cluster_id) {
  if (token_cluster_id == ClusterId::None || cluster_id == ClusterId::None ||
      token_cluster_id == cluster_id) {
    return {};
  }
  return make_error(ErrorCode::InvalidArgument, "the session token belongs to {}, not to {}",
                    describe_cluster(token_cluster_id), describe_cluster(cluster_id));
}

}  // namespace tandemkv
