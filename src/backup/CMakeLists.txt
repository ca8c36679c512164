tandemkv_add_library(backup DEPENDS
  tandemkv_client_runtime tandemkv_cluster_admin tandemkv_data PkgConfig::zstd simdjson::simdjson)
