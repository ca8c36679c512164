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

install(TARGETS tandemkv tandemkv-bench tandemkv-check)
install(TARGETS tandemkv_cxx tandemkv_c EXPORT tandemkv
  INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/tandemkv TYPE INCLUDE)
install(DIRECTORY bench/workloads DESTINATION ${CMAKE_INSTALL_DATADIR}/tandemkv)
install(DIRECTORY docs/ TYPE DOC)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/tandemkv)
install(EXPORT tandemkv NAMESPACE tandemkv:: FILE tandemkv-config.cmake
  DESTINATION ${package_directory})
# Source code that was written for an earlier release still compiles.
write_basic_package_version_file(tandemkv-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/tandemkv-config-version.cmake DESTINATION ${package_directory})

# Only the Debian package has the service, which needs the user that postinst creates.
install(FILES packaging/tandemkv@.service DESTINATION lib/systemd/system
  COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "TandemKV maintainers")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Replicated key-value store with causal and strong requests")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
  "The server, command-line tools, benchmark, and C++ and C client libraries with headers.")
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DEPENDS passwd)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
  ${PROJECT_SOURCE_DIR}/packaging/postinst ${PROJECT_SOURCE_DIR}/packaging/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_COMPONENTS_ALL Unspecified service)
set(CPACK_STRIP_FILES ON)
include(CPack)
