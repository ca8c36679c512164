# One unreadable record stops its whole shard

Found by a model-labelled tester in version 0.2.0.

**How it showed.** After a strong write to a record that no replica could read, the shard elected leaders for ever and served
nothing. A sole replica did the same after a restart if the record of its last write was unreadable.

**Cause.** Witnesses accept a write without reading its record, and each new leader loaded the records of all witness records
before it served. That included requests that were in its log, and requests that the previous leader had never executed.

**Fix.** After a failed load, the leader omits the requests that are in its log, and those that the verified vote of the view's
leader lacks. No client can have completed such a request, since that takes the leader's durable record.

**Wrong guesses.** The design had the view's leader flag its vote. The candidate has followed that leader, and can remember it, so
no message changes.

**Cost.** None in the formats. If the vote of the view's leader arrives after a majority, the shard waits for another election.

**Test.** `DamageScenario.WriteToRecordThatNoReplicaCanReadDoesNotStopShard`,
`SoleReplicaServesDespiteUnreadableRecordOfLoggedWrite` and `ReplayOmitsNoCompleteWriteToUnreadableRecord`.

**Still open.** The shard stays down if a write may have completed and no replica can read its record, or if all replicas restart
before one has omitted the request. Omitting it then could lose an acknowledged write, and serving the other records first would take a new kind of log entry that defers its replay. That was not attempted.
`unreadable_record_of_pending_write_stops_shard.py` shows it.
