tandemkv_add_library(client DETERMINISTIC DEPENDS tandemkv_wire)
add_subdirectory(runtime)
add_subdirectory(c_api)
