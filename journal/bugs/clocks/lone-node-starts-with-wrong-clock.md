# The only node of a cluster expired records if it started with a clock that was ahead

**Found by** a model-labelled review of the journal, and shown on real processes by a model-labelled tester.

**Symptom.** A record had an hour to live. The node was restarted with its wall clock a day ahead, and the record was gone. A running node ignored the same jump.

**Cause.** Each start took the wall clock as the cluster time.

**Fix.** `ClockKeeper` writes the time and the machine's uptime to the runtime directory every second, while the wall clock agrees. A restart continues from there, by the rule of a running node.
A new boot has no such file. A wrong hardware clock is then corrected by NTP within seconds, so in the first minute of uptime the node follows its wall clock and answers no request that depends on it.

A clock that stays ahead looks like a real downtime of that length, so no rule can give the right answer in both cases; the node can only refuse. It writes the time to `DATA/last.clock` every minute.
After a boot with a clock that is more than 10 minutes later, it refuses until the kernel reports a synchronized clock, the clock is corrected, or the operator deletes that file.

Since 0.3.3 the same holds for a clock that is more than 1 s before the time in that file. The reading at the start counts, since such a clock stays wrong when it passes that time.

**Still open, and no fix is possible:** a wrong clock that shows less than 10 minutes of downtime after a reboot. Take two executions of a machine without NTP, in which a record has 5 minutes left at the stop:

| | Downtime | Error of the clock after the boot | Right answer |
|---|---|---|---|
| A | 8 minutes | None | The record has expired |
| B | 1 minute | 7 minutes ahead | It exists |

The disk, the wall clock, the uptime and the kernel's flag are equal, and there is no peer. So the node does the same in both. A is an ordinary reboot, after which it must answer without an operator, and that answer is wrong in B.
A lower limit only shortens both downtimes, and a clock that is behind by less than the downtime is the mirror image. One machine's clock is a majority of the clocks, and no larger cluster survives a wrong majority either.

| Rejected | Reason |
|---|---|
| Do not count the downtime | Every ordinary reboot would show records after their deadline |
| Refuse after every boot until the kernel or an operator confirms the clock | It is safe. But many virtual machines have a correct clock without the kernel's flag, and none of them would return from a reboot by itself |
| Wait for the kernel's flag if the previous boot had it | An outage of the NTP server would keep a node with a correct clock from returning, and machines without NTP would gain nothing |
| Compare with the time of the last WAL write, without a new file | An idle node has an old one, and writes under the wrong clock would confirm it for the next boot |

**Cost.** Up to a minute without deadlines and idempotency keys after a boot, in clusters of one node. A restart no longer adopts a corrected clock; the operator deletes both files first.
Without NTP, a reboot with more than 9 minutes of downtime needs an operator. One synced write per minute, on a thread of its own.

**Tests.** `ClockKeeperTest`, and `test_only_node_ignores_a_jump_across_restarts_until_its_file_is_deleted`. `restart_of_lone_node_with_wrong_clock_expires_records.py` and `reboot_of_lone_node_with_wrong_clock_expires_records.py` pass;
`reboot_of_lone_node_with_small_clock_error_expires_records.py` is expected to fail.
