#include "wire/feature_level.h"

namespace tandemkv {

std::uint32_t get_feature_level() { return 3; }

}  // namespace tandemkv
