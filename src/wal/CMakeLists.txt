tandemkv_add_library(wal DETERMINISTIC DEPENDS tandemkv_wire)
add_subdirectory(posix)
