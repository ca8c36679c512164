tandemkv_add_library(common DETERMINISTIC DEPENDS
  fmt::fmt spdlog::spdlog PkgConfig::xxhash tomlplusplus::tomlplusplus absl::flat_hash_map
  absl::flat_hash_set absl::btree absl::inlined_vector absl::strings absl::time absl::function_ref
  nlohmann_json::nlohmann_json)

include(CheckLibraryExists)
check_library_exists(xxhash XXH3_64bits_withSeed_dispatch "${xxhash_LIBDIR}" HAS_XXHASH_DISPATCH)
if(HAS_XXHASH_DISPATCH AND EXISTS ${xxhash_INCLUDEDIR}/xxh_x86dispatch.h)
  set_source_files_properties(checksum.cc PROPERTIES
    COMPILE_DEFINITIONS TANDEMKV_HAS_XXHASH_DISPATCH)
endif()
