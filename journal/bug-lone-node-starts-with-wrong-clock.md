# The only node of a cluster expired records if it started with a clock that was ahead

**Found by** a model-labelled review of the journal, and shown on real processes by a model-labelled tester.

**Symptom.** A record had an hour to live. The node was restarted with its wall clock a day ahead, and the record was gone. A running node ignored the same jump.

**Cause.** Each start took the wall clock as the cluster time.

**Fix.** `ClockKeeper` writes the time and the machine's uptime to the runtime directory every second, while the wall clock agrees. A restart continues from there, by the rule of a running node.
A new boot has no such file. A wrong hardware clock is then corrected by NTP within seconds, so in the first minute of uptime the node follows its wall clock and answers no request that depends on it.

**Still open:** a clock that is wrong a minute after the boot. The disk, the uptime and the wall clock are then the same as after a real downtime of that length, so no rule can give the right answer in both cases.
So is a clock that is set back, by less than the downtime, while the node is stopped (`clock_set_back_while_lone_node_is_stopped.py`). That looks like a forward jump of the uptime, and the node chooses the late expiry.

| Rejected | Reason |
|---|---|
| Do not count the downtime | Every ordinary reboot would show records after their deadline |
| Refuse until an operator confirms the clock | It is safe. But no such node would return from a reboot by itself, to guard against a wrong majority of clocks, which no larger cluster survives either |
| Refuse until the kernel reports a synchronized clock | The same for machines whose clock is right without that flag, as in many virtual machines |

**Cost.** Up to a minute without deadlines and idempotency keys after a boot, in clusters of one node. A restart no longer adopts a corrected clock; the operator deletes the file first.

**Tests.** `ClockKeeperTest`, and `test_only_node_ignores_a_jump_across_restarts_until_its_file_is_deleted`. `restart_of_lone_node_with_wrong_clock_expires_records.py` passes;
`reboot_of_lone_node_with_wrong_clock_expires_records.py` is expected to fail.
