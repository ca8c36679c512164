tandemkv_add_library(common DETERMINISTIC DEPENDS
  fmt::fmt spdlog::spdlog PkgConfig::xxhash tomlplusplus::tomlplusplus absl::flat_hash_map
  absl::flat_hash_set absl::btree absl::inlined_vector absl::strings absl::time absl::function_ref)
