# libFuzzer programs, which need Clang. The script run-fuzzers builds and runs them.
file(GLOB simulated_storage_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/simulator/storage/*.cc)
add_library(fuzz_support OBJECT EXCLUDE_FROM_ALL ${simulated_storage_sources})
target_link_libraries(fuzz_support PUBLIC tandemkv_node tandemkv_store_tables)
foreach(name node wal wire)
  add_executable(${name}_fuzzer EXCLUDE_FROM_ALL ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer PRIVATE fuzz_support -fsanitize=fuzzer)
endforeach()
