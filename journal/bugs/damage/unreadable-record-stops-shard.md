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

## Writes that may have completed

That left the shard down if such a write's record was unreadable on every running replica. `unreadable_record_of_pending_write_stops_shard.py` showed it.

**Fix.** The leader replays the other writes, and serves without appending a view (D7). Only a view makes witnesses drop their records, so every later leader finds the write again.
Until then nothing may read or change its records, resolve its id, or confirm the decision of its transaction. A watermark or a client expiry would resolve the id too.

**Rejected.** A log entry that holds the write. It needs a new feature level, which a leader cannot learn from the member that is down.

**Cost.** No format changes. In that state a shard has no fast path, key scan, move, backup, background expiry or client expiry, and verifies no rebooted replica. It repeats a scrub, with a backoff of up to an hour.
A transient read error now ends with a scrub, where it ended with the next election.

**Test.** `UnreplayedRequestScenario`.
