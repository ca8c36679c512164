tandemkv_add_library(server DEPENDS tandemkv_client_runtime tandemkv_storage_posix
  tandemkv_allocator tandemkv_node_admin prometheus-cpp::core civetweb::civetweb)
