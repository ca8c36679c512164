tandemkv_add_library(bench DEPENDS
  tandemkv_checker tandemkv_wire CLI11::CLI11 nlohmann_json::nlohmann_json Threads::Threads)
if(TARGET tandemkv_client_runtime)
  add_subdirectory(cluster)
endif()
