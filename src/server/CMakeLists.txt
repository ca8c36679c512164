tandemkv_add_library(server DEPENDS tandemkv_client_runtime tandemkv_storage_posix
  $<TARGET_NAME_IF_EXISTS:tandemkv_node>)
