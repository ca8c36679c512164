# A sanitized library cannot be linked into an ordinary program.
if(NOT TANDEMKV_SANITIZERS)
  add_test(NAME package.debian
    COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-installation package ${PROJECT_BINARY_DIR})
endif()
