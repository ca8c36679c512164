# A replica that catches up from a wrong leader's log outvotes the right one

Found by a model-labelled tester, with `tests/reproductions/catch_up_during_conflict_outvotes_right_replica.py`.

**How it showed.** One follower silently changed a value while the third replica was down. It became the leader, and a scrub reported the conflict.
The third replica was started, as the operator is told to. The next scrub agreed on the wrong value, and the right replica was rebuilt. Version 0.3.1 does the same.

**Cause.** Only a snapshot made its receiver unconfirmed, or carried the conflict. A replica that took the disputed entry from the leader's log or WAL stayed intact, so the scrub counted it as separate evidence.

**Fix.** A leader's Appends carry the conflict. A follower that takes a write of an earlier term from one stores the conflict, and that its entries are disputed.
A verdict must then also hold if such replicas count as unconfirmed where they agree with it. The entries of the leader's own term do not count, since every follower has them from that source.

**Rejected.** Making that follower unconfirmed, or sending it a snapshot. If it has the only right version, the leader and a copy of the leader would then outvote it.

**Failed attempt.** The first version discounted those that disagree too, so a right replica that had also caught up was outvoted. A model-labelled tester found that with a script in which the right replica catches up too.
It also missed the entries that a voter sends to a candidate (F4, `election_during_conflict_copies_wrong_entries.py`). A voter that knows of a conflict now sends none, and stands for election itself.

**Cost.** Such a replica no longer ends the conflict, even if the entries were right; the operator runs `shard rebuild`. Append and ScrubReply have an added field, which earlier releases ignore, so both nodes need 0.3.3.
The stored mark is a scrub time of -1.

**The root.** Nothing told the receiver of an entry whether its sender's copy had changed, so a replica that caught up before any scrub still counted (`catch_up_before_scrub_outvotes_right_replica.py`).
[Checksums from the entry's author](../../protocol/entry-checksums.md) fixed that in cluster version 4.

**Test.** `DamageScenario.ReplicaThatCatchesUpDuringConflictOutvotesNoOther` and `ConflictScenario.VoterSendsNoMissingEntriesToCandidate`.
