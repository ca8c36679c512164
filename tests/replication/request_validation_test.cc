#include "replication/request_validation.h"

#include <gmock/gmock.h>

namespace tandemkv {
namespace {

TEST(RequestValidationTest, RefusesStrongWriteThatWouldBeReplayedAsPrepare) {
  std::vector<Operation> operations;
  const ClientRequest request{.kind = RequestKind::StrongWrite, .transactions = {TransactionId{}}};
  EXPECT_THAT(validate_request(request, {}, operations).message,
              testing::HasSubstr("the transaction of a request"));
}

}  // namespace
}  // namespace tandemkv
