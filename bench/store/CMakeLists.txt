add_executable(tandemkv-store-bench main.cc)
target_link_libraries(tandemkv-store-bench PRIVATE tandemkv_store_posix CLI11::CLI11)
