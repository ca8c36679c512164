# The only node of a cluster expired records if it started with a clock that was ahead

**Found by** a model-labelled review of the journal, and shown on real processes by a model-labelled tester.

**Symptom.** A record had an hour to live. The node was restarted with its wall clock a day ahead, and the record was gone. A running node ignored the same jump.

**Cause.** Each start took the wall clock as the cluster time.

**First fix.** `ClockKeeper` writes the time and the machine's uptime to the runtime directory every second, while the wall clock agrees. A restart continues from there, by the rule of a running node.
A new boot has no such file. A wrong hardware clock is then corrected by NTP within seconds, so in the first minute of uptime the node follows its wall clock and answers no request that depends on it.

A clock that stays ahead looks like a real downtime of that length, so no rule can give the right answer in both cases; the node can only refuse. It writes the time to `DATA/last.clock` every minute.
After a boot with a clock that is more than 10 minutes later, it refuses until the kernel reports a synchronized clock, the clock is corrected, or the operator deletes that file.

Since 0.3.3 the same holds for a clock that is more than 1 s before the time in that file. The reading at the start counts, since such a clock stays wrong when it passes that time.

**What it left, with a wrong proof that no fix is possible:** a wrong clock that shows less than 10 minutes of downtime after a reboot. Take two executions of a machine without NTP, in which a record has 5 minutes left at the stop:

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

**Second fix: refuse after every boot (X1).** The second rejected option was the right one, since no promise says that A is answered without an operator. The node has no bounds until the kernel reports synchronization, or `tandemkv clock confirm` arrives.
The minute, the 10 minutes and `DATA/last.clock` are gone, and so is the deletion of files as a remedy. The command also adopts a jump that the node has ignored. A request that waits gets a `ShardInfo` whose advice names the command in the client's error.

| Decision | Reason |
|---|---|
| Synchronized means `maxerror` of at most 2 s | chrony without `rtcsync` maintains it, and leaves `STA_UNSYNC` set. It is 16 s after a boot or a step, and grows by 1 s in a poll interval of 2,048 s |
| `trust_disks_after_reboot` does not skip the wait, as the first design had it | Its condition is about disks. An operator who meets it would lose records to a clock that NTP corrects seconds later, which is worse than the first fix |
| The creation of a cluster needs no confirmation | No record exists |
| A node whose peers are drained before any majority has agreed with it waits too | Another case of the same cause: a replacement with a wrong clock became the only clock |

**Not covered.** Several nodes on one machine are a majority of clocks, as before. The history's times follow an unconfirmed clock.

**Tests.** `SingleNodeClockTest`, `tests/identity/test_reboot.py`, `test_only_node_ignores_a_jump_across_restarts_until_it_is_confirmed` and `reboot_of_lone_node_with_small_clock_error_expires_records.py`.
