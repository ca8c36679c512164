# Builds the .cc files of the current directory into the static library tandemkv_<name>.
# RECURSIVE adds those of its subdirectories.
# DETERMINISTIC marks code without I/O. The simulator compiles those sources a second time with
# TANDEMKV_SIMULATION defined, and finds them in the global property TANDEMKV_DETERMINISTIC_SOURCES.
function(tandemkv_add_library name)
  cmake_parse_arguments(PARSE_ARGV 1 library "DETERMINISTIC;RECURSIVE" "" "DEPENDS")
  set(glob_mode GLOB)
  if(library_RECURSIVE)
    set(glob_mode GLOB_RECURSE)
  endif()
  file(${glob_mode} sources CONFIGURE_DEPENDS *.cc)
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

# Runs each test_*.py of the current directory as the test <name>.<file>, with the fixtures of
# tests/support/cluster_fixtures.py. The default interpreter is the one that Debian's packages serve.
set(TANDEMKV_TEST_PYTHON /usr/bin/python3 CACHE FILEPATH "Python with pytest and redis-py")
function(tandemkv_add_python_tests name)
  file(GLOB test_files CONFIGURE_DEPENDS test_*.py)
  foreach(test_file ${test_files})
    cmake_path(GET test_file STEM stem)
    add_test(NAME ${name}.${stem} COMMAND ${CMAKE_COMMAND} -E env
      --modify PYTHONPATH=path_list_append:${PROJECT_SOURCE_DIR}/tests/support
      TANDEMKV_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY}
      ${TANDEMKV_TEST_PYTHON} -m pytest -q -p cluster_fixtures -p no:cacheprovider ${test_file})
  endforeach()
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
