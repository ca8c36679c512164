#pragma once

#include <span>
#include <string>

#include "tandemkv/request.h"

namespace tandemkv {

// These parse the arguments that driver.py describes.
std::string parse_text(const std::string& word);
Request parse_request(std::span<const std::string> words);

}  // namespace tandemkv
