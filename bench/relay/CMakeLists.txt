add_executable(tandemkv-relay main.cc)
target_link_libraries(tandemkv-relay PRIVATE tandemkv_net CLI11::CLI11)
