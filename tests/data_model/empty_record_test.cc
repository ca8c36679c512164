// X10: a record without a field has no deadline.

#include "data/footprint.h"
#include "tests/data_model/evaluator_fixture.h"

namespace tandemkv {
namespace {

using namespace std::chrono_literals;

class EmptyRecordTest : public EvaluatorTest {
 protected:
  // Reads the cell, which get_expiry would hide.
  bool has_deadline_cell() {
    run_request(Request().get_expiry("key"));
    const Cell* const cell = cache_.get_record("key").find_deadline();
    return cell != nullptr && !versions_.read_cell(*cell, {}).empty();
  }
  // As release 0.4.0 leaves it.
  void store_stale_deadline() {
    const std::string& effects =
        log_.emplace_back(encode_to_string(Effect{"key", deadline_cell_name, "b5000"}));
    versions_.add_effects(effects, log_.size());
    commit_entries(log_.size());
    write_back_and_evict();
  }
};

TEST_F(EmptyRecordTest, EveryRemovalOfLastFieldDeletesDeadline) {
  const Request value = Request().set_field("key", "field", "1");
  const Request set = Request().add_member("key", "field", "a");
  const Request scores = Request().set_score("key", "field", "a", 1);
  const Request list = Request().push_back("key", "field", "a");
  Range all;
  all.deletes_empty_list = true;
  Range none = all;
  none.limit = 0;
  for (const auto& [creation, removal] : std::vector<std::pair<Request, Request>>{
           {value, Request().delete_field("key", "field")},
           {value, Request().delete_field("key", "field").set_field("other", "field", "1")},
           {value, Request().set_expiry("key", 9s).delete_field("key", "field")},
           {value, Request().delete_field("key", "field").set_expiry("key", 9s)},
           {Request().append_element("key", "field", "a", 3),
            Request().delete_field("key", "field")},
           {set, Request().remove_member("key", "field", "a")},
           {set, Request().pop_range("key", "field", all)},
           {scores, Request().remove_range("key", "field", all)},
           {scores, Request().keep_range("key", "field", none)},
           {list, Request().pop_range("key", "field", all)}}) {
    ASSERT_TRUE(run_request(Request(creation).set_expiry("key", 5s)).is_ok());
    ASSERT_TRUE(has_deadline_cell());
    ASSERT_TRUE(run_request(removal).is_ok());
    EXPECT_FALSE(has_deadline_cell()) << "in the entry at index=" << log_.size();
  }
}

TEST_F(EmptyRecordTest, RecordThatRequestCreatesAndEmptiesHasNoDeadline) {
  run_request(Request().set_field("key", "a", "1").set_expiry("key", 5s).delete_field("key", "a"));
  EXPECT_FALSE(has_deadline_cell());
}

TEST_F(EmptyRecordTest, EmptyReplacementOfRecordThatIsRemovedInStepsHasNoDeadline) {
  step_cell_count_ = 2;
  store_fields(10, "1");
  run_request(Request()
                  .delete_record("key")
                  .set_field("key", "a", "1")
                  .set_expiry("key", 5s)
                  .delete_field("key", "a"));
  EXPECT_FALSE(has_deadline_cell());
}

TEST_F(EmptyRecordTest, RecordWithFieldAfterLastOperationKeepsDeadline) {
  run_request(Request().set_field("key", "a", "1").set_expiry("key", 5s));
  run_request(Request().delete_field("key", "a").set_field("key", "b", "1"));
  EXPECT_TRUE(has_deadline_cell());
  run_request(Request().delete_field("key", "b").require_exists("key", "absent"));
  EXPECT_TRUE(has_deadline_cell());
}

TEST_F(EmptyRecordTest, SearchPassesDeletedFieldsInSlicesAndLoadsStoredOnes) {
  account_.slice_cell_count = 4;
  store_fields(100, "1");
  run_request(Request().set_expiry("key", 5s));
  max_slice_work_ = 1;
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(has_deadline_cell());
    if (index % 30 == 0) {
      commit_entries(log_.size());
      write_back_and_evict();
    }
    run_request(Request().delete_field("key", std::to_string(index)));
  }
  EXPECT_FALSE(has_deadline_cell());
}

TEST_F(EmptyRecordTest, SlidingWindowOfFieldsPassesOverNoDeletedOnes) {
  constexpr int first_index = 1000;
  constexpr int last_index = 3000;
  max_slice_work_ = 1000000;  // So the last slice has all work of a request.
  run_request(Request().set_field("key", std::to_string(first_index), "1").set_expiry("key", 5s));
  for (int index = first_index; index < last_index; ++index) {
    for (const Request& request :
         {Request().set_field("key", std::to_string(index + 1), "1"),
          Request().delete_field("key", std::to_string(index)), Request().get_expiry("key")}) {
      ASSERT_TRUE(run_request(request).is_ok());
      ASSERT_LT(evaluator_.get_slice_work(), 200) << "at index=" << index;
    }
  }
  ASSERT_TRUE(has_deadline_cell());
  run_request(Request().delete_field("key", std::to_string(last_index)));
  EXPECT_FALSE(has_deadline_cell());
}

TEST_F(EmptyRecordTest, AdditionsThatReadDeadlineShareLock) {
  const auto has_conflicting_locks = [](const Request& left, const Request& right) {
    return has_lock_conflict(make_lock_footprint(left.get_operations()),
                             make_lock_footprint(right.get_operations()));
  };
  const Request addition = Request().get_time_to_live("key").add_to_field("key", "a", 1);
  const Request deletion = Request().delete_field("key", "b");
  EXPECT_FALSE(has_conflicting_locks(addition, addition));
  EXPECT_TRUE(has_conflicting_locks(addition, deletion));
  EXPECT_TRUE(has_conflicting_locks(addition, Request().clear_expiry("key")));
  EXPECT_TRUE(
      has_conflicting_locks(Request().get_expiry("key").add_to_field("other", "a", 1), deletion));
}

TEST_F(EmptyRecordTest, StoredDeadlineOfEmptyRecordIsHiddenFromReads) {
  store_stale_deadline();
  const Reply reply = run_request(Request().get_expiry("key").get_time_to_live("key"));
  EXPECT_EQ(reply.results.at(0).get_integer(), std::nullopt);
  EXPECT_EQ(reply.results.at(1).get_integer(), std::nullopt);
}

TEST_F(EmptyRecordTest, FirstWriteDeletesStoredDeadlineOfEmptyRecord) {
  for (const Request& write :
       {Request().set_field("key", "a", "1"), Request().add_to_field("key", "a", 1),
        Request().get_expiry("key").add_member("key", "a", "1").set_field("key", "b", "1")}) {
    store_stale_deadline();
    ASSERT_TRUE(run_request(write).is_ok());
    EXPECT_FALSE(has_deadline_cell());
    run_request(Request().delete_record("key"));
  }
}

TEST_F(EmptyRecordTest, NewDeadlineReplacesStoredOne) {
  store_stale_deadline();
  const Reply reply = run_request(Request()
                                      .set_field("key", "a", "1")
                                      .set_expiry("key", 9s)
                                      .get_expiry("key")
                                      .set_field("key", "b", "1"));
  EXPECT_EQ(reply.results.at(2).get_integer(), 10000);
  EXPECT_EQ(run_request(Request().get_expiry("key")).results.at(0).get_integer(), 10000);
}

TEST_F(EmptyRecordTest, PrepareOfAdditionKeepsDeletionOfStoredDeadline) {
  store_stale_deadline();
  const Request addition = Request().add_to_field("key", "a", 1);
  run_request(addition);
  const Evaluation evaluation = evaluator_.get_evaluation();
  EXPECT_EQ(defer_additions(addition.get_operations(), evaluation.effects, evaluation.additions),
            encode_to_string(Effect{"key", deadline_cell_name, ""}, Effect{"key", "aa", "1"}));
}

}  // namespace
}  // namespace tandemkv
