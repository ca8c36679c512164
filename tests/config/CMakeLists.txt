tandemkv_add_test(config DEPENDS tandemkv_common)
target_compile_definitions(config_test PRIVATE
  CONFIGURATION_MANUAL_PATH="${PROJECT_SOURCE_DIR}/docs/configuration.md")
