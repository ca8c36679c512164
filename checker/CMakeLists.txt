# A program that links tandemkv_checker also links tandemkv_wire, or the simulator's build of it.
tandemkv_add_library(checker DEPENDS fmt::fmt absl::flat_hash_map absl::flat_hash_set absl::btree)
add_subdirectory(file)
