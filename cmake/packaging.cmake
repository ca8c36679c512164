# Installation, the CMake package and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# libtandemkv++.so exports the C++ API and nothing else, so its users need no other library's headers.
add_library(tandemkv_cxx SHARED $<TARGET_OBJECTS:tandemkv_client_runtime>
  $<TARGET_OBJECTS:tandemkv_wire>)
target_include_directories(tandemkv_cxx PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(tandemkv_cxx PUBLIC cxx_std_20)
target_link_libraries(tandemkv_cxx PRIVATE tandemkv_client_runtime)
target_link_options(tandemkv_cxx PRIVATE LINKER:--as-needed LINKER:--no-undefined
  LINKER:--version-script=${PROJECT_SOURCE_DIR}/packaging/cxx_exports.map)
set_target_properties(tandemkv_cxx PROPERTIES OUTPUT_NAME tandemkv++ EXPORT_NAME client
  SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
set_target_properties(tandemkv_c PROPERTIES EXPORT_NAME c_client)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME client)
install(TARGETS tandemkv_cxx tandemkv_c EXPORT tandemkv
  INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/tandemkv TYPE INCLUDE)
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/tandemkv)
install(EXPORT tandemkv NAMESPACE tandemkv:: FILE tandemkv-config.cmake
  DESTINATION ${package_directory})
# Source code that was written for an earlier release still compiles.
write_basic_package_version_file(tandemkv-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/tandemkv-config-version.cmake DESTINATION ${package_directory})

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME server)
install(TARGETS tandemkv tandemkv-bench tandemkv-check)
install(DIRECTORY bench/workloads deploy/monitoring DESTINATION ${CMAKE_INSTALL_DATADIR}/tandemkv)
install(PROGRAMS examples/copy_from_redis.py DESTINATION ${CMAKE_INSTALL_DATADIR}/tandemkv)
install(DIRECTORY docs/ TYPE DOC)
install(FILES CHANGELOG.md TYPE DOC)
# Only the Debian package has the services, which need the users that postinst creates.
install(FILES packaging/tandemkv@.service packaging/tandemkv-gateway@.service
  packaging/tandemkv-archive@.service packaging/tandemkv-standby@.service
  DESTINATION lib/systemd/system EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "TandemKV maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated key-value store with causal and strong requests")
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL client server)
set(CPACK_STRIP_FILES ON)

set(CPACK_DEBIAN_SERVER_PACKAGE_NAME tandemkv)
set(CPACK_DEBIAN_SERVER_DESCRIPTION
  "The server, gateway, command-line tools, benchmark, systemd units and monitoring files.")
set(CPACK_DEBIAN_SERVER_PACKAGE_DEPENDS "passwd, procps")
set(CPACK_DEBIAN_SERVER_PACKAGE_SUGGESTS tandemkv-client)
set(CPACK_DEBIAN_SERVER_PACKAGE_CONTROL_EXTRA
  ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm)

set(CPACK_DEBIAN_CLIENT_PACKAGE_NAME tandemkv-client)
set(CPACK_DEBIAN_CLIENT_DESCRIPTION "The C++ and C client libraries, with headers and CMake files.")
set(CPACK_DEBIAN_CLIENT_PACKAGE_BREAKS "tandemkv (<< 0.2.0)")
set(CPACK_DEBIAN_CLIENT_PACKAGE_REPLACES "tandemkv (<< 0.2.0)")
set(CPACK_DEBIAN_CLIENT_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/triggers)
include(CPack)
