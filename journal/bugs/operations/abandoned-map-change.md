# An abandoned `config set` ran later and reverted a newer one

Found by a model-labelled tester of membership, and by a model-labelled review.

**Symptom.** A paused node held the request of a command that had since succeeded elsewhere, or had been interrupted. When it resumed, `strong_only_fields` went back to the old value.
Every change of the cluster map could do so, such as a `node drain` after its `node undrain`.

**Cause.** Changes are idempotent, but do not commute, and a request named nothing that a later command would invalidate.

**Fix.** The map's record has a count of operators' changes. A command reads it and sends it along. The write requires that count and increments it, also if the map stays the same.
After a conflict the command reads it again. A late `transfer_leadership` is refused if a newer map prefers another leader.
`shard throttle` names the leader's term and its count of earlier throttle commands in the same way.

**Wrong guess.** The design used the map's version. Moves raise that continually, so commands would have conflicted with them, and a change without effect would have made all nodes fetch a map.

**Cost.** One more round trip per change. A node or command of 0.2.0 takes no part, so the fence is complete once those are upgraded.

**Tests.** `tests/operations/test_abandoned_requests.py` and `StoredSettingsTest.LateTransferDoesNotUndoALaterOne`.
