#include "data/evaluator.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "data/record_deletion.h"
#include "shard/state/entry.h"
#include "store/store_keys.h"
#include "tests/data_model/evaluator_fixture.h"
#include "tests/support/reference_record.h"

namespace tandemkv {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::HasSubstr;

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

TEST_F(EvaluatorTest, LimitsScannedFieldsInReplay) {
  constexpr std::size_t field_count = 1024;
  store_fields(field_count, "1");
  Request request;
  for (std::size_t count = 0; count <= max_scanned_field_count; count += field_count) {
    request.count_prefix("key", "");
  }
  is_replay_ = true;

  EXPECT_EQ(run_request(request.set_field("other", "f", "1")).status.code,
            ErrorCode::InvalidArgument);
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

TEST_F(EvaluatorTest, LoadsUsualAccountWithOneRead) {
  store_fields(1000, std::string(30, 'v'));
  EXPECT_EQ(run_request(Request().get_record("key")).results[0].fields.size(), 1000);
  EXPECT_EQ(account_.load_count, 1);
}

TEST_F(EvaluatorTest, LoadsOnlyNeededPartsOfLargeRecord) {
  store_fields(100'000, "value");
  EXPECT_EQ(read_field("77777"), "value");
  EXPECT_EQ(read_field("777777"), std::nullopt);
  EXPECT_EQ(account_.load_count, 2);
  EXPECT_EQ(run_request(Request().count_prefix("key", "55")).results[0].value, "1111");
  EXPECT_EQ(account_.load_count, 4);
  EXPECT_LT(account_.total_bytes, 200'000);
}

// Each request is interrupted at almost every step, by its work limit or by a load.
TEST_F(EvaluatorTest, MatchesReferenceWithSmallSlicesLoadsAndDeletionSteps) {
  using enum OperationKind;
  std::mt19937 random(1);
  ReferenceRecord expected_record;
  for (int step = 0; step < 6000; ++step) {
    max_slice_work_ = random() % 30;
    account_.slice_cell_count = 1 + random() % 4;
    step_cell_count_ = 1 + random() % 12;
    Request request;
    std::vector<OperationResult> expected_results(1 + random() % 12);
    for (OperationResult& expected_result : expected_results) {
      constexpr std::array kinds = {Set,    Set,    DeleteField, Append,   Append,
                                    Append, Append, Get,         GetPrefix};
      const OperationKind kind = random() % 80 == 0 ? DeleteRecord : kinds[random() % kinds.size()];
      const std::string field = std::to_string(random() % 3 * 10 + random() % 3)
                                    .substr(0, kind == GetPrefix ? random() % 2 : 2);
      const std::string value = std::to_string(random());
      const bool has_bytes = expected_record.contains(field) && !expected_record[field].is_list;
      const Operation operation{
          kind == Append && has_bytes ? DeleteField : kind, "key", field, value,
          static_cast<std::int64_t>(random() % 4 == 0 ? 1 + random() % 9 : 3)};
      request.add_operation(operation);
      apply_operation(operation, expected_record, expected_result);
    }
    ASSERT_TRUE(run_request(request).results == expected_results) << "step=" << step;
    commit_entries(std::max<LogIndex>(commit_index_ + 1, log_.size() + random() % 2) - 1);
    if (random() % 3 == 0) {
      write_back_and_evict();
    }
    if (step % 20 == 0) {
      read_field("0");  // It finishes a deletion.
      commit_entries(log_.size());
      write_back_and_evict();
      std::size_t expected_cell_count = expected_record.size();
      for (const auto& [name, field] : expected_record) {
        expected_cell_count += field.elements.size();
      }
      ASSERT_EQ(count_stored_cells(), expected_cell_count) << "step=" << step;
    }
  }
}

TEST_F(EvaluatorTest, ResizesTrimsAndDeletesFullListWithFewEffects) {
  std::deque<std::string> expected_elements;
  const auto append_elements = [&](int element_count, std::int64_t capacity) {
    Request request;
    for (int index = 0; index < element_count; ++index) {
      request.append_element(
          "key", "list", expected_elements.emplace_back(fmt::format("{}:{}", log_.size(), index)),
          capacity);
    }
    run_request(request);
    expected_elements.erase(
        expected_elements.begin(),
        expected_elements.end() - std::min(capacity, std::ssize(expected_elements)));
    commit_entries(log_.size());
    write_back_and_evict();
    ASSERT_TRUE(std::ranges::equal(
        run_request(Request().get_field("key", "list")).results[0].elements, expected_elements));
    ASSERT_EQ(count_stored_cells(), expected_elements.size() + 1);
  };
  append_elements(70'000, 60'000);
  append_elements(1, max_list_capacity);
  EXPECT_LT(log_.back().size(), 100);
  append_elements(100'000, max_list_capacity);  // The overflow ring wraps.
  append_elements(1, 50'000);
  EXPECT_LT(log_.back().size(), 100);
  run_request(Request()
                  .add_operation({OperationKind::TrimList, "key", "list", {}, 40'000})
                  .delete_field("key", "list"));
  EXPECT_LT(log_.back().size(), 100);
  commit_entries(log_.size());
  write_back_and_evict();
  EXPECT_EQ(count_stored_cells(), 0);
}

TEST_F(EvaluatorTest, ReadsAnyOfManyPendingVersionsInFewSteps) {
  constexpr LogIndex entry_count = 20'000;
  const auto read_counter = [&](ReadPoint point) {
    const std::uint64_t step_count = versions_.get_search_step_count();
    const Reply reply = run_request(Request().get_field("key", "count"), point);
    EXPECT_LT(versions_.get_search_step_count() - step_count, 200);
    return reply.results.at(0).get_integer();
  };
  // Every third entry marks the cell without an effect. Commits follow at half of the rate.
  for (LogIndex index = 1; index <= entry_count; ++index) {
    run_request(index % 3 == 0
                    ? Request().require_absent("key", "count").set_field("key", "count", "0")
                    : Request().set_field("key", "count", std::to_string(index)));
    commit_entries(index / 2);
  }
  const auto get_value = [](LogIndex index) { return index % 3 == 0 ? index - 1 : index; };
  for (LogIndex index = entry_count / 2; index <= entry_count - 10 && !HasFailure(); ++index) {
    EXPECT_EQ(read_counter({index}), get_value(index));
    const LogIndex later_index = (index + entry_count) / 6 * 3;
    const std::array completed_indexes = {later_index - 1, later_index + 3, index - 1};
    EXPECT_EQ(read_counter({index, completed_indexes}), later_index - 1);
  }
}

}  // namespace
}  // namespace tandemkv
