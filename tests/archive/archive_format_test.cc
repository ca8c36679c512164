#include "archive/format/archive_format.h"

#include <gmock/gmock.h>

#include "archive/objects/directory_store.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

// The parameter is reads_whole_object.
class ArchiveObjectTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr ClusterId cluster_id{7};

  void SetUp() override {
    ArchiveObjectWriter writer;
    BasePieceIndex index;
    for (const std::string& contents : expected_blocks_) {
      index.items.push_back({"key", writer.add_block(contents)});
    }
    ASSERT_TRUE(*writer.create_object(store_, "piece", cluster_id, index));
    bytes_ = **store_.read_object("piece");
  }

  Result<std::vector<std::string>> read_blocks(const std::string& name = "piece",
                                               ClusterId expected_cluster_id = cluster_id) {
    ArchiveObjectReader reader(store_, name, expected_cluster_id, GetParam());
    const Result<std::optional<BasePieceIndex>> index = reader.read_index<BasePieceIndex>();
    if (!index.is_ok()) {
      return index.get_status();
    }
    std::vector<std::string> blocks;
    for (const BasePieceIndex::Item& item : index->value().items) {
      const Result<std::string> block = reader.read_block(item.pairs);
      if (!block.is_ok()) {
        return block.get_status();
      }
      blocks.push_back(*block);
    }
    return blocks;
  }
  std::string get_error_after_replacement(std::string_view bytes) {
    EXPECT_TRUE(store_.delete_object("piece").is_ok());
    EXPECT_TRUE(*store_.create_object("piece", bytes));
    return read_blocks().get_status().message;
  }

  const std::vector<std::string> expected_blocks_{std::string(100000, 'x'), "", "last"};
  const TemporaryDirectory directory_{memory_directory};
  DirectoryStore store_{directory_.get_path()};
  std::string bytes_;
};

INSTANTIATE_TEST_SUITE_P(WholeOrRanges, ArchiveObjectTest, testing::Bool());

TEST_P(ArchiveObjectTest, ReturnsCompressedBlocksUnchanged) {
  EXPECT_EQ(*read_blocks(), expected_blocks_);
  EXPECT_LT(bytes_.size(), 1000);
  EXPECT_FALSE(
      *ArchiveObjectReader(store_, "absent", cluster_id, GetParam()).read_index<BasePieceIndex>());
}

TEST_P(ArchiveObjectTest, NamesTheObjectAfterEachChangedBitAndEachTruncation) {
  for (std::size_t offset = 0; offset < bytes_.size(); ++offset) {
    EXPECT_THAT(get_error_after_replacement(bytes_.substr(0, offset)), HasSubstr("object piece"));
    for (int bit = 0; bit < 8; ++bit) {
      std::string bytes = bytes_;
      bytes[offset] = static_cast<char>(bytes[offset] ^ (1 << bit));
      EXPECT_THAT(get_error_after_replacement(bytes), HasSubstr("object piece")) << offset;
    }
  }
}

TEST_P(ArchiveObjectTest, RefusesAnObjectOfAnotherNameOrCluster) {
  ASSERT_TRUE(*store_.create_object("copy", bytes_));

  EXPECT_THAT(read_blocks("copy").get_status().message, HasSubstr("another name or cluster"));
  EXPECT_THAT(read_blocks("piece", ClusterId{8}).get_status().message,
              HasSubstr("another name or cluster"));
}

TEST(ArchiveFormatTest, AcceptsOnlyAManifestThatCoversEveryHashOnce) {
  constexpr std::uint64_t hash_count = std::uint64_t{1} << 32;
  const auto make_shard = [](std::uint64_t begin, std::uint64_t end) {
    return ManifestIndex::Shard{.cut = {10, Epoch{4}, Epoch{6}, {begin, end}}, .base_index = 9};
  };
  const auto get_error = [](std::vector<ManifestIndex::Shard> shards, Epoch epoch = Epoch{5}) {
    return check_manifest({epoch, std::move(shards)}).message;
  };
  EXPECT_EQ(get_error({make_shard(0, 100), make_shard(100, hash_count)}), "");
  // A parent after its split without the child, and before its split with the child.
  EXPECT_THAT(get_error({make_shard(0, 100)}), HasSubstr("end at hash 100"));
  EXPECT_THAT(get_error({make_shard(0, hash_count), make_shard(100, hash_count)}),
              HasSubstr("does not continue"));
  EXPECT_THAT(get_error({make_shard(0, 99), make_shard(100, hash_count)}),
              HasSubstr("does not continue at hash 99"));
  for (const Epoch epoch : {Epoch{3}, Epoch{7}}) {
    EXPECT_THAT(get_error({make_shard(0, hash_count)}, epoch), HasSubstr("does not close"));
  }
  for (const LogIndex base_index : {0, 10}) {
    ManifestIndex::Shard shard = make_shard(0, hash_count);
    shard.base_index = base_index;
    EXPECT_THAT(get_error({shard}), HasSubstr("has no base"));
  }
}

TEST(ArchiveFormatTest, NamesObjectsInTheOrderOfTheirNumbers) {
  EXPECT_EQ(make_manifest_name(4095), "manifests/0000000000000/0000000000000fff");
  EXPECT_EQ(make_segment_name({2, 16, 4096}), "segments/2-of-16/0000000000001/0000000000001000");
  EXPECT_EQ(make_base_name(ShardId{399}, 255), "bases/399/00000000000000ff");
  EXPECT_EQ(make_base_piece_name(ShardId{399}, 255, 10), "cells/399/00000000000000ff/0000000a");
}

}  // namespace
}  // namespace tandemkv
