file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(tandemkv ${sources})
target_link_libraries(tandemkv PRIVATE
  CLI11::CLI11
  tandemkv_allocator
  tandemkv_archive
  tandemkv_backup
  tandemkv_gateway
  tandemkv_server
)
