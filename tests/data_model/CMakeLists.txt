tandemkv_add_test(data_model DEPENDS tandemkv_wal tandemkv_store_tables tandemkv_checker tandemkv_data)
file(GLOB simulated_storage_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/simulator/storage/*.cc)
target_sources(data_model_test PRIVATE ${simulated_storage_sources}
  ${PROJECT_SOURCE_DIR}/simulator/collection_requests.cc)
