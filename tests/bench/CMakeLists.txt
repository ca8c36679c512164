tandemkv_add_test(bench DEPENDS tandemkv_bench tandemkv_test_support)
add_dependencies(bench_test tandemkv-bench tandemkv-check)
target_compile_definitions(bench_test PRIVATE
  WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/bench/workloads")
tandemkv_add_python_tests(bench)
