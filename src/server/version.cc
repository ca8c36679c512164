#include "server/version.h"

namespace tandemkv {

const char* get_version() { return TANDEMKV_VERSION; }

}  // namespace tandemkv
