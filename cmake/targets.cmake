# Builds the .cc files of the current directory into the static library tandemkv_<name>.
# DETERMINISTIC marks code without I/O. The simulator compiles those sources a second time with
# TANDEMKV_SIMULATION defined, and finds them in the global property TANDEMKV_DETERMINISTIC_SOURCES.
function(tandemkv_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 library "DETERMINISTIC" "" "DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "main\\.cc$")
  add_library(tandemkv_${name} STATIC ${sources})
  target_include_directories(tandemkv_${name} PUBLIC
    ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_link_libraries(tandemkv_${name} PUBLIC ${library_DEPENDS})
  if(library_DETERMINISTIC)
    set_property(GLOBAL APPEND PROPERTY TANDEMKV_DETERMINISTIC_SOURCES ${sources})
  endif()
endfunction()

# Builds the .cc files of the current directory into the GoogleTest program <name>_test.
function(tandemkv_add_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" "" "DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)
  target_link_libraries(${name}_test PRIVATE ${test_DEPENDS} GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST)
endfunction()

# Makes target depend on every executable and shared library that directory and those below define.
function(tandemkv_depend_on_programs target directory)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  foreach(candidate ${targets})
    get_target_property(type ${candidate} TYPE)
    get_target_property(is_excluded ${candidate} EXCLUDE_FROM_ALL)
    if(type MATCHES "EXECUTABLE|SHARED_LIBRARY" AND NOT is_excluded)
      add_dependencies(${target} ${candidate})
    endif()
  endforeach()
  get_directory_property(subdirectories DIRECTORY ${directory} SUBDIRECTORIES)
  foreach(subdirectory ${subdirectories})
    tandemkv_depend_on_programs(${target} ${subdirectory})
  endforeach()
endfunction()
