#include "common/json_bytes.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

namespace tandemkv {

void append_json_bytes(std::string& output, std::string_view bytes) {
  try {
    output += nlohmann::json(bytes).dump();
  } catch (const nlohmann::json::type_error&) {  // The library's only test for UTF-8.
    output += R"({"base64":")" + absl::Base64Escape({bytes.data(), bytes.size()}) + "\"}";
  }
}

}  // namespace tandemkv
