tandemkv_add_library(net DEPENDS tandemkv_wire tandemkv_runtime OpenSSL::SSL)
