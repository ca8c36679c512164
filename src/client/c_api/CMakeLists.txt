# libtandemkv.so exports the C API and nothing else.
add_library(tandemkv_c SHARED c_api.cc event_queue.cc notification_queue.cc)
target_include_directories(tandemkv_c PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(tandemkv_c PRIVATE tandemkv_client_runtime)
target_link_options(tandemkv_c PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:--as-needed)
set_target_properties(tandemkv_c PROPERTIES OUTPUT_NAME tandemkv SOVERSION 0)
