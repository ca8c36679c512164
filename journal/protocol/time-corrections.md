# Correcting the times that a node has already written

A WAL batch and a Cut entry have a time that must not be early. A node whose clocks stood still learns that only from its peers' next heartbeats, and a lone node after a boot only from NTP or an operator.
Three scripts showed wrong answers of [`changes --since`](../bugs/clocks/early-history-times.md) and [`--at`](../bugs/clocks/backdated-cut.md). The options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Wait for a clock quorum before each batch or cut | A round trip for every write. Requests close cuts too, so causal requests would wait |
| Confirm only the cuts of the periodic tick | After a suspension, the first client with a later epoch closes one at once |
| Always stamp the latest time of any peer | It covers a catch-up, but neither a leader's own writes nor a lone node. One peer that is ahead would make all times late, and retain the history for longer |
| Bound each cut by the time of the next | Every selection by time would be a cut earlier, and a printed time would not select its cut |
| **Correct the times afterwards** | Chosen |

The node keeps the last time that a quorum's later samples have confirmed. When its steady time steps forward, the times from there to the new one count as the new one.
A correction is a range of times, and needs no WAL position: the node skipped the rest of that range, and a time that is raised by mistake is only late. Without a step, nothing is written and no request waits.

The price is a window. Until the correction is durable, a second fault can lose it; the two bug entries list those cases.
