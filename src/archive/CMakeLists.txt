tandemkv_add_library(archive RECURSIVE DEPENDS
  tandemkv_runtime OpenSSL::Crypto PkgConfig::curl PkgConfig::expat PkgConfig::zstd)
