tandemkv_add_library(storage_posix DEPENDS
  tandemkv_storage tandemkv_net PkgConfig::rocksdb Threads::Threads)
