#include "archive/format/archive_format.h"

#include <gmock/gmock.h>

#include "archive/objects/directory_store.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

class ArchiveObjectTest : public testing::Test {
 protected:
  static constexpr ClusterId cluster_id{7};

  void SetUp() override {
    std::string blocks;
    BasePieceIndex index;
    for (const std::string& contents : expected_blocks_) {
      index.items.push_back({"key", append_block(blocks, contents)});
    }
    bytes_ = encode_object("piece", cluster_id, encode_to_string(index), blocks);
    ASSERT_TRUE(*store_.create_object("piece", bytes_));
  }

  Result<std::vector<std::string>> read_blocks(const std::string& name = "piece",
                                               ClusterId expected_cluster_id = cluster_id) {
    const auto index = read_encoded_index(store_, name, expected_cluster_id);
    if (!index.is_ok()) {
      return index.get_status();
    }
    std::vector<std::string> blocks;
    for (const PairBlock& item : decode_trusted<BasePieceIndex>(index->value().bytes).items) {
      const Result<BlockRange> range =
          index->value().blocks.read_blocks(store_, item.pairs.offset, item.pairs.get_end());
      const Result<std::string> block =
          range.is_ok() ? range->decode_block(item.pairs) : range.get_status();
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

TEST_F(ArchiveObjectTest, ReturnsCompressedBlocksUnchanged) {
  EXPECT_EQ(*read_blocks(), expected_blocks_);
  EXPECT_LT(bytes_.size(), 1000);
  EXPECT_FALSE(*read_encoded_index(store_, "absent", cluster_id));
}

TEST_F(ArchiveObjectTest, NamesTheObjectAfterEachChangedBitAndEachTruncation) {
  for (std::size_t offset = 0; offset < bytes_.size(); ++offset) {
    EXPECT_THAT(get_error_after_replacement(bytes_.substr(0, offset)), HasSubstr("object piece"));
    for (int bit = 0; bit < 8; ++bit) {
      std::string bytes = bytes_;
      bytes[offset] = static_cast<char>(bytes[offset] ^ (1 << bit));
      EXPECT_THAT(get_error_after_replacement(bytes), HasSubstr("object piece")) << offset;
    }
  }
}

TEST_F(ArchiveObjectTest, RefusesAnObjectOfAnotherNameOrCluster) {
  ASSERT_TRUE(*store_.create_object("copy", bytes_));

  EXPECT_THAT(read_blocks("copy").get_status().message, HasSubstr("another name or cluster"));
  EXPECT_THAT(read_blocks("piece", ClusterId{8}).get_status().message,
              HasSubstr("another name or cluster"));
}

TEST(ArchiveFormatTest, AcceptsOnlyAManifestThatCoversEveryHashOnce) {
  constexpr std::uint64_t hash_count = std::uint64_t{1} << 32;
  const auto make_shard = [](std::uint64_t begin, std::uint64_t end) {
    const HashRange hashes{static_cast<KeyHash>(begin), static_cast<KeyHash>(end - 1)};
    return ManifestIndex::Shard{.cut = {10, {Epoch{4}, Epoch{6}, hashes}}, .base = {{.index = 9}}};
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
    shard.base.id.index = base_index;
    EXPECT_THAT(get_error({shard}), HasSubstr("has no base"));
  }
}

TEST(ArchiveFormatTest, NamesObjectsInTheOrderOfTheirNumbers) {
  EXPECT_EQ(make_numbered_name(manifest_directory, 4095),
            "manifests/0000000000000/0000000000000fff");
  EXPECT_EQ(make_segment_name({{{3, 16}, 2}, 4096}),
            "segments/3-2-of-16/0000000000001/0000000000001000");
  const BaseId base{ShardId{399}, 255, 17};
  EXPECT_EQ(make_base_name(base), "bases/399/00000000000000ff-0000000000000011/index");
  EXPECT_EQ(make_base_piece_name(base, 10), "bases/399/00000000000000ff-0000000000000011/0000000a");
  EXPECT_EQ(parse_name_number("00000000000000ff-0000000000000011"), 255);
  EXPECT_EQ(parse_name_number("00000000000000ff.copy"), std::nullopt);
  EXPECT_EQ(parse_stream_directory("3-2-of-16"), (SegmentStream{{3, 16}, 2}));
  EXPECT_EQ(parse_stream_directory("3-2-of-16-copy"), std::nullopt);
}

}  // namespace
}  // namespace tandemkv
