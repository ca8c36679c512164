#include "simulator/environment/instrumentation_registry.h"

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "common/check.h"
#include "common/keys.h"

namespace tandemkv {

InstrumentationPoint& get_instrumentation_point(const char* name) {
  static std::map<std::string, InstrumentationPoint> points;
  return points[name];
}

namespace simulator {

std::span<const char* const> get_branch_names() {
  static const std::vector<const char*> names = {
#include "branch_names.inc"
  };
  return names;
}

std::span<const char* const> get_mutation_names() {
  static const std::vector<const char*> names = {
#include "mutation_names.inc"
  };
  return names;
}

Status enable_mutation(std::string_view name) {
  const auto names = get_mutation_names();
  const auto match = std::find(names.begin(), names.end(), name);
  if (match == names.end()) {
    return make_error(ErrorCode::InvalidArgument, "mutation {} is not one of: {}",
                      quote_bytes(name), fmt::join(names, ", "));
  }
  get_instrumentation_point(*match).is_mutated = true;
  return {};
}

}  // namespace simulator
}  // namespace tandemkv
