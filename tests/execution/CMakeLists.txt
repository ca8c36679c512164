tandemkv_add_test(execution DEPENDS tandemkv_execution)
file(GLOB simulated_storage_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/simulator/storage/*.cc)
target_sources(execution_test PRIVATE ${simulated_storage_sources})
