#include "net/socket.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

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

TEST(SocketTest, DelayedAcknowledgementsTurnQuickAckModeOff) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  const auto is_quick = [&] {
    int value = -1;
    socklen_t size = sizeof value;
    ::getsockopt(socket.get_number(), IPPROTO_TCP, TCP_QUICKACK, &value, &size);
    return value;
  };
  EXPECT_EQ(is_quick(), 1);
  delay_acknowledgements(socket);
  EXPECT_EQ(is_quick(), 0);
}

}  // namespace
}  // namespace tandemkv
