#include "shard/state/control_state.h"

#include <gtest/gtest.h>

namespace tandemkv {
namespace {

constexpr ClientId client{1, 1};

void apply_request(ControlState& state, std::uint64_t sequence, std::uint64_t watermark = 0) {
  const EntryKind kind = sequence % 2 == 0 ? EntryKind::CausalWrite : EntryKind::Cancel;
  state.apply_entry({.kind = kind, .id = {client, sequence}, .watermark = watermark}, 1);
}

// After an outage, a client cancels many old ids while its new requests complete.
TEST(ControlStateTest, KeepsCompletionsThatArriveFarOutOfOrder) {
  constexpr std::uint64_t request_count = 400'000;
  constexpr std::uint64_t watermark = request_count / 2;
  ControlState ordered_state;
  ControlState reversed_state;
  for (std::uint64_t sequence = 1; sequence <= request_count; ++sequence) {
    apply_request(ordered_state, sequence);
    apply_request(reversed_state, request_count + 1 - sequence);
  }
  EXPECT_TRUE(reversed_state.encode_state() == ordered_state.encode_state());
  apply_request(ordered_state, request_count + 2, watermark);
  apply_request(reversed_state, request_count + 2, watermark);

  EXPECT_TRUE(reversed_state.encode_state() == ordered_state.encode_state());
  for (const ControlState& state :
       {reversed_state, ControlState::decode_state(reversed_state.encode_state())}) {
    EXPECT_EQ(state.find_request({client, watermark - 1}).state, RequestState::BelowWatermark);
    EXPECT_EQ(state.find_request({client, watermark}).state, RequestState::Executed);
    EXPECT_EQ(state.find_request({client, watermark + 1}).state, RequestState::Cancelled);
    EXPECT_EQ(state.find_request({client, request_count + 1}).state, RequestState::New);
  }
}

TEST(ControlStateTest, AdoptsEpochOfReplayedParallelPrepare) {
  const TransactionId other_part{ShardId{1}, {client, 1}};
  const std::string operations = Request().delete_record("key").get_encoded_operations();
  const std::string detail = encode_to_string(PrepareDetail{.transaction = other_part,
                                                            .operations = operations,
                                                            .other_parts = {other_part},
                                                            .epoch = Epoch{7}});
  ControlState state;
  state.apply_entry({.kind = EntryKind::Prepare, .id = {client, 1}, .detail = detail}, 1);
  EXPECT_EQ(state.get_entry_epoch(), Epoch{7});
}

}  // namespace
}  // namespace tandemkv
