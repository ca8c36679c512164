#include <gtest/gtest.h>

#include <map>
#include <random>

#include "common/size_classes.h"
#include "store/record.h"

namespace tandemkv {
namespace {

TEST(SizeClassTest, ClassesAreConsecutiveAndWasteLessThanAQuarter) {
  for (std::size_t size = 1; size < 100'000; ++size) {
    const SizeClass size_class = get_size_class(size);
    ASSERT_GE(size_class.byte_count, size);
    ASSERT_LT(size_class.byte_count, size + std::max<std::size_t>(16, size / 4 + 1));
    ASSERT_EQ(get_size_class(size + 1).index,
              size_class.index + (size == size_class.byte_count ? 1 : 0));
  }
}

TEST(NamePrefixTest, TagAndSuffixEqualTheJoinedName) {
  for (std::string name = "f"; name.size() < 20; name += static_cast<char>(0x78 + name.size())) {
    EXPECT_EQ(NamePrefix('f', std::string_view(name).substr(1)), NamePrefix(name));
    EXPECT_EQ(Cell(name, "").get_prefix(), NamePrefix(name));
  }
}

TEST(CellHintsTest, GuessesRecentCellsOfALargeRecordAlsoAfterTheyMove) {
  CellList cells;
  for (int number = 0; number < 300; ++number) {
    cells.insert_cell("fitem:" + std::to_string(number), "b");
  }
  const std::array<std::string_view, 3> names = {"fcoins", "fexperience", "fitem:150"};
  for (const std::string_view new_name : {"fa", "fb"}) {
    for (const std::string_view name : names) {
      cells.insert_cell(name, "b");
    }
    cells.insert_cell(new_name, "b");
    for (const std::string_view name : names) {
      ASSERT_EQ(cells.find_cell(name)->get_name(), name);
    }
    for (const std::string_view name : names) {
      EXPECT_EQ(cells.guess_cell(NamePrefix(name))->get_name(), name);
    }
  }
}

class CellListTest : public testing::TestWithParam<std::size_t> {};

// The sizes lie on both sides of the limits of short names, short values and small blocks.
TEST_P(CellListTest, MatchesReferenceModel) {
  std::mt19937_64 random(1);
  std::vector<std::string> names(GetParam(), "f");
  for (std::string& name : names) {
    name.append(random() % 18, '\0');
    name += std::to_string(random() % GetParam()).substr(random() % 2);
  }
  names.front() = deadline_cell_name;
  constexpr std::array<std::size_t, 6> base_sizes = {0, 7, 14, 200, 3570, 5000};
  Record record("key");
  std::map<std::string, std::string> expected_cells;
  for (int step = 0; step < 20'000; ++step) {
    const std::string& name = names[random() % names.size()];
    const Cell* const old_cell = record.cells.find_cell(name);
    ASSERT_EQ(old_cell != nullptr, expected_cells.contains(name));
    ASSERT_EQ(record.find_deadline() != nullptr, expected_cells.contains(names.front()));
    std::string& value = expected_cells[name];
    ASSERT_EQ(old_cell != nullptr ? old_cell->get_value() : "", value);

    value.assign(base_sizes[random() % base_sizes.size()] + random() % 20, static_cast<char>(step));
    if (const auto [cell, is_new] = record.cells.insert_cell(name, value); !is_new) {
      cell.set_value(value);
    }
    if (random() % names.size() == 0) {
      auto expected_cell = expected_cells.begin();
      record.cells.update_cells(
          "", [] { return true; },
          [&](const Cell& cell) {
            EXPECT_EQ(cell.get_name(), expected_cell->first);
            EXPECT_EQ(cell.get_value(), expected_cell->second);
            const bool is_kept = random() % 4 != 0;
            expected_cell =
                is_kept ? std::next(expected_cell) : expected_cells.erase(expected_cell);
            return is_kept;
          });
      ASSERT_EQ(expected_cell, expected_cells.end());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(NameCounts, CellListTest, testing::Values(2, 24, 3000));

}  // namespace
}  // namespace tandemkv
