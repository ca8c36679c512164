tandemkv_add_test(operations DEPENDS
  tandemkv_cluster_admin tandemkv_store_posix tandemkv_wal_posix tandemkv_test_support)

# The interpreter cannot load a library that needs a sanitizer's runtime.
if(NOT TANDEMKV_SANITIZERS)
  tandemkv_add_python_tests(operations)
  # The longest test starts first.
  set_tests_properties(operations.test_disk_space PROPERTIES COST 100)
  # A node pins its loop only while the machine has few nodes, and those of other tests count too.
  set_tests_properties(operations.test_container PROPERTIES RUN_SERIAL ON)
endif()
