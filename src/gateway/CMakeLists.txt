tandemkv_add_library(gateway DEPENDS tandemkv_client tandemkv_data tandemkv_net
  absl::node_hash_map PkgConfig::lua PkgConfig::seccomp)
