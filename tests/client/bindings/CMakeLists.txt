add_executable(c_trade trade.c)
set_target_properties(c_trade PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF)
target_link_libraries(c_trade PRIVATE tandemkv_c)
set_target_properties(c_trade PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)

# The interpreter cannot load a library that needs a sanitizer's runtime.
if(NOT TANDEMKV_SANITIZERS)
  tandemkv_add_python_tests(client_bindings)
endif()
