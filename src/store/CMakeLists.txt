tandemkv_add_library(store DETERMINISTIC DEPENDS tandemkv_wire)
add_subdirectory(tables)
add_subdirectory(posix)
