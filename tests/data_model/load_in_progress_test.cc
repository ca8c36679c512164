#include "tests/data_model/evaluator_fixture.h"

namespace tandemkv {
namespace {

// U3. The scan may have read an older value, which only the cached cell overrides.
TEST_F(EvaluatorTest, UnloadsNoCellDuringScanOfNeighbors) {
  store_fields(1, "old");
  ASSERT_EQ(read_field("0"), "old");
  Record& record = cache_.get_record("key");
  cache_.load_neighbors({&record}, SIZE_MAX, [] {});
  cache_.unload_cells(record, overflow_cell_prefix, cell_name_end);
  EXPECT_NE(record.cells.find_cell("f0"), nullptr);
  tasks_.run_all_tasks();
  cache_.unload_cells(record, overflow_cell_prefix, cell_name_end);
  EXPECT_EQ(record.cells.find_cell("f0"), nullptr);
}

}  // namespace
}  // namespace tandemkv
