#pragma once

#include <gtest/gtest.h>

#include "cluster/admin/cluster_status.h"
#include "tests/support/command_matchers.h"
#include "tests/support/test_cluster.h"

namespace tandemkv {

inline ClusterStatus get_status(const TestCluster& cluster) {
  return nlohmann::json::parse(cluster.run_command({"status", "--json"}).output);
}

inline testing::AssertionResult wait_for_status(const TestCluster& cluster,
                                                const std::string& text) {
  std::string output;
  const bool is_found = wait_until([&] {
    output = cluster.run_command({"status"}).output;
    return output.find(text) != std::string::npos;
  });
  return testing::AssertionResult(is_found) << "expected \"" << text << "\" in:\n" << output;
}

}  // namespace tandemkv
