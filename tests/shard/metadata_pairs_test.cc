#include "worker/metadata_pairs.h"

#include <gtest/gtest.h>

#include "common/yield_point.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

TEST(MetadataPairsTest, EncodesCapturedStateLaterAndYieldsMeanwhile) {
  constexpr LogIndex client_count = 2000;
  ControlState state;
  const auto add_writes = [&](std::uint64_t sequence) {
    for (LogIndex index = 1; index <= client_count; ++index) {
      state.apply_entry({EntryKind::CausalWrite, {{index, 7}, sequence}, sequence},
                        sequence * client_count + index);
    }
  };
  add_writes(1);
  const ShardMetadata expected_metadata{.generation = 3, .control_state = state.encode_state()};
  MetadataPairs metadata_pairs;
  encode_fields(metadata_pairs.get_pairs(), StorePair{"key", "value"});
  metadata_pairs.add_shard({ShardId{5}, {.generation = 3}, state});
  add_writes(2);

  struct CountingHandler final : YieldHandler {
    void yield_core() override { ++yield_count; }
    std::size_t yield_count = 0;
  } handler;
  ByteBuffer pairs;
  thread_yield_state = {&handler, 0};
  metadata_pairs.append_pairs(pairs);
  thread_yield_state = {};

  ByteBuffer expected_pairs;
  encode_fields(expected_pairs, StorePair{"key", "value"},
                StorePair{get_shard_metadata_key(ShardId{5}), encode_to_string(expected_metadata)});
  EXPECT_TRUE(pairs.get_view() == expected_pairs.get_view());
  EXPECT_GE(handler.yield_count, client_count / 50);
}

}  // namespace
}  // namespace tandemkv
