tandemkv_add_test(operations DEPENDS tandemkv_cluster_admin tandemkv_test_support)
target_compile_definitions(operations_test PRIVATE
  TANDEMKV_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
