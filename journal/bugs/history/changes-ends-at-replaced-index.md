# `changes` ended at an index that a replay had given to another write

**Found by** a model-labelled tester, by reading. Release 0.3.3 has the same rule.

**Symptom.** The command omitted a write that was acknowledged before its start, and reported success.

**Cause.** The reader took its end from a leader whose last entry, a fast write, had not committed. That leader failed. The replay first ran writes that only witnesses had, so the acknowledged one got a later index.
Only a page from the next serving leader moved the end. A page from a follower, or from the leader during its replay, could pass the old end first.

**Fix.** A cursor that reaches an entry of a later term cancels the end (Y5), so the reader needs a confirmed leader of that term or a later one.

**Rejected.** Taking the end only from a commit index: the reader would have to wait for the first last index to commit, and so needs the same test of its term.

**Test.** `HistoryScenario.DoesNotEndAtIndexThatReplayHasGivenToOtherWrite` (mutation `Y5_end_outlasts_its_term`).
