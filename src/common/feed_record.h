#pragma once

#include <string_view>

namespace tandemkv {

// A gateway publishes a message by writing it to a record with this key prefix. See ChannelHub.
inline constexpr std::string_view feed_record_prefix = "tandemkv:redis:feed:";

}  // namespace tandemkv
