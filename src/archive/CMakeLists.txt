tandemkv_add_library(archive RECURSIVE DEPENDS
  tandemkv_backup tandemkv_runtime tandemkv_worker
  OpenSSL::Crypto PkgConfig::curl PkgConfig::expat PkgConfig::zstd)
