#pragma once

#include <string>
#include <string_view>

#include "common/types.h"
#include "tandemkv/status.h"

namespace tandemkv {

// E4: a token is "tkv1-EPOCH-CHECKSUM". The checksum covers the epoch and the cluster's name, which
// detects a damaged token and one of another cluster. It does not authenticate.
std::string encode_session_token(std::string_view cluster_name, Epoch epoch);
Result<Epoch> decode_session_token(std::string_view cluster_name, std::string_view token);

}  // namespace tandemkv
