tandemkv_add_library(runtime DEPENDS tandemkv_common Threads::Threads)
