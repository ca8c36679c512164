cmake_minimum_required(VERSION 3.25)
project(tandemkv VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)
# The message of a violated invariant names its file relative to the checkout.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)

option(CMAKE_UNITY_BUILD "Compile files in groups; see cmake/unity_build.cmake" ON)
option(TANDEMKV_BUILD_TESTS "Build the tests" ON)
set(TANDEMKV_SANITIZERS "" CACHE STRING "Value for -fsanitize=, such as address,undefined")
if(TANDEMKV_SANITIZERS)
  # The vptr check opens a pipe, so it gives false reports in tests that exhaust descriptors.
  add_compile_options(-fsanitize=${TANDEMKV_SANITIZERS} -fno-sanitize=vptr -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${TANDEMKV_SANITIZERS})
endif()

include(cmake/warnings.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# In dependency order: a directory uses only those before it.
foreach(directory
    src/common src/wire src/runtime src/net src/wal src/store src/raft src/data src/cluster
    src/client src/shard src/worker src/node src/backup src/archive src/server src/migration
    src/gateway src/cli
    checker bench simulator examples clients/timing)
  add_subdirectory(${directory})
endforeach()

include(cmake/packaging.cmake)

# Everything but the tests.
add_custom_target(programs)
tandemkv_depend_on_programs(programs ${PROJECT_SOURCE_DIR})

if(TANDEMKV_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()

include(cmake/unity_build.cmake)
