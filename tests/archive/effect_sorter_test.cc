#include "archive/reader/effect_sorter.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "store/store_keys.h"

namespace tandemkv {
namespace {

// The parameter is buffer_bytes. The smallest makes two levels of merges, and the largest one run
// of many blocks.
class EffectSorterTest : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(Buffers, EffectSorterTest, testing::Values(4000, 1 << 19, 1 << 30));

TEST_P(EffectSorterTest, KeepsTheLastValueOfEachCellWithinAnyPrefix) {
  const std::unique_ptr<RunFile> file = std::move(*RunFile::create_file());
  EffectSorter sorter(*file, GetParam());
  std::map<std::pair<std::string, std::string>, std::string> expected_cells;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int number = 0; number < 30000; ++number) {
    const std::string key = fmt::format("key:{}", random() % 1500);
    std::string name;
    make_element_cell_name(name, "list", random() % 8);
    if (number % 20 == 0) {
      const SlotRange range{2, 3};
      ASSERT_TRUE(sorter.add_effect({key, "rlist", encode_to_string(range)}).is_ok());
      for (const std::uint32_t slot : {2, 3, 4}) {
        expected_cells[{key, std::string(make_element_cell_name(name, "list", slot))}] = "";
      }
    } else {
      const std::string value = number % 7 == 0 ? "" : fmt::format("b{:200}", number);
      ASSERT_TRUE(sorter.add_effect({key, name, value}).is_ok());
      expected_cells[{key, name}] = value;
    }
  }
  ASSERT_TRUE(sorter.flush_buffer().is_ok());

  for (const std::string_view prefix : {"", "key:1", "key:77", "key:999", "a", "z"}) {
    using Cell = std::pair<std::pair<std::string, std::string>, std::string>;
    const KeyRange range = get_key_prefix_range(archived_generation_prefix, prefix);
    std::vector<PairSource> sources;
    sorter.append_sources(range, sources);
    std::vector<Cell> cells;
    const Status status = merge_pairs(sources, range, [&](const StorePair& pair) {
      const std::string name(pair.key.substr(get_record_prefix_size(pair.key)));
      cells.push_back({{get_record_key(pair.key), name}, std::string(pair.value)});
      return Status();
    });
    std::vector<Cell> selected_cells(expected_cells.begin(), expected_cells.end());
    std::erase_if(selected_cells,
                  [&](const Cell& cell) { return !cell.first.first.starts_with(prefix); });
    EXPECT_EQ(status.message, "");
    EXPECT_TRUE(cells == selected_cells) << "prefix=" << prefix;
  }
}

}  // namespace
}  // namespace tandemkv
