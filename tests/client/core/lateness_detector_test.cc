#include "client/lateness_detector.h"

#include <gtest/gtest.h>

namespace tandemkv {
namespace {

TEST(LatenessDetectorTest, ClientIsLateOnlyWhileManyNodesAndNoOtherAnswerLate) {
  LatenessDetector detector;
  for (std::uint32_t count = 0; count < 100; ++count) {
    detector.record_reply(NodeId{1 + count % 7}, true);
  }
  EXPECT_FALSE(detector.is_client_late());
  for (const std::uint32_t id : {8, 9}) {
    detector.record_reply(NodeId{id}, true);
    EXPECT_TRUE(detector.is_client_late());
  }
  detector.record_reply(NodeId{10}, false);
  EXPECT_FALSE(detector.is_client_late());
}

}  // namespace
}  // namespace tandemkv
