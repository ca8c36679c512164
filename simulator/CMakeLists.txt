get_property(product_sources GLOBAL PROPERTY TANDEMKV_DETERMINISTIC_SOURCES)
file(GLOB_RECURSE simulator_sources CONFIGURE_DEPENDS *.cc)
list(FILTER simulator_sources EXCLUDE REGEX "main\\.cc$")

# The product is compiled from a copy of src/ that holds the mutations. Every header is copied, so
# that the first mutation of a header does not change the path that an #include resolves to.
set(copy_directory ${CMAKE_CURRENT_BINARY_DIR}/mutated)
file(GLOB_RECURSE product_headers CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.h)
file(GLOB mutation_lists CONFIGURE_DEPENDS mutations/*.toml)
set(original_files ${product_sources} ${product_headers})
string(REPLACE ${PROJECT_SOURCE_DIR}/src/ ${copy_directory}/ copied_files "${original_files}")
set(name_lists ${copy_directory}/mutation_names.inc ${copy_directory}/branch_names.inc)
find_package(Python3 3.11 REQUIRED)
add_custom_command(OUTPUT mutated.stamp
  BYPRODUCTS ${copied_files} ${name_lists}
  COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/apply_mutations.py
          --output-directory ${copy_directory}
  COMMAND ${CMAKE_COMMAND} -E touch ${CMAKE_CURRENT_BINARY_DIR}/mutated.stamp
  DEPENDS apply_mutations.py ${mutation_lists} ${original_files}
  WORKING_DIRECTORY ${PROJECT_BINARY_DIR}
  COMMENT "Applying the mutations to a copy of src/"
  VERBATIM)
add_custom_target(mutated_sources DEPENDS mutated.stamp)

# Holds its own, instrumented build of the product, and must not be linked with the other build.
add_library(tandemkv_simulator STATIC ${simulator_sources} ${copied_files})
add_dependencies(tandemkv_simulator mutated_sources)
target_compile_definitions(tandemkv_simulator PUBLIC TANDEMKV_SIMULATION)
target_include_directories(tandemkv_simulator BEFORE PUBLIC ${copy_directory})
get_target_property(third_party_libraries tandemkv_common INTERFACE_LINK_LIBRARIES)
target_link_libraries(tandemkv_simulator PUBLIC tandemkv_checker PkgConfig::lz4 ${third_party_libraries})

add_executable(tandemkv-simulator main.cc)
target_link_libraries(tandemkv-simulator PRIVATE tandemkv_simulator CLI11::CLI11)

add_executable(tandemkv-latency-model latency_model_main.cc)
target_link_libraries(tandemkv-latency-model PRIVATE tandemkv_simulator CLI11::CLI11)

add_executable(tandemkv-contention-model contention_model_main.cc)
target_link_libraries(tandemkv-contention-model PRIVATE tandemkv_simulator CLI11::CLI11)
