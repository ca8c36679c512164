#include <gmock/gmock.h>

#include <cmath>

#include "checker/collection_model.h"
#include "data/changes.h"
#include "simulator/collection_requests.h"
#include "tests/data_model/evaluator_fixture.h"
#include "wire/collection_arguments.h"

namespace tandemkv {
namespace {

using testing::HasSubstr;

class CollectionTest : public EvaluatorTest {
 protected:
  void evict_record() {
    commit_entries(log_.size());
    write_back_and_evict();
  }

  void add_scores(int member_count) {
    for (int member = 0; member < member_count;) {
      Request request;
      do {
        request.set_score("key", "scores", fmt::format("player:{}", member),
                          member * 7919 % member_count);
      } while (++member % 4000 != 0 && member < member_count);
      ASSERT_TRUE(run_request(request).is_ok());
    }
  }
};

using ModelFields = checker::CollectionModel::Fields;

// As a subscriber would, by the comments of ChangeKind.
void apply_change(const Change& change, ModelFields& fields) {
  using enum ChangeKind;
  if (change.kind == DeleteRecord) {
    return fields.clear();
  }
  if (change.kind == DeleteField) {
    fields.erase(change.field);
    return;
  }
  checker::CollectionModel::ModelField& field = fields[change.field];
  std::vector<CollectionItem>& items = field.items;
  if (change.kind == Set) {
    field = {.bytes = change.value};
  } else if (change.kind == Append || change.kind == TrimList) {
    if (change.kind == Append) {
      items.push_back({change.value});
    }
    items.erase(items.begin(), items.end() - std::min(std::ssize(items), change.integer));
  } else if (change.kind == SetElement || change.kind == RemoveElement) {
    if (!std::exchange(field.is_numbered, true)) {
      for (std::int64_t number = 0; CollectionItem & item : items) {
        item.sequence_number = ++number;
      }
    }
    std::erase_if(items, [&](const auto& item) { return item.sequence_number == change.integer; });
    if (change.kind == SetElement) {
      items.insert(
          std::ranges::lower_bound(items, change.integer, {}, &CollectionItem::sequence_number),
          {.value = change.value, .sequence_number = change.integer});
    }
  } else {
    std::erase_if(items, [&](const auto& item) { return item.value == change.value; });
    if (change.kind != RemoveMember) {
      items.push_back({change.value, change.score});
      std::ranges::sort(items, {},
                        [](const auto& item) { return std::tie(item.score, item.value); });
    }
  }
}

void apply_entry(std::string_view entry, ModelFields& fields) {
  std::vector<Effect> effects;
  visit_effects(entry, [&](const Effect& effect, bool) { effects.push_back(effect); });
  std::vector<ChangeView> views;
  describe_effects(effects, views);
  std::vector<Change> changes;
  copy_changes(views, changes);
  for (const Change& change : changes) {
    apply_change(change, fields);
  }
}

std::vector<std::string> format_fields(const ModelFields& fields) {
  std::vector<std::string> lines;
  for (const auto& [name, field] : fields) {
    lines.push_back(name + "=" + field.bytes);
    for (const CollectionItem& item : field.items) {
      lines.push_back(fmt::format("{}: {} {}", name, item.value, item.score + 0.0));
    }
  }
  return lines;
}

class CollectionModelTest : public CollectionTest, public testing::WithParamInterface<int> {};

TEST_P(CollectionModelTest, MatchesTheModelDespiteSlicesAndEviction) {
  simulator::Random random(GetParam());
  simulator::CollectionRequests generator{random, "key", random.draw_item({6, 60, 600}),
                                          random.draw_item<std::size_t>({0, 700})};
  max_slice_work_ = random.draw_item({1, 40, 2048});
  step_cell_count_ = random.draw_item({5, 4096});
  account_.slice_cell_count = random.draw_item({1, 7, 1024});
  account_.large_value_bytes = 3;
  checker::CollectionModel model;
  ModelFields subscriber_fields;
  for (int step = 0; step < 300; ++step) {
    Request request;
    for (int count = random.draw_item({0, 0, 0, 25}); count > 0; --count) {
      generator.add_insertion(request);
    }
    for (auto count = random.draw_integer(1, 6); count > 0; --count) {
      random.draw_boolean(0.5) ? generator.add_mutation(request) : generator.add_read(request);
    }
    const Reply expected = model.run_request(request);
    const Reply actual = run_request(request);
    ASSERT_EQ(actual.status.code, expected.status.code)
        << "step=" << step << ": " << actual.status.message;
    for (std::size_t index = 0; index < expected.results.size(); ++index) {
      ASSERT_TRUE(actual.results[index] == expected.results[index])
          << "step=" << step << " index=" << index
          << " kind=" << static_cast<int>(request.get_operations()[index].kind);
    }
    if (has_mutation(request.get_operations())) {
      apply_entry(log_.back(), subscriber_fields);
      ASSERT_EQ(format_fields(subscriber_fields), format_fields(model.get_fields()))
          << "step=" << step;
    }
    if (random.draw_boolean(0.1)) {
      evict_record();
    }
  }
  for (const auto& [name, field] : model.get_fields()) {
    run_request(Request().delete_field("key", name));
  }
  evict_record();
  EXPECT_EQ(count_stored_cells(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CollectionModelTest, testing::Range(0, 40));

TEST_F(CollectionTest, LoadsAndLogsLittleOfALargeSortedSet) {
  add_scores(20'000);
  evict_record();
  const Reply reply =
      run_request(Request()
                      .set_score("key", "scores", "player:7", 1e9)
                      .get_rank("key", "scores", "player:1")
                      .get_range("key", "scores", Range::select_first(100, Direction::Descending)));
  EXPECT_EQ(reply.results[1].get_integer(), 7919);
  ASSERT_EQ(reply.results[2].items.size(), 100);
  EXPECT_EQ(reply.results[2].items[0].value, "player:7");
  EXPECT_EQ(reply.results[2].items[99].score, 19'901);
  EXPECT_LT(log_.back().size(), 2000);
  EXPECT_LT(account_.total_bytes, 150'000);
}

TEST_F(CollectionTest, DeletesASetBeyondTheRemovalLimitOnlyWithItsRecord) {
  add_scores(max_removed_item_count + 1);
  EXPECT_THAT(run_request(Request().delete_field("key", "scores")).status.message,
              HasSubstr("exceeds the limit of 65536"));
  EXPECT_TRUE(run_request(Request().delete_record("key").add_member("key", "scores", "a")).is_ok());
  EXPECT_EQ(run_request(Request().get_field("key", "scores")).results[0].items.size(), 1);
  evict_record();
  EXPECT_EQ(count_stored_cells(), 3);
}

TEST_F(CollectionTest, LimitsRemovalInReplay) {
  add_scores(max_removed_item_count + 1);
  is_replay_ = true;
  EXPECT_THAT(run_request(Request().delete_field("key", "scores")).status.message,
              HasSubstr("exceeds the limit of 65536"));
}

TEST_F(CollectionTest, LimitsBytesOfRemovedMembers) {
  constexpr std::int64_t member_count = 4500;
  for (int index = 0; index < member_count;) {
    Request request;
    do {
      request.add_member("key", "posts", fmt::format("{:04000}", index));
    } while (++index % 500 != 0);
    ASSERT_TRUE(run_request(request).is_ok());
  }
  EXPECT_THAT(run_request(Request().delete_field("key", "posts")).status.message,
              HasSubstr("exceed 16777216 bytes"));
  EXPECT_EQ(run_request(Request().get_size("key", "posts")).results[0].get_integer(), member_count);
  EXPECT_TRUE(
      run_request(Request().remove_range("key", "posts", Range::select_first(4000))).is_ok());
  EXPECT_TRUE(run_request(Request().delete_field("key", "posts")).is_ok());
}

TEST_F(CollectionTest, LoadsFewFieldsForTheLastPageOfALargeRecord) {
  for (int index = 0; index < 40'000;) {
    Request request;
    do {
      request.set_field("key", fmt::format("mail:{:08}", index), "text");
    } while (++index % 4000 != 0);
    run_request(request);
  }
  evict_record();
  Range range = Range::select_first(20, Direction::Descending);
  for (const char* expected_name : {"mail:00039999", "mail:00039979"}) {
    const OperationResult page =
        run_request(Request().get_field_range("key", "mail:", range)).results[0];
    ASSERT_EQ(page.fields.size(), 20);
    EXPECT_EQ(page.fields[0].name, expected_name);
    range.set_cursor(page.value.value());
  }
  EXPECT_LT(account_.total_bytes, 40'000 * Cell("fmail:00000000", "btext").get_memory_bytes() / 4);
}

TEST_F(CollectionTest, LoadsManyElementsAtOnceWhenReadingAListBackwards) {
  constexpr int element_count = 2000;
  for (int index = 0; index < element_count + 100; ++index) {  // The ring wraps around.
    const std::string element = std::to_string(index);
    run_request(Request()
                    .append_element("key", "ring", element, element_count)
                    .push_back("key", "numbered", element, element_count));
  }
  const auto run_cold_request = [&](const Request& request) {
    evict_record();
    const std::uint64_t old_load_count = account_.load_count;
    const OperationResult result = run_request(request).results.at(0);
    EXPECT_LT(account_.load_count - old_load_count, element_count / 8);
    return result;
  };
  for (const char* field : {"ring", "numbered"}) {
    const OperationResult page =
        run_cold_request(Request().get_range("key", field, {.direction = Direction::Descending}));
    ASSERT_EQ(page.items.size(), element_count);
    EXPECT_EQ(page.items.back().value, "100");
    EXPECT_EQ(run_cold_request(Request().remove_elements("key", field, "100", -1)).get_integer(),
              1);
  }
}

TEST_F(CollectionTest, PushesSeveralElementsLikeSinglePushesDespiteSlicesAndEviction) {
  max_slice_work_ = 1;
  ModelFields fields;  // As a subscriber sees them.
  std::vector<std::string> expected_elements;
  for (std::size_t count = 0; count < 100; ++count) {
    const bool is_front = count % 3 == 0;
    std::vector<std::string> elements;
    while (elements.size() <= count % max_pushed_element_count) {
      elements.push_back(std::to_string(expected_elements.size()));
      expected_elements.insert(is_front ? expected_elements.begin() : expected_elements.end(),
                               elements.back());
    }
    const std::vector<std::string_view> views(elements.begin(), elements.end());
    const Reply reply = run_request(Request().add_operation(
        {OperationKind::PushElements, "key", "", encode_elements(views), is_front ? 1 : 0}));
    ASSERT_EQ(reply.results[0].get_integer(), std::ssize(expected_elements));
    apply_entry(log_.back(), fields);
    evict_record();
  }
  EXPECT_EQ(run_request(Request().get_field("key", "")).results[0].elements, expected_elements);
  EXPECT_TRUE(std::ranges::equal(fields[""].items, expected_elements, {}, &CollectionItem::value));
}

TEST_F(CollectionTest, RejectsInvalidArguments) {
  const auto find_error = [](const Request& request) {
    std::vector<Operation> operations;
    return decode_operations(request.get_encoded_operations(), operations).message;
  };
  EXPECT_THAT(find_error(Request().set_score("k", "f", "m", NAN)), HasSubstr("not a number"));
  EXPECT_THAT(find_error(Request().set_score("k", "f", "m", 1, 3)), HasSubstr("flags=3"));
  EXPECT_THAT(find_error(Request().add_member("k", "f", std::string(4097, 'm'))),
              HasSubstr("4097"));
  EXPECT_THAT(find_error(Request().get_range("k", "f", Range::select_first(-1))),
              HasSubstr("limit=-1"));
  EXPECT_THAT(find_error(Request().add_operation({OperationKind::GetRange, "k", "f", "x"})),
              HasSubstr("malformed"));
  for (const auto& [field, value] :
       {std::pair("", std::string()), std::pair("", std::string("\2a")),
        std::pair("", std::string(max_pushed_element_count + 1, '\0')),
        std::pair("f", std::string("\1a"))}) {
    EXPECT_THAT(
        find_error(Request().add_operation({OperationKind::PushElements, "k", field, value})),
        HasSubstr("1 to 16 elements"));
  }
}

}  // namespace
}  // namespace tandemkv
