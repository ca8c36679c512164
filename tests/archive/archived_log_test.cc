// From invented logs through segments and manifests to records.

#include <gmock/gmock.h>

#include "archive/reader/archive_reader.h"
#include "archive/reader/archive_verification.h"
#include "archive/writer/archive_pruning.h"
#include "archive/writer/base_writer.h"
#include "archive/writer/manifest_writer.h"
#include "raft/entry_checksum.h"
#include "store/store_keys.h"
#include "tests/support/temporary_directory.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A cluster with the shards 0 and 1. Each record has the one field "".
class ArchivedLogTest : public testing::Test {
 protected:
  using Records = std::map<std::string, std::string>;
  static constexpr ShardId lower{0};
  static constexpr ShardId upper{1};
  static constexpr ShardId child{3};
  static constexpr SegmentStream stream{{0, 1}, 1};
  static constexpr KeyHash split_hash = 1U << 30;

  ArchivedLogTest() {
    for (const ShardId shard : {lower, upper}) {
      builder_.add_shard(table_, shard, next_indexes_[shard] = 10);
    }
    create_segment();
  }

  // Returns a key of the given quarter of the hashes.
  static std::string make_key(KeyHash quarter, std::string key = "key") {
    while (get_key_hash(key) >> 30 != quarter) {
      key += '.';
    }
    return key;
  }
  static std::string make_effects(const Records& records) {
    std::string effects;
    for (const auto& [key, value] : records) {
      effects += encode_to_string(Effect{key, "f", value.empty() ? "" : "b" + value});
    }
    return effects;
  }
  static std::string make_entry_bytes(ShardId shard, LogIndex index, const Entry& entry) {
    const std::string body = encode_to_string(entry).substr(1);
    const EntryHeader header =
        make_entry_header(shard, {Term{1}, index}, to_integer(entry.kind), body);
    return encode_to_string(std::string(header.data(), header.size()) + body);
  }

  LogIndex append_entry(ShardId shard, const Entry& entry) {
    const LogIndex index = next_indexes_.at(shard)++;
    const std::string bytes = make_entry_bytes(shard, index, entry);
    EXPECT_EQ(builder_.add_run(shard, {{Term{1}, index - 1}, Term{1}, bytes}).message, "");
    return index;
  }
  void write_records(ShardId shard, const Records& records) {
    append_entry(shard, {.id = make_id(), .effects = make_effects(records)});
  }
  void close_cuts(ShardId shard, std::uint64_t first, std::uint64_t last,
                  LogIndex oldest_open_index = 0) {
    CutDetail detail{Epoch{first},
                     Epoch{last},
                     table_.get_range(shard),
                     static_cast<std::int64_t>(last) * 1000,
                     is_time_precise_,
                     oldest_open_index != 0 ? oldest_open_index : next_indexes_.at(shard)};
    detail.correction = correction_;
    append_entry(shard, {.kind = EntryKind::Cut, .detail = encode_to_string(detail)});
  }
  void close_all_shards(std::uint64_t epoch) {
    for (const ShardId shard : table_.list_data_shards()) {
      close_cuts(shard, epoch, epoch);
    }
    create_segment();
  }
  void split_lower_shard() {
    table_.add_split(split_hash);
    const SplitDetail detail{table_.get_range(child), {}, {split_hash}};
    append_entry(lower, {.kind = EntryKind::Split, .detail = encode_to_string(detail)});
    next_indexes_[child] = next_indexes_[lower];
  }
  void take_base(ShardId shard, const Records& records = {},
                 const TransactionsReply& transactions = {}) {
    create_segment();
    FinishedBase base{{.earlier_segment = {stream, builder_.get_id().sequence - 1}},
                      next_indexes_.at(shard)};
    base.reference.id = {shard, append_entry(shard, {.kind = EntryKind::Marker})};
    BaseWriter writer(catalog_, base.reference.id);
    for (const auto& [key, value] : records) {
      ByteBuffer pairs;
      append_cell_pairs(pairs, get_generation_prefix(shard, 5), key, "f", "b" + value);
      EXPECT_EQ(writer.add_pairs(pairs.get_view()).message, "");
    }
    EXPECT_EQ(writer.finish_base(transactions).message, "");
    create_segment();
    builder_.offer_base(base);
  }
  // Also creates the manifests.
  void create_segment() {
    std::string blocks;
    const SegmentIndex index = builder_.make_index(blocks);
    const SegmentId id = builder_.get_id();
    EXPECT_TRUE(*catalog_.create_object(make_segment_name(id), index, blocks));
    builder_ = SegmentBuilder(stream, table_.get_metadata_shard(), id.sequence + 1);
    builder_.continue_segment(id, index);
    // A new one each time, as after a kill.
    CatalogPool pool(catalog_, 1);
    ManifestWriter writer(pool, stream, state_);
    for (bool has_more = true; has_more;) {
      has_more = *writer.run_step();
    }
  }

  std::vector<std::uint64_t> list_epochs() {
    std::vector<std::uint64_t> epochs;
    const auto names = catalog_.list_names_before(manifest_directory, UINT64_MAX);
    for (const std::string& name : *names) {
      epochs.push_back(to_integer(catalog_.read_object<ManifestIndex>(name)->index.epoch));
    }
    return epochs;
  }
  Records read_records(const CutSelector& cut = {}) {
    const auto reader = ArchiveReader::open_cut({url_, cut});
    EXPECT_EQ(reader.get_status().message, "");
    EXPECT_EQ((*reader)->prepare_reads({}, {""}, [](std::string_view) {}).message, "");
    Records records;
    const auto add_operation = [&](const Operation& operation) {
      if (operation.kind == OperationKind::Set) {
        EXPECT_TRUE(records.emplace(operation.key, operation.value).second) << operation.key;
      }
      return Status();
    };
    for (const ShardId shard : (*reader)->list_shards()) {
      EXPECT_EQ((*reader)->read_shard(0, shard, "", add_operation).message, "");
    }
    return records;
  }
  RequestId make_id() { return {.sequence = ++last_sequence_}; }

  const TemporaryDirectory directory_{memory_directory};
  const std::string url_ = "file://" + directory_.get_path().native();
  ArchiveCatalog catalog_ = std::move(*ArchiveCatalog::open_for_cluster(url_, {ClusterId{7}}));
  ArchiverState state_;
  ShardTable table_{2};
  SegmentBuilder builder_{stream, table_.get_metadata_shard(), 1};
  std::map<ShardId, LogIndex> next_indexes_;
  std::uint64_t last_sequence_ = 0;
  bool is_time_precise_ = true;
  TimeCorrection correction_;
  const std::string kept_key_ = make_key(0);
  const std::string moved_key_ = make_key(1);
  const std::string upper_key_ = make_key(3);
};

TEST_F(ArchivedLogTest, NamesOnlyTheCutsThatEveryShardClosesAfterItsBase) {
  take_base(lower);
  close_all_shards(1);
  take_base(upper);
  close_all_shards(2);
  close_cuts(lower, 3, 3);
  close_cuts(lower, 4, 9);
  create_segment();
  EXPECT_THAT(list_epochs(), ElementsAre(2));

  close_cuts(upper, 5, 7);  // An election has skipped 3 and 4.
  close_cuts(upper, 8, 12);
  create_segment();
  EXPECT_THAT(list_epochs(), ElementsAre(2, 5, 8));
}

TEST_F(ArchivedLogTest, RefusesAChangedOrSkippedEntry) {
  std::string bytes = make_entry_bytes(lower, 10, {.effects = make_effects({{"key", "value"}})});
  EXPECT_THAT(builder_.add_run(lower, {{Term{1}, 10}, Term{1}, bytes}).message,
              HasSubstr("continues at index=11"));
  bytes.back() ^= 1;
  EXPECT_THAT(builder_.add_run(lower, {{Term{1}, 9}, Term{1}, bytes}).message,
              HasSubstr("index=10 of shard 0 is damaged"));
}

TEST_F(ArchivedLogTest, GivesAChildItsShareOfTheParentsBaseAndEntries) {
  const std::string old_key = make_key(1, "old");
  const std::string deleted_key = make_key(1, "deleted");
  take_base(lower, {{kept_key_, "1"}, {moved_key_, "1"}, {old_key, "1"}, {deleted_key, "1"}});
  take_base(upper);
  close_all_shards(1);
  write_records(lower, {{kept_key_, "2"}, {moved_key_, "2"}});
  split_lower_shard();
  EXPECT_THAT(builder_.list_missing_shards(table_), IsEmpty());
  write_records(lower, {{kept_key_, "3"}});
  close_cuts(lower, 2, 2);
  close_cuts(upper, 2, 2);
  write_records(child, {{deleted_key, ""}});
  close_all_shards(3);
  take_base(lower, {{kept_key_, "3"}});
  write_records(child, {{moved_key_, "4"}});
  close_all_shards(4);

  EXPECT_THAT(list_epochs(), ElementsAre(1, 3, 4));
  EXPECT_EQ(read_records({.time_ms = 2999}).size(), 4);
  EXPECT_EQ(read_records({.time_ms = 3000}),
            (Records{{kept_key_, "3"}, {moved_key_, "2"}, {old_key, "1"}}));
  // The parent's earlier base is now only the child's.
  CatalogPool pool(catalog_, 2);
  EXPECT_GT(*prune_archive(pool, Duration::zero()), 0);
  EXPECT_EQ(read_records(), (Records{{kept_key_, "3"}, {moved_key_, "4"}, {old_key, "1"}}));
  EXPECT_EQ(verify_archive(pool, 1, [](std::string_view) {})->size(), 1);
}

TEST_F(ArchivedLogTest, StartsAChildAnewOnlyIfAGapHasItsSplit) {
  take_base(lower, {{moved_key_, "lost"}});
  take_base(upper);
  close_all_shards(1);
  table_.add_split(split_hash);
  EXPECT_THAT(builder_.list_missing_shards(table_), IsEmpty());

  const FinishedBase outdated_base{{{lower, next_indexes_[lower]}}, next_indexes_[lower]};
  builder_.skip_gap(lower, {.end_index = next_indexes_[lower] += 100});
  builder_.offer_base(outdated_base);
  close_cuts(lower, 2, 2);
  EXPECT_THAT(builder_.list_missing_shards(table_), ElementsAre(child));
  builder_.add_shard(table_, child, next_indexes_[child] = 500);
  take_base(child, {{moved_key_, "new"}});
  close_all_shards(3);
  take_base(lower);
  close_all_shards(20);

  EXPECT_THAT(list_epochs(), ElementsAre(1, 20));
  EXPECT_EQ(read_records(), (Records{{moved_key_, "new"}}));
  EXPECT_THAT(select_manifest(catalog_, {.time_ms = 19999}).get_status().message,
              HasSubstr("is in a gap"));
}

TEST_F(ArchivedLogTest, SelectsByNumberButNotByTimeWhatTheNodesCouldNotDate) {
  take_base(lower);
  take_base(upper);
  close_all_shards(1);
  is_time_precise_ = false;
  close_all_shards(2);
  EXPECT_EQ(select_manifest(catalog_, {.time_ms = 1999})->number, 1);
  EXPECT_THAT(select_manifest(catalog_, {.time_ms = 2000}).get_status().message,
              HasSubstr("did not know the time"));
  EXPECT_EQ(select_manifest(catalog_, {.manifest_number = 2})->number, 2);
}

TEST_F(ArchivedLogTest, SelectsNoCutWhoseTimeLaterCutCorrects) {
  take_base(lower);
  take_base(upper);
  for (const std::uint64_t epoch : {1U, 2U, 3U}) {
    close_all_shards(epoch);
  }
  correction_ = {1500, 6500};
  close_all_shards(7);
  for (const std::int64_t time_ms : {1000, 2000, 3000, 6499}) {
    EXPECT_EQ(select_manifest(catalog_, {.time_ms = time_ms})->number, 1) << time_ms;
  }
  EXPECT_EQ(select_manifest(catalog_, {.time_ms = 6500})->number, 3);
  EXPECT_EQ(select_manifest(catalog_, {.time_ms = 7000})->number, 4);
}

// The parameter is true if the lock and the decider's result are in bases.
class ArchivedLockTest : public ArchivedLogTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(InEntriesOrBases, ArchivedLockTest, testing::Bool());

TEST_P(ArchivedLockTest, AppliesALockExactlyFromTheDecidersSuccessToItsDecision) {
  take_base(lower);
  take_base(upper);
  const TransactionId transaction{upper, make_id()};
  const std::string effects = make_effects({{kept_key_, "bought"}});
  const LogIndex lock_index =
      append_entry(lower, {.kind = EntryKind::Prepare,
                           .id = make_id(),
                           .detail = encode_to_string(PrepareDetail{transaction, "", effects})});
  if (GetParam()) {
    take_base(lower, {}, {{{transaction, effects}}});
  }
  close_cuts(lower, 1, 1, lock_index);
  close_cuts(upper, 1, 1);
  const LogIndex result_index =
      append_entry(upper, {.kind = EntryKind::StrongWrite,
                           .id = transaction.request,
                           .detail = encode_to_string(StrongWriteDetail{{}, {lower}}),
                           .effects = make_effects({{upper_key_, "sold"}})});
  if (GetParam()) {
    take_base(upper, {{upper_key_, "sold"}}, {.committed = {transaction}});
  }
  close_cuts(lower, 2, 2, lock_index);
  close_cuts(upper, 2, 2, result_index);
  append_entry(lower, {.kind = EntryKind::Decision,
                       .detail = encode_to_string(DecisionDetail{transaction}),
                       .effects = effects});
  write_records(lower, {{kept_key_, "used"}});
  close_cuts(lower, 3, 3, lock_index);  // As if an unrelated result were as old.
  close_cuts(upper, 3, 3, result_index);
  create_segment();

  EXPECT_THAT(read_records({.manifest_number = 1}), IsEmpty());
  EXPECT_EQ(read_records({.manifest_number = 2}),
            (Records{{kept_key_, "bought"}, {upper_key_, "sold"}}));
  EXPECT_EQ(read_records(), (Records{{kept_key_, "used"}, {upper_key_, "sold"}}));
}

}  // namespace
}  // namespace tandemkv
