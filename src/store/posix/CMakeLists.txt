tandemkv_add_library(store_posix
  DEPENDS tandemkv_store tandemkv_runtime PkgConfig::lz4 PkgConfig::rocksdb)
