#include "shard/state/client_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "shard/state/client_capture.h"

namespace tandemkv {
namespace {

struct ReferenceClient {
  std::uint64_t watermark = 0;
  LogIndex last_index = 0;
  std::map<std::uint64_t, Completion> completions;
};

void encode_clients(const ClientTable& table, ByteBuffer& output) {
  ClientCapture capture(table, UINT64_MAX);
  capture.add_slots(table, SIZE_MAX);
  capture.append_clients(output);
}

// The format of release 0.2.0.
std::string encode_reference(const std::map<ClientId, ReferenceClient>& clients) {
  ByteBuffer output;
  for (const auto& [id, client] : clients) {
    encode_fields(output, id, client.watermark, client.last_index, client.completions.size());
    for (const auto& [sequence, completion] : client.completions) {
      encode_fields(output, completion);
    }
  }
  return std::string(output.get_view());
}

// The indexes, sequences and result sizes lie on both sides of each limit of a packed completion.
TEST(ClientTableTest, MatchesReferenceModel) {
  std::mt19937_64 random(1);
  std::map<ClientId, ReferenceClient> clients;
  std::set<LogIndex> result_records;
  ClientTable table;
  const auto free_result = [&](const RequestId&, LogIndex index) {
    EXPECT_EQ(result_records.erase(index), 1);
  };
  constexpr LogIndex first_index = (LogIndex{1} << 42) - 30'000;
  for (LogIndex index = first_index; index < first_index + 32'000; ++index) {
    const ClientId id{1 + random() % 40, 7};
    ReferenceClient& client = clients[id];
    const std::uint64_t sequence =
        client.watermark + (random() % 16 == 0 ? 250 + random() % 12 : random() % 5);
    const RequestLookup lookup = table.find_request({id, sequence});
    if (const auto known = client.completions.find(sequence); known != client.completions.end()) {
      ASSERT_EQ(lookup.state,
                known->second.is_cancelled ? RequestState::Cancelled : RequestState::Executed);
      ASSERT_EQ(encode_to_string(lookup.completion.value_or(Completion{})),
                encode_to_string(known->second));
      continue;
    }
    ASSERT_EQ(lookup.state, RequestState::New);

    const Completion& completion = client.completions[sequence] = {
        sequence, index, random() % 8 == 0,
        random() % 4 == 0 ? ErrorCode::ConditionFailed : ErrorCode::Ok,
        random() % 16 == 0
            ? std::string(result_record_marker)
            : std::string(random() % 2 * (random() % 34), static_cast<char>('a' + index % 26))};
    if (completion.has_result_record()) {
      result_records.insert(index);
    }
    const std::uint64_t watermark = random() % 4 == 0 ? 0 : client.watermark + random() % 4;
    table.add_completion({completion.is_cancelled ? EntryKind::Cancel : EntryKind::CausalWrite,
                          {id, sequence},
                          watermark,
                          completion.outcome,
                          completion.result},
                         index, free_result);
    client.last_index = index;
    client.watermark = std::max(client.watermark, std::min(watermark, sequence));
    std::erase_if(client.completions, [&](const auto& item) {
      const bool is_freed = item.first < client.watermark;
      EXPECT_EQ(result_records.contains(item.second.index),
                !is_freed && item.second.has_result_record());
      EXPECT_EQ(table.find_request({id, item.first}).state == RequestState::BelowWatermark,
                is_freed);
      return is_freed;
    });
    ASSERT_EQ(table.count_completions(id, 0), client.completions.size());

    if (index % 500 == 0) {
      ByteBuffer output;
      encode_clients(table, output);
      ASSERT_EQ(output.get_view(), encode_reference(clients));
      Decoder decoder(output.get_view());
      table = ClientTable::decode_clients(decoder, {}, clients.size());
    }
  }
  table.expire_clients({.idle_index = UINT64_MAX}, free_result);
  EXPECT_TRUE(result_records.empty());
  EXPECT_EQ(table.get_memory_bytes(), 0);
  EXPECT_EQ(table.find_request({{40, 7}, 1}).state, RequestState::Expired);
  EXPECT_EQ(table.find_request({{41, 7}, 1}).state, RequestState::New);
}

TEST(ClientTableTest, EncodesClientsByIdWhateverTheirCreationTimes) {
  std::mt19937_64 random(1);
  std::map<ClientId, ReferenceClient> clients;
  ClientTable table;
  for (LogIndex index = 1; index < 300; ++index) {
    ByteBuffer output;
    encode_clients(table, output);
    ASSERT_EQ(output.get_view(), encode_reference(clients)) << "index=" << index;
    const ClientId id{index == 2 ? UINT64_MAX : random() >> random() % 64 & ~3ULL, random()};
    clients[id] = {1, index, {{1, {1, index}}}};
    table.add_completion({EntryKind::CausalWrite, {id, 1}, 1}, index, [](auto&, auto) {});
  }
}

}  // namespace
}  // namespace tandemkv
