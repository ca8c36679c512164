tandemkv_add_library(bench DEPENDS
  tandemkv_checker tandemkv_net CLI11::CLI11 nlohmann_json::nlohmann_json Threads::Threads)
add_subdirectory(cluster)
add_subdirectory(echo)
add_subdirectory(extreme)
add_subdirectory(leaderboard)
add_subdirectory(peers)
add_subdirectory(relay)
add_subdirectory(store)
