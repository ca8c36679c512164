tandemkv_add_library(history_file DEPENDS tandemkv_checker tandemkv_wire simdjson::simdjson)
add_executable(tandemkv-check main.cc)
target_link_libraries(tandemkv-check PRIVATE tandemkv_history_file CLI11::CLI11 tandemkv_allocator)
