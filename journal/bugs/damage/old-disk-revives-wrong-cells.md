# An old copy of a disk brings back cells that a scrub has rejected

**How it shows.** A scrub finds a replica wrong, the replica is rebuilt, and the mismatch ends. A copy of its disk from before the rebuild is then put back. The replica catches up from the log, counts as intact,
and as a leader returns the wrong record. In the simulator, a strong read missed an acknowledged write.

**Cause.** The ending entry erased the mismatch, on the assumption that all members had agreed. That is a fact about cells, and the copy has other cells than those that agreed.

| Option | Result |
|---|---|
| Mark the replica when it applies the ending entry without a confirmation | A local mark again, which a crash after the next checkpoint could lose |
| Never end a mismatch | Each later conflict would also refuse the records of all earlier ones, on every replica |
| Keep only the last ended mismatch | A copy from before two mismatches would serve the records of the first |
| **Keep the union of all buckets, and the marker of the last mismatch that has ended** | Chosen. Only cells whose confirmation precedes that marker refuse them. It takes about 2 KB in the control state of a shard that has ever had a mismatch |

Such cells also become unconfirmed. Otherwise the leader would not know of them, and they would stay out of backups and off the fast path until the daily scrub.
A leader with such cells does not log a new mismatch, which would put the confirmed replicas in conflict too. It hands over to an intact voter instead.
The first version lacked that handover: with one of three replicas down, no scrub could confirm the leader, and it refused all writes beside a confirmed follower.

**Limit.** The marker advances only when a mismatch ends, not when a scrub of all members narrows it. Otherwise no conflict could ever narrow, since none of its replicas is confirmed.
So if two replicas are wrong in different records, and the disk of one is put back between its rebuild and that of the other, its record is unprotected until the next scrub.

**Tests.** `OldDiskScenario`.
