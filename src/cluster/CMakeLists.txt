tandemkv_add_library(cluster DETERMINISTIC DEPENDS tandemkv_common tandemkv_wire)
if(TARGET tandemkv_net)
  add_subdirectory(admin)
endif()
