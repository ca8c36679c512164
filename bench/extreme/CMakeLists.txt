add_executable(tandemkv-extreme main.cc case_runner.cc extreme_cases.cc)
target_link_libraries(tandemkv-extreme PRIVATE tandemkv_client_runtime CLI11::CLI11)
target_include_directories(tandemkv-extreme PRIVATE ${PROJECT_SOURCE_DIR})
