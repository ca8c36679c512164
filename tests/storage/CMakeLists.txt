tandemkv_add_test(storage DEPENDS tandemkv_store_posix tandemkv_wal_posix tandemkv_test_support)
# The simulator's own library is linked with a second, instrumented copy of the core.
file(GLOB simulated_storage_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/simulator/storage/*.cc)
target_sources(storage_test PRIVATE ${simulated_storage_sources})
