tandemkv_add_test(checker DEPENDS tandemkv_history_file)
target_compile_definitions(checker_test PRIVATE CHECK_PROGRAM="$<TARGET_FILE:tandemkv-check>")
add_dependencies(checker_test tandemkv-check)
