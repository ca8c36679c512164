#pragma once

#include <string_view>

namespace tandemkv {

// Of the records that hold a gateway's scripts, published messages and the databases from 1 on.
inline constexpr std::string_view gateway_record_prefix = "tandemkv:redis:";

}  // namespace tandemkv
