#include "client/session_token.h"

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {
namespace {

constexpr std::string_view token_prefix = "tkv1-";
// Far above any real epoch, and far below those that nodes refuse. An imported epoch applies to
// every session of the client, so a token that exceeded theirs would disable all of them.
constexpr Epoch max_token_epoch{std::uint64_t{1} << 40};

}  // namespace

std::string encode_session_token(std::string_view cluster_name, Epoch epoch) {
  return fmt::format("{}{}-{:016x}", token_prefix, epoch,
                     hash_bytes(fmt::format("{}-{}", epoch, cluster_name)));
}

Result<Epoch> decode_session_token(std::string_view cluster_name, std::string_view token) {
  if (token.starts_with(token_prefix)) {
    const std::string_view body = token.substr(token_prefix.size());
    const auto epoch =
        static_cast<Epoch>(parse_integer(body.substr(0, body.find('-'))).value_or(0));
    if (epoch <= max_token_epoch && token == encode_session_token(cluster_name, epoch)) {
      return epoch;
    }
  }
  return make_error(ErrorCode::InvalidArgument, "token={} is not a session token of cluster {}",
                    quote_bytes(token), quote_bytes(cluster_name));
}

}  // namespace tandemkv
