# The checksum of a stamped request covered too little, and its leader ignored it

**Found by** a model-labelled tester, by reading. No release has the checksum (S7).

| One change of memory | Result | Fix |
|---|---|---|
| In the id of a witness's copy | It counted for another request, so a failover lost an acknowledged write that only two votes had | A bad copy counts for the intact one with the same checksum, or else the same id |
| In its dependency | It passed as intact, and the replay skipped the write. By reading, the same holds for the watermark, the transaction's ids and `fence_bound` | The checksum covers the fields that a replay reads |
| In the leader's copy | The leader's witness found it, which only ended the fast path. The wrong value was committed and acknowledged | The leader answers `Interrupted`, and the client repeats the id. That attempt has no stamp, so every strong write and prepare now has the checksum |

**Rejected.** Counting a bad copy for every request that its vote lacks: an incomplete request could then reach the threshold, and precede a complete one that it conflicts with.

On real nodes, a changed digit in the leader's input became the balance of all replicas in 4 of 4 kinds of strong request, and in none afterwards.

**Limits,** since fixed ([causal writes](causal-write-without-checksum.md), [copies](unidentified-witness-copy.md)). A causal write has no checksum, so a change in its leader still reaches all replicas. A copy that no longer decodes stops the candidate's process, and one with both a changed id and a changed checksum does not count.

**Cost.** Up to 13 bytes for an unstamped strong write too. The leader computes the checksum of a stamped one twice. That was not measured.

**Tests.** `WitnessChecksumScenario.ReplaysIntactCopyBesideOneWithChanged*` and `.LeaderDoesNotExecuteChangedRequest`.
