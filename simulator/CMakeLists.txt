get_property(product_sources GLOBAL PROPERTY TANDEMKV_DETERMINISTIC_SOURCES)
file(GLOB_RECURSE simulator_sources CONFIGURE_DEPENDS *.cc)
list(FILTER simulator_sources EXCLUDE REGEX "main\\.cc$")

set(instrumented_files ${product_sources} ${PROJECT_SOURCE_DIR}/src/common/quorum.h
  ${PROJECT_SOURCE_DIR}/src/common/hash_tally.h)
set(name_lists "")
foreach(macro COVER_BRANCH IS_MUTATED)
  set(name_list ${CMAKE_CURRENT_BINARY_DIR}/${macro}_names.inc)
  add_custom_command(OUTPUT ${name_list}
    COMMAND ${CMAKE_COMMAND} -DMACRO=${macro} "-DSOURCES=${instrumented_files}"
            -DOUTPUT=${name_list} -P ${CMAKE_CURRENT_SOURCE_DIR}/collect_names.cmake
    DEPENDS collect_names.cmake ${instrumented_files}
    VERBATIM)
  list(APPEND name_lists ${name_list})
endforeach()

# Holds its own, instrumented build of the product, and must not be linked with the other build.
add_library(tandemkv_simulator STATIC ${simulator_sources} ${product_sources} ${name_lists})
target_compile_definitions(tandemkv_simulator PUBLIC TANDEMKV_SIMULATION)
target_include_directories(tandemkv_simulator PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
get_target_property(third_party_libraries tandemkv_common INTERFACE_LINK_LIBRARIES)
target_link_libraries(tandemkv_simulator PUBLIC tandemkv_checker ${third_party_libraries})

add_executable(tandemkv-simulator main.cc)
target_link_libraries(tandemkv-simulator PRIVATE tandemkv_simulator CLI11::CLI11)

add_executable(tandemkv-latency-model latency_model_main.cc)
target_link_libraries(tandemkv-latency-model PRIVATE tandemkv_simulator CLI11::CLI11)
