#include "shard/request_validation.h"

#include <gmock/gmock.h>

namespace tandemkv {
namespace {

TEST(RequestValidationTest, RefusesStrongWriteThatWouldBeReplayedAsPrepare) {
  std::vector<Operation> operations;
  const ClientRequest request{.kind = RequestKind::StrongWrite, .transactions = {TransactionId{}}};
  EXPECT_THAT(validate_request(request, {}, operations).message,
              testing::HasSubstr("the transaction of a request"));
}

TEST(RequestValidationTest, AcceptsSuccessorOfHighestAcceptedCounterOneMillisecondLater) {
  constexpr std::int64_t wall_time_ms = 1'800'000'000'000;
  for (const auto make_request : {
           +[](std::uint64_t value) { return ClientRequest{.epoch = Epoch{value}}; },
           +[](std::uint64_t value) {
             return ClientRequest{.id = {{value, 1}, 1}};
           },
       }) {
    std::uint64_t highest = 0;
    for (int bit = 63; bit >= 0; --bit) {
      const std::uint64_t value = highest | std::uint64_t{1} << bit;
      highest = check_request_counters(make_request(value), wall_time_ms).is_ok() ? value : highest;
    }
    EXPECT_TRUE(check_request_counters(make_request(highest + 1), wall_time_ms + 1).is_ok());
    // Another node may have executed the request, so a wrong clock gives no final verdict.
    EXPECT_EQ(check_request_counters(make_request(highest), -1).code, ErrorCode::Overloaded);
    EXPECT_EQ(check_request_counters(make_request(UINT64_MAX), wall_time_ms).code,
              ErrorCode::InvalidArgument);
  }
}

}  // namespace
}  // namespace tandemkv
