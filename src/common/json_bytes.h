#pragma once

#include <string>
#include <string_view>

namespace tandemkv {

// Appends a JSON string if bytes is valid UTF-8, or else an object {"base64":"..."}.
void append_json_bytes(std::string& output, std::string_view bytes);

}  // namespace tandemkv
