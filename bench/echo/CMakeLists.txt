add_executable(tandemkv-echo main.cc)
target_link_libraries(tandemkv-echo PRIVATE tandemkv_net CLI11::CLI11 nlohmann_json::nlohmann_json)
