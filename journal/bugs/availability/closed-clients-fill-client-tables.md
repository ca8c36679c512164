# A burst of short-lived clients made a node refuse new ones

**Found by** a model-labelled tester.

**Symptom.** One node of 512 MiB had 64 shards. About 650 clients per second each wrote to nearly all of them and closed. After about 2,000 clients, the tables were at their limit, and nearly every write failed until the first clients had been closed for 10 s.

**Cause.** A closed client was [kept for 10 s](early-client-expiry.md) at any pressure. It takes about 410 bytes per shard at a leader, so the 48 MiB of tables allowed 12,000 closes per second, counted per shard.
The first guess, that the closes were lost, was wrong: at 240 clients per second on about 40 shards the tables stayed at 37 MiB, and drained afterwards.

**Fix.** The retention falls linearly from 10 s, with the tables three quarters full, to 0 at 15/16. It exists so that the floor (R7) stays below the new ids that are on their way, and full tables refuse those ids anyway.
In the same run, 20,700 clients had no failure, with the tables at 87 to 91%.

| Rejected, by reading | Reason |
|---|---|
| Erase a closed client without raising the floor | A delayed witness record of it could be replayed a second time |
| Keep only its id | It needs a new entry and stored format, and only moves the limit |

**Cost.** Above three quarters, the first write of a new id stays `indeterminate` after a shorter outage than 10 s. A leader sees only its own node's tables, as before.

**Test.** `AdmissionScenario.BurstOfClosedClientsCausesNoRefusal` (mutation `R7_constant_retention`).
