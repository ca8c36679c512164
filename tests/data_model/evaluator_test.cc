#include "data/evaluator.h"

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <random>

#include "shard/entry.h"
#include "store/store_keys.h"
#include "tests/storage/storage_support.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::HasSubstr;

// One shard's cache and pending versions, with a log that commits on request.
class EvaluatorTest : public testing::Test {
 protected:
  Reply run_request(const Request& request, ReadPoint point = {}) {
    const std::vector<Operation> operations = request.get_operations();
    std::vector<Record*> records;
    for (const Operation& operation : operations) {
      records.push_back(&cache_.get_record(operation.key));
      if (!records.back()->is_complete) {
        cache_.load_record(*records.back(), {}, [](bool /*is_loaded*/) {});
        tasks_.run_all_tasks();
      }
    }
    const Evaluation evaluation =
        evaluator_.evaluate_operations(operations, records, versions_, point, /*time_ms=*/1000);
    last_write_index_ = evaluation.last_write_index;
    if (has_mutation(operations)) {
      const std::string& effects = log_.emplace_back(evaluation.effects);
      versions_.add_effects(effects, log_.size());
      if (evaluation.has_ineffective_mutation) {
        versions_.mark_mutations(operations, log_.size());
      }
    }
    Reply reply;
    reply.results.resize(operations.size());
    EXPECT_TRUE(decode_result(evaluation.outcome, evaluation.result, {}, reply));
    return reply;
  }

  void commit_entries(LogIndex index) {
    for (; commit_index_ < index; ++commit_index_) {
      apply_effects(log_[commit_index_], cache_);
    }
    versions_.release_versions(index);
  }

  void write_back_and_evict() {
    StoreBatch batch;
    cache_.begin_write_back();
    while (!cache_.write_back_records(batch.pairs, 1)) {
    }
    store_->write_batch(std::move(batch), [this, number = account_.open_store_batch++] {
      account_.durable_store_batch = number;
    });
    tasks_.run_all_tasks();
    while (cache_.evict_records(100)) {
    }
  }

  std::optional<std::string> read_field(std::string_view field, ReadPoint point = {}) {
    return run_request(Request().get_field("key", field), point).results[0].value;
  }

  TaskQueue tasks_;
  SimulatedStorage storage_{{.schedule = tasks_.get_schedule_function()}};
  std::unique_ptr<RecordStore> store_ = storage_.open_store();
  CacheAccount account_;
  CellCache cache_{*store_, account_, get_generation_prefix(ShardId{0}, 0), true};
  PendingVersions versions_{cache_};
  Evaluator evaluator_;
  std::deque<std::string> log_;
  LogIndex commit_index_ = 0;
  LogIndex last_write_index_ = 0;
};

TEST_F(EvaluatorTest, AppliesNothingIfALaterConditionFails) {
  const Reply reply = run_request(
      Request().increment_field("key", "coins", -5).require_at_least("key", "coins", 0));
  EXPECT_EQ(reply.status.code, ErrorCode::ConditionFailed);
  EXPECT_EQ(reply.failed_operation_index, 1);
  EXPECT_EQ(read_field("coins"), std::nullopt);
}

TEST_F(EvaluatorTest, NamesTheFieldOfATypeErrorOrOverflow) {
  run_request(Request().set_field("key", "name", "x").set_integer("key", "large", INT64_MAX));
  EXPECT_THAT(run_request(Request().increment_field("key", "name", 1)).status.message,
              HasSubstr("\"name\" of key \"key\" is not an integer"));
  EXPECT_THAT(run_request(Request().append_element("key", "name", "x", 3)).status.message,
              HasSubstr("is not a list"));
  EXPECT_THAT(run_request(Request().increment_field("key", "large", 1)).status.message,
              HasSubstr("would overflow"));
  EXPECT_EQ(read_field("large"), std::to_string(INT64_MAX));
}

TEST_F(EvaluatorTest, LimitsTheDeletedFieldsThatOneRequestVisits) {
  Request writes;
  Request counts;
  for (std::size_t index = 0; index < max_operation_count; ++index) {
    writes.set_field("key", std::to_string(index), "value");
    counts.count_prefix("key", "");
  }
  run_request(writes);
  run_request(Request().delete_record("key"));
  commit_entries(2);
  EXPECT_THAT(run_request(counts).status.message,
              testing::ContainsRegex("operation 2049: .* 8388608 recently deleted fields"));

  write_back_and_evict();
  EXPECT_TRUE(run_request(counts).is_ok());
}

TEST_F(EvaluatorTest, ReadsTheVersionOfEachReadPoint) {
  for (const char* value : {"1", "2", "3"}) {
    run_request(Request().set_field("key", "field", value));
  }
  commit_entries(1);
  EXPECT_EQ(read_field("field", {1}), "1");
  EXPECT_EQ(read_field("field", {2}), "2");
  EXPECT_EQ(read_field("field", {1, std::vector<LogIndex>{3}}), "3");
}

TEST_F(EvaluatorTest, DependsOnTheFootprintOfAFailedWrite) {
  run_request(Request().require_exists("key", "absent").set_field("key", "item:1", "sword"));
  run_request(Request().get_prefix("key", "item:"));
  EXPECT_EQ(last_write_index_, 1);
  run_request(Request().get_field("key", "coins").set_field("key", "item:1", "axe"));
  EXPECT_EQ(last_write_index_, 0);
}

TEST_F(EvaluatorTest, CompletedDeletionHidesAFieldThatAPendingEntryDeleted) {
  run_request(Request().set_field("key", "field", "1"));
  commit_entries(1);
  run_request(Request().delete_field("key", "field"));
  run_request(Request().delete_record("key"));
  EXPECT_EQ(read_field("field", {1, std::vector<LogIndex>{3}}), std::nullopt);
}

TEST_F(EvaluatorTest, KeepsListsRightThroughResizesCommitsAndEviction) {
  std::mt19937_64 random(1);
  std::deque<std::string> expected_elements;
  for (int step = 0; step < 20000; ++step) {
    const auto capacity = static_cast<std::int64_t>(random() % 8 == 0 ? 1 + random() % 9 : 5);
    if (const auto choice = random() % 40; choice == 0) {
      run_request(random() % 2 == 0 ? Request().delete_record("key")
                                    : Request().delete_field("key", "list"));
      expected_elements.clear();
    } else if (choice < 4) {
      run_request(Request().add_operation({OperationKind::TrimList, "key", "list", {}, capacity}));
    } else {
      expected_elements.push_back(std::to_string(step));
      run_request(Request().append_element("key", "list", expected_elements.back(), capacity));
    }
    while (std::ssize(expected_elements) > capacity) {
      expected_elements.pop_front();
    }
    commit_entries(std::max<LogIndex>(commit_index_, log_.size() - random() % 2));
    if (random() % 5 == 0) {
      write_back_and_evict();
    }
    ASSERT_THAT(run_request(Request().get_field("key", "list")).results[0].elements,
                ElementsAreArray(expected_elements))
        << "step=" << step;
  }
  EXPECT_GT(account_.load_count, 1000);

  run_request(Request().set_field("key", "list", "bytes"));
  commit_entries(log_.size());
  write_back_and_evict();
  EXPECT_EQ(account_.total_bytes, 0);
  EXPECT_THAT(run_request(Request().get_record("key")).results[0].fields,
              ElementsAre(Field{"list", false, "bytes"}));
  EXPECT_EQ(cache_.get_record("key").cells.get_first_chunk().size(), 1)
      << "an element was not deleted";
}

TEST_F(EvaluatorTest, RecordOfManyChunksMatchesAMap) {
  constexpr std::size_t field_count = 8 * CellList::max_chunk_cell_count;
  std::mt19937 random(1);
  std::map<std::string, std::string> expected_values;
  for (int step = 0; step < 40; ++step) {
    Request request;
    for (int index = 0; index < 1000; ++index) {
      // Half of the names differ only beyond the prefix that a cell stores inline.
      const std::string field =
          std::to_string(random() % field_count).insert(0, random() % 2 * 20, 'x');
      request.set_field("key", field, expected_values[field] = std::to_string(step));
    }
    // Deleting a range empties whole chunks, the first one included.
    auto item = expected_values.lower_bound(step % 2 == 0 ? "" : std::to_string(random() % 10));
    for (int index = 0; step % 5 == 4 && index < 2500 && item != expected_values.end(); ++index) {
      request.delete_field("key", item->first);
      item = expected_values.erase(item);
    }
    ASSERT_TRUE(run_request(request).is_ok());
    commit_entries(log_.size());
    // A pinned record is written back, but not evicted and loaded again.
    RecordPins pins;
    if (step % 3 != 0) {
      pins.pin_record(cache_.get_record("key"));
    }
    write_back_and_evict();
    std::vector<Field> expected_fields;
    expected_fields.reserve(expected_values.size());
    for (const auto& [field, value] : expected_values) {
      expected_fields.push_back({field, false, value});
      ASSERT_EQ(read_field(field), value) << "step=" << step;
    }
    ASSERT_TRUE(run_request(Request().get_record("key")).results[0].fields == expected_fields)
        << "step=" << step;
  }
  EXPECT_GT(expected_values.size(), 3 * CellList::max_chunk_cell_count);
  EXPECT_LE(cache_.get_record("key").cells.get_first_chunk().size(),
            CellList::max_chunk_cell_count);
}

TEST_F(EvaluatorTest, RepeatedRecordDeletionWritesEachOldFieldOnce) {
  Request creation;
  Request deletions;
  for (int index = 0; index < 1000; ++index) {
    creation.set_field("key", std::to_string(index), "value");
    deletions.set_field("key", "new", "value").delete_record("key");
  }
  run_request(creation);
  commit_entries(1);
  run_request(deletions);
  EXPECT_LT(log_.back().size(), 10 * log_.front().size());
  EXPECT_THAT(run_request(Request().get_record("key")).results[0].fields, ElementsAre());
}

}  // namespace
}  // namespace tandemkv
