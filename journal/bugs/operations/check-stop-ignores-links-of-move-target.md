# `node check-stop` ignores the links of a move's target (open)

Found by a model-labelled tester of [an earlier fix](check-stop-ignores-links.md), and shown by `check_stop_ignores_links_of_move_target.py`. Release 0.4.0 has it too.

**Symptom.** During a move whose target could not reach the remaining follower, the command passed for the leader. The move ended, and the leader's stop left the shard without a majority.

**Cause.** `check_links` considers only the present voters.

**Direction.** Check the placed nodes too. Not tried, for lack of time.
