# The other languages cannot load a library that needs a sanitizer's runtime.
if(TANDEMKV_SANITIZERS)
  return()
endif()

add_executable(native_driver drivers/c_interface.cc drivers/cxx_interface.cc
  drivers/native_driver.cc drivers/request_parser.cc)
set_target_properties(native_driver PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
target_link_libraries(native_driver PRIVATE tandemkv_client_runtime tandemkv_c)

tandemkv_add_python_tests(client_conformance)
