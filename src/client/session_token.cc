#include "client/session_token.h"

#include <absl/strings/str_split.h>

#include <charconv>
#include <type_traits>
#include <vector>

#include "common/check.h"
#include "common/cluster_id.h"
#include "common/keys.h"
#include "wire/messages.h"

namespace tandemkv {
namespace {

constexpr std::string_view token_prefix = "tkv2-";

// Returns 0 for invalid text, whose token then has another encoding.
template <typename Number>
Number parse_number(std::string_view text) {
  std::underlying_type_t<Number> value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return Number{value};
}

}  // namespace

std::string encode_session_token(const SessionToken& token) {
  std::string body =
      fmt::format("{}{}-{}", token_prefix, format_cluster_id(token.cluster_id), token.epoch);
  if (const ServedTerm& served = token.served_term; served.is_set()) {
    body += fmt::format("-{}-{}-{}", to_integer(served.shard), to_integer(served.term),
                        to_integer(served.leader_boot_id));
  }
  return fmt::format("{}-{:016x}", body, hash_bytes(body));
}

Result<SessionToken> decode_session_token(std::string_view text, Duration wall_time) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::MaxSplits('-', 6));
  if (parts.size() == 4 || parts.size() == 7) {
    SessionToken token{parse_cluster_id(parts[1]).value_or(ClusterId::None),
                       parse_number<Epoch>(parts[2])};
    if (parts.size() == 7) {
      token.served_term = {parse_number<ShardId>(parts[3]), parse_number<Term>(parts[4]),
                           parse_number<BootId>(parts[5])};
    }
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
