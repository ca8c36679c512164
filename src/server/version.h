#pragma once

namespace tandemkv {

// The release of this build, such as "0.2.0".
const char* get_version();

}  // namespace tandemkv
