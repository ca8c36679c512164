tandemkv_add_library(wal_posix DEPENDS tandemkv_wal tandemkv_runtime ${uring_library})
