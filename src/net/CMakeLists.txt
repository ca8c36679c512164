add_subdirectory(datagram)
tandemkv_add_library(net DEPENDS tandemkv_datagram tandemkv_runtime OpenSSL::SSL)
