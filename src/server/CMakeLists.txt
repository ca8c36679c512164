tandemkv_add_library(server DEPENDS tandemkv_client_runtime tandemkv_store_posix tandemkv_wal_posix
  tandemkv_allocator tandemkv_cluster_admin tandemkv_node_admin PkgConfig::microhttpd)
set_source_files_properties(version.cc PROPERTIES
  COMPILE_DEFINITIONS TANDEMKV_VERSION="${PROJECT_VERSION}")
