#include "worker/metadata_pairs.h"

#include <gtest/gtest.h>

#include <random>

#include "common/yield_point.h"
#include "store/store_keys.h"

namespace tandemkv {
namespace {

TEST(ControlCaptureTest, KeepsTheStateOfItsStartWhileClientsChangeArriveAndExpire) {
  std::mt19937_64 random(1);
  ControlState state;
  LogIndex index = 0;
  std::uint64_t first_client = 1;
  const auto apply_random_entry = [&](ControlCapture& capture) {
    const ClientId id{first_client + random() % 300, 7};
    if (++index % 700 == 0) {
      first_client += 300;
      const std::string detail = encode_to_string(ClientExpiryDetail{.idle_index = index - 30});
      state.apply_entry({.kind = EntryKind::ExpireClients, .detail = detail}, index, nullptr,
                        &capture);
      return;
    }
    const std::string result(random() % 30, 'r');
    state.apply_entry({.kind = EntryKind::CausalWrite,
                       .id = {id, index},
                       .watermark = index - random() % index,
                       .result = result},
                      index, nullptr, &capture);
  };
  std::size_t max_slice_count = 0;
  while (index < 20'000) {
    const std::string expected_encoding = state.encode_state();
    ControlCapture capture = state.begin_capture(index);
    std::size_t slice_count = 0;
    do {
      apply_random_entry(capture);
      ++slice_count;
    } while (!state.continue_capture(capture, 8));
    apply_random_entry(capture);
    ASSERT_TRUE(capture.encode_state() == expected_encoding) << "index=" << index;
    max_slice_count = std::max(max_slice_count, slice_count);
  }
  EXPECT_GE(max_slice_count, 300 / 8);
}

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
  auto capture = std::make_unique<ControlCapture>(state.begin_capture(2 * client_count));
  ASSERT_TRUE(state.continue_capture(*capture, SIZE_MAX));
  metadata_pairs.add_shard({ShardId{5}, {.generation = 3}, std::move(capture)});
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
  EXPECT_GE(handler.yield_count, client_count / 100);
}

}  // namespace
}  // namespace tandemkv
