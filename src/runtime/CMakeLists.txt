tandemkv_add_library(runtime DEPENDS tandemkv_common Threads::Threads)
set_property(GLOBAL APPEND PROPERTY TANDEMKV_DETERMINISTIC_SOURCES
  ${CMAKE_CURRENT_SOURCE_DIR}/memory_budget.cc)
