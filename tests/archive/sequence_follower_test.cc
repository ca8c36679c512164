#include "archive/catalog/sequence_follower.h"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

// A follower that has read nothing has an expired observation, as after a pause of its process.
TEST(SequenceFollowerTest, LateCreationKeepsItsObjectUnlessThatWasPruned) {
  for (const std::uint64_t existing_number : {0, 2, 5}) {
    const TemporaryDirectory directory;
    Result<ArchiveCatalog> catalog = ArchiveCatalog::open_for_cluster(
        fmt::format("file://{}", directory.get_path().string()), {ClusterId{7}, "name", 1});
    ASSERT_TRUE(catalog.is_ok());
    if (existing_number != 0) {
      ASSERT_TRUE(*catalog->create_object(make_numbered_name(renewal_directory, existing_number),
                                          RenewalIndex()));
    }
    SequenceFollower<RenewalIndex> follower(*catalog, renewal_directory);

    EXPECT_TRUE(follower.create_next_object({}).is_ok());

    const std::uint64_t expected_number = std::max<std::uint64_t>(existing_number, 1);
    EXPECT_EQ(*catalog->find_first_number(renewal_directory), expected_number);
    EXPECT_EQ(follower.get_last().number, expected_number);
  }
}

}  // namespace
}  // namespace tandemkv
