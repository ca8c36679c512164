# A promotion omits writes without a warning

A model-labelled tester found it by hand. It has no script.

**How it showed.** With one of two archivers paused, a promotion without an option exited with 0, and lacked 7,842 acknowledged trades. The repeat of a failed promotion did not name a damaged segment.

**Cause.** Only incomplete cuts caused a warning, and only at the end of the command that had chosen the cut.

**Fix.** That command warns before it stores the cut, and also if the cut precedes the fence. It costs nothing.

**Test.** `test_a_promotion_warns_before_it_serves_a_cut_that_precedes_the_fence`.
