tandemkv_add_library(test_support DEPENDS tandemkv_server GTest::gtest)
target_compile_definitions(tandemkv_test_support PUBLIC
  TANDEMKV_PROGRAM_PATH="$<TARGET_FILE:tandemkv>")
add_dependencies(tandemkv_test_support tandemkv)
add_library(kernel_clock MODULE kernel_clock.c)
