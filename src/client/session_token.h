#pragma once

#include <string>
#include <string_view>

#include "common/types.h"
#include "tandemkv/status.h"

namespace tandemkv {

// E4: what a session takes to another client.
struct SessionToken {
  ClusterId cluster_id = ClusterId::None;  // None only in a token of an earlier release.
  Epoch epoch = Epoch::None;

  bool operator==(const SessionToken&) const = default;
};

// The text is "tkv2-CLUSTER_ID-EPOCH-CHECKSUM". The checksum detects damage. It does not
// authenticate.
std::string encode_session_token(const SessionToken& token);
Result<SessionToken> decode_session_token(std::string_view text, Duration wall_time);

// Fails if both ids are known and differ.
Status check_token_cluster(ClusterId token_cluster_id, ClusterId cluster_id);

}  // namespace tandemkv
