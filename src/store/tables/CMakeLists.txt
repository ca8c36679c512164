tandemkv_add_library(store_tables DETERMINISTIC DEPENDS tandemkv_store PkgConfig::lz4)
