# Late requests of an interrupted `restore` changed records after its repeat

Found by a model-labelled tester.

**Symptom.** With its packets delayed, an interrupted `restore` deleted about a tenth of the records after its repeat had succeeded. Once each record was one request,
the late ones merely rewrote equal contents, unless the later command had another backup. `import` and `delete-prefix` had the same fault.

**Cause.** Nothing ordered the requests of different commands, and the kernel retransmits those of a process that has ended.

**Fix.** Each shard has a counter. A command increments it before it reads or writes that shard, and each write requires the value last read.

**Wrong guesses.** The design had a random id per command, and a mismatch was final. That would have failed every concurrent command, such as the other parts of `restore --partial`.
A running command now reads the counter again. The increment at first counted as added data, so `delete-prefix` could not free a full disk; it is now exempt.

**Cost.** One more request per shard and command, and one operation per request. An interrupted command is not fenced against an application's later write.

**Later.** The counters were replaced by [fence entries](../../protocol/fences.md).

**Tests.** `tests/operations/test_abandoned_requests.py` and `test_deletion_by_prefix_runs_on_full_disks`.
