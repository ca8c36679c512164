tandemkv_add_library(cluster_admin DEPENDS
  tandemkv_cluster tandemkv_net nlohmann_json::nlohmann_json)
