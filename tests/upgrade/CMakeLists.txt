# The interpreter cannot load a library that needs a sanitizer's runtime.
if(NOT TANDEMKV_SANITIZERS)
  add_executable(tandemkv-next next_release.cc $<TARGET_OBJECTS:tandemkv>)
  target_link_libraries(tandemkv-next PRIVATE $<TARGET_PROPERTY:tandemkv,LINK_LIBRARIES>)
  target_link_options(tandemkv-next PRIVATE LINKER:--wrap=send)
  set_target_properties(tandemkv-next PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
  tandemkv_add_python_tests(upgrade)
endif()
