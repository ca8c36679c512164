foreach(name exit_handler payment scores trade)
  add_executable(c_${name} ${name}.c)
  set_target_properties(c_${name} PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
  target_link_libraries(c_${name} PRIVATE tandemkv_c)
endforeach()

# The interpreter cannot load a library that needs a sanitizer's runtime.
if(NOT TANDEMKV_SANITIZERS)
  tandemkv_add_python_tests(client_bindings)
endif()
