#include "net/socket.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <fstream>
#include <string>

namespace tandemkv {
namespace {

TEST(SocketTest, RaisingTheDescriptorLimitAllocatesTheDescriptorTable) {
  raise_descriptor_limit();
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "FDSize:";) {
  }
  std::uint64_t table_size = 0;
  status >> table_size;
  EXPECT_GE(table_size, std::min<std::uint64_t>(get_descriptor_limit(), 32768));
}

}  // namespace
}  // namespace tandemkv
