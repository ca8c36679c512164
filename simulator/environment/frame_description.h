#pragma once

#include <string>
#include <string_view>

#include "tandemkv/reply.h"

// One-line descriptions for the trace.
namespace tandemkv::simulator {

std::string describe_frame(std::string_view payload);
std::string describe_operations(std::string_view encoded_operations);
std::string describe_reply(const Reply& reply);

}  // namespace tandemkv::simulator
