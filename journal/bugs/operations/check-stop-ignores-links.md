# `node check-stop` ignored the links between followers

Found by reading, and shown by a model-labelled tester's `check_stop_ignores_cut_between_followers.py`. The command passed for a leader whose two followers could not reach each other, and its stop ended all reads.

**Cause.** The command judged followers only by their leader's report.

**Fix.** Some remaining voter must have links, in both directions, to a majority. A clock counts only over a live link. Nodes already reported their live peers, so this costs nothing.

**Test.** `StopCheckTest.NeedsRemainingVoterWithLinksToMajority`.
