#include "runtime/core_choice.h"

#include <gtest/gtest.h>

#include "runtime/machine_claims.h"
#include "runtime/random_seed.h"

namespace tandemkv {
namespace {

MachineSample make_idle_machine(unsigned core_count, std::size_t node_count) {
  MachineSample sample{.node_count = node_count};
  for (unsigned core = 0; core < core_count; ++core) {
    sample.cores.push_back({core});
  }
  return sample;
}

TEST(CoreChoiceTest, TakesTheLowestCoreThatIsNeitherClaimedNorBusy) {
  MachineSample sample = make_idle_machine(5, 2);
  sample.cores[0].is_claimed = true;
  sample.cores[1].free_share = 0.2;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{2, {1, 3, 4}}));
}

TEST(CoreChoiceTest, KeepsItsBusyCoreUntilAnotherProgramCompetesForIt) {
  MachineSample sample = make_idle_machine(3, 1);
  sample.loop_core = 1;
  sample.cores[1].free_share = 0;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{1, {0, 2}}));
  sample.loop_wait_share = 0.3;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{0, {1, 2}}));
  sample.cores[0].free_share = sample.cores[2].free_share = 0;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{std::nullopt, {0, 1, 2}}));
}

TEST(CoreChoiceTest, WalThreadSharesTheLoopCoreOnlyWhileItIsOftenIdle) {
  MachineSample sample = make_idle_machine(2, 1);
  sample.loop_core = 0;
  sample.wal_run_share = 0.1;
  for (const auto& [loop_run_share, expected] :
       {std::pair{0.55, false}, {0.3, true}, {0.55, true}, {0.8, false}}) {
    sample.loop_run_share = loop_run_share;
    EXPECT_EQ(choose_cores(sample), (CoreChoice{0, {1}, expected})) << loop_run_share;
    sample.is_wal_on_loop_core = expected;
  }
}

TEST(CoreChoiceTest, WaitForItsOwnThreadsMovesNoLoop) {
  MachineSample sample = make_idle_machine(3, 1);
  sample.loop_core = 1;
  sample.wal_run_share = 0.15;
  sample.loop_wait_share = 0.2;
  EXPECT_EQ(choose_cores(sample).loop_core, 0);
  sample.sibling_run_share = sample.wal_run_share;
  EXPECT_EQ(choose_cores(sample).loop_core, 1);
  sample.loop_wait_share = 0.4;
  EXPECT_EQ(choose_cores(sample).loop_core, 0);
}

TEST(CoreChoiceTest, LeavesTheLastCoreWithoutAWaitOnceAnotherIsFree) {
  MachineSample sample = make_idle_machine(3, 2);
  sample.loop_core = 2;
  sample.cores[0].is_claimed = true;
  EXPECT_EQ(choose_cores(sample).loop_core, 2);
  sample.may_leave_last_core = true;
  EXPECT_EQ(choose_cores(sample).loop_core, 1);
  sample.cores[1].free_share = 0.2;
  EXPECT_EQ(choose_cores(sample).loop_core, 2);
  sample.loop_core = 1;
  EXPECT_EQ(choose_cores(sample).loop_core, 1);
}

TEST(CoreChoiceTest, DefersAMoveButNotTheFirstChoice) {
  MachineSample sample = make_idle_machine(3, 1);
  sample.defers_move = true;
  EXPECT_EQ(choose_cores(sample).loop_core, 0);
  sample.loop_core = 1;
  sample.loop_wait_share = 0.3;
  EXPECT_EQ(choose_cores(sample).loop_core, 1);
}

TEST(CoreChoiceTest, IgnoresWaitInFirstIntervalOnCore) {
  MachineSample sample = make_idle_machine(3, 1);
  sample.loop_core = 1;
  sample.loop_wait_share = 0.3;
  sample.is_loop_core_new = true;
  EXPECT_EQ(choose_cores(sample).loop_core, 1);
}

TEST(CoreChoiceTest, StaysPinnedAtModerateWaitIfNoCoreIsFree) {
  MachineSample sample = make_idle_machine(3, 1);
  sample.loop_core = 1;
  sample.loop_wait_share = 0.1;
  EXPECT_EQ(choose_cores(sample).loop_core, 0);
  sample.cores[0].free_share = sample.cores[2].free_share = 0;
  EXPECT_EQ(choose_cores(sample).loop_core, 1);
}

TEST(CoreChoiceTest, SharesTheLoopCoreUnlessAThirdOfTheCoresRemains) {
  EXPECT_EQ(choose_cores(make_idle_machine(2, 1)), (CoreChoice{0, {1}}));
  EXPECT_EQ(choose_cores(make_idle_machine(8, 5)), (CoreChoice{0, {1, 2, 3, 4, 5, 6, 7}}));
  EXPECT_EQ(choose_cores(make_idle_machine(8, 6)), (CoreChoice{0, {0, 1, 2, 3, 4, 5, 6, 7}}));
  EXPECT_EQ(choose_cores(make_idle_machine(1, 1)), (CoreChoice{0, {0}}));

  // Nodes with other sets of cores have claimed most of these.
  MachineSample sample = make_idle_machine(4, 1);
  sample.loop_core = 3;
  sample.cores[0].is_claimed = sample.cores[1].is_claimed = true;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{3, {2, 3}}));
}

TEST(CoreChoiceTest, SeparatesWalFromStoreOnSixCoresWhileBothHaveEnough) {
  MachineSample usual_sample = make_idle_machine(6, 5);
  for (const unsigned core : {0, 1, 3, 4}) {
    usual_sample.cores[core].is_claimed = true;
  }
  usual_sample.loop_core = 2;
  usual_sample.loop_run_share = 0.65;
  usual_sample.wal_run_share = 0.09;
  usual_sample.store_run_share = 0.06;
  EXPECT_EQ(choose_cores(usual_sample), (CoreChoice{2, {2, 5}, false, true}));

  MachineSample sample = usual_sample;
  for (const auto& [store_run_share, expected] :
       {std::pair{0.2, false}, {0.1, true}, {0.2, true}, {0.3, false}}) {
    sample.store_run_share = store_run_share;
    sample.separates_wal_from_store = choose_cores(sample).separates_wal_from_store;
    EXPECT_EQ(sample.separates_wal_from_store, expected) << store_run_share;
  }
  sample = usual_sample;
  for (const auto& [loop_run_share, expected] :
       {std::pair{0.9, false}, {0.8, true}, {0.9, true}, {0.93, false}}) {
    sample.loop_run_share = loop_run_share;
    sample.separates_wal_from_store = choose_cores(sample).separates_wal_from_store;
    EXPECT_EQ(sample.separates_wal_from_store, expected) << loop_run_share;
  }
  sample = usual_sample;
  sample.wal_run_share = 0.15;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{2, {2, 5}}));
  sample = usual_sample;
  sample.cores[5].free_share = 0;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{2, {2, 5}}));
  sample = usual_sample;
  sample.loop_run_share = 0.3;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{2, {2, 5}, true}));
}

TEST(CoreChoiceTest, FiveNodesOnFiveCoresTakeOneEach) {
  MachineSample sample = make_idle_machine(5, 5);
  for (CoreSample& core : sample.cores) {
    EXPECT_EQ(choose_cores(sample).loop_core, core.core);
    core.is_claimed = true;
  }
  sample.loop_core = 2;
  sample.cores[2].is_claimed = false;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{2, {2}}));
  sample.loop_run_share = 0.7;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{2, {2}, false, false, true}));
  sample.node_count = 6;
  EXPECT_EQ(choose_cores(sample), (CoreChoice{std::nullopt, {0, 1, 2, 3, 4}}));
}

TEST(MachineClaimsTest, GivesANumberToOneObjectAtATime) {
  const auto number = static_cast<std::int64_t>(make_random_seed() >> 2);
  MachineClaims first;
  {
    MachineClaims second;
    EXPECT_TRUE(first.add_claim(number));
    EXPECT_FALSE(second.add_claim(number));
    EXPECT_FALSE(first.is_claimed_by_other(number));
    first.remove_claim(number);
    EXPECT_TRUE(second.add_claim(number));
    EXPECT_TRUE(first.is_claimed_by_other(number));
  }
  EXPECT_FALSE(first.is_claimed_by_other(number));
}

}  // namespace
}  // namespace tandemkv
