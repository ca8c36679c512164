#include "raft/entry_checksum.h"

#include <gtest/gtest.h>

#include <string>

#include "raft/legacy_entries.h"
#include "raft/messages.h"
#include "wire/codec.h"

namespace tandemkv {
namespace {

constexpr ShardId checksum_shard{3};
constexpr Position first_position{Term{7}, 100};

std::string make_checked_entry(LogIndex offset, const std::string& body) {
  const EntryHeader header = make_entry_header(
      checksum_shard, {first_position.term, first_position.index + offset}, 1, body);
  return std::string(header.data(), header.size()) + body;
}

EntryRun make_checked_run(std::string_view entries) {
  return {{first_position.term, first_position.index - 1}, first_position.term, entries};
}

TEST(EntryChecksumTest, BindsEntryToShardAndPosition) {
  const std::string entry = make_checked_entry(0, "sword");
  const auto [term, index] = first_position;

  EXPECT_TRUE(is_entry_intact(checksum_shard, first_position, entry));
  EXPECT_FALSE(is_entry_intact(get_successor(checksum_shard), first_position, entry));
  EXPECT_FALSE(is_entry_intact(checksum_shard, {get_successor(term), index}, entry));
  EXPECT_FALSE(is_entry_intact(checksum_shard, {term, index + 1}, entry));
}

// The long entry has a size of two bytes. The second looks like a kind without a checksum.
TEST(EntryChecksumTest, CutsRunBeforeEntryWithAnyChangedBit) {
  const std::array<std::string, 3> encoded_entries = {
      encode_to_string(make_checked_entry(0, "short")),
      encode_to_string(make_checked_entry(1, std::string(200, '\1'))),
      encode_to_string(make_checked_entry(2, ""))};
  const std::string entries = encoded_entries[0] + encoded_entries[1] + encoded_entries[2];
  std::size_t start_offset = 0;
  for (LogIndex index = first_position.index; const std::string& encoded_entry : encoded_entries) {
    for (std::size_t bit = 0; bit < 8 * encoded_entry.size(); ++bit) {
      std::string changed_entries = entries;
      char& byte = changed_entries[start_offset + bit / 8];
      byte = static_cast<char>(byte ^ (1 << (bit % 8)));
      EntryRun run = make_checked_run(changed_entries);

      ASSERT_EQ(cut_run_at_bad_entry(checksum_shard, run), index) << "bit=" << bit;
      ASSERT_EQ(run.entries.size(), start_offset) << "bit=" << bit;
    }
    start_offset += encoded_entry.size();
    ++index;
  }
}

// The rest of the known entry parses as entries without checksums.
TEST(EntryChecksumTest, FindsNoNewEntryInSkippedOneWithChangedSize) {
  std::string entries = encode_to_string(make_checked_entry(0, std::string(10, '\1')));
  entries[0] ^= 2;
  EntryRun run = make_checked_run(entries);

  EXPECT_EQ(cut_run_at_bad_entry(checksum_shard, run, first_position.index), first_position.index);
  EXPECT_EQ(run.entries, "");
}

TEST(EntryChecksumTest, PassesBadSkippedEntryBeforeIntactOne) {
  std::string entries =
      encode_to_string(make_checked_entry(0, "known"), make_checked_entry(1, "new"));
  entries[entries.find("known")] ^= 1;
  EntryRun run = make_checked_run(entries);

  EXPECT_EQ(cut_run_at_bad_entry(checksum_shard, run, first_position.index), 0);
  EXPECT_EQ(run.entries, entries);
}

// The size 0x81 0x01 becomes 1, and the rest of the run parses as two entries without checksums.
TEST(EntryChecksumTest, RefusesEntriesWithoutChecksumsAfterChangedBitOfFirstSize) {
  std::string entries = encode_to_string(make_checked_entry(0, std::string(124, '\1')));
  entries[0] ^= '\x80';
  entries[3] = '\1';  // As in an eighth of all checksums.
  entries[3 + (entry_checksum_flag | 1)] = 129 - 2 - (entry_checksum_flag | 1);
  EntryRun run = make_checked_run(entries);

  EXPECT_EQ(cut_run_at_bad_entry(checksum_shard, run), first_position.index);
}

TEST(EntryChecksumTest, ConvertsRunThatSpansRiseToClusterVersion4) {
  const std::string entries = encode_to_string(std::string("\1old"), make_checked_entry(1, "new"));
  EntryRun run = make_checked_run(entries);
  std::string buffer;

  convert_legacy_run(checksum_shard, run, buffer);

  EXPECT_EQ(run.entries,
            encode_to_string(make_checked_entry(0, "old"), make_checked_entry(1, "new")));
}

TEST(EntryChecksumTest, ConvertsEntriesOfEarlierReleases) {
  const std::string long_body(124, 'x');  // The checksum adds a byte to its size.
  const std::string legacy_entries = encode_to_string(std::string("\1old"), "\1" + long_body);
  EntryRun run = make_checked_run(legacy_entries);
  std::string buffer;

  convert_legacy_run(checksum_shard, run, buffer);

  EXPECT_EQ(run.entries,
            encode_to_string(make_checked_entry(0, "old"), make_checked_entry(1, long_body)));
}

}  // namespace
}  // namespace tandemkv
