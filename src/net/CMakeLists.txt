tandemkv_add_library(net DEPENDS tandemkv_wire OpenSSL::SSL Threads::Threads)
