# libtandemkv.so exports the C API and nothing else. It has threads and an exit handler, so it is
# never unloaded.
add_library(tandemkv_c SHARED batch_api.cc batch_client.cc batch_format.cc batch_output.cc
  batch_subscription.cc c_api.cc event_queue.cc last_error.cc notification_queue.cc)
target_include_directories(tandemkv_c PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_options(tandemkv_c PRIVATE
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map LINKER:--as-needed
  LINKER:-z,nodelete)
set_target_properties(tandemkv_c PROPERTIES OUTPUT_NAME tandemkv SOVERSION 0)

# The packages of other languages carry the library, so it needs only the C runtime and OpenSSL. The
# archives precede the shared libraries that the other targets name, which the link then drops.
# bundled_libraries.cc is written for a release build with the libraries of Debian 12.
if(absl_VERSION VERSION_EQUAL 20220623 AND fmt_VERSION_MAJOR EQUAL 9
   AND CMAKE_BUILD_TYPE STREQUAL Release AND NOT TANDEMKV_SANITIZERS)
  # The archive of xxHash cannot select an instruction set, so checksum.cc is compiled without that.
  set(bundled_sources bundled_libraries.cc ${PROJECT_SOURCE_DIR}/src/common/checksum.cc)
  target_sources(tandemkv_c PRIVATE ${bundled_sources})
  set_source_files_properties(${bundled_sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  set(project_archives client_runtime client cluster_discovery cluster net wire runtime common)
  list(TRANSFORM project_archives REPLACE "(.+)" "$<TARGET_FILE:tandemkv_\\1>")
  set(abseil_archives city hash int128 low_level_hash raw_logging_internal strings strings_internal
    throw_delegate time time_zone)
  list(TRANSFORM abseil_archives REPLACE "(.+)" "-l:libabsl_\\1.a")
  target_link_libraries(tandemkv_c PRIVATE
    -Wl,--start-group ${project_archives} ${abseil_archives} -l:libxxhash.a -Wl,--end-group)
  target_link_options(tandemkv_c PRIVATE -static-libstdc++ -static-libgcc LINKER:--no-undefined)
endif()
target_link_libraries(tandemkv_c PRIVATE tandemkv_client_runtime)
