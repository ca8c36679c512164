# Deadlines that no single clock can move

## Problem

Version 0.1.0 used three clocks: the client's for the deadline, the leader's for the expiry, and the
client's again for replay. A lock also suspended expiry, and new shared locks could join it.
One run of each version on 5 node processes with 16 shards, with libfaketime and a Python client:

| Steps | 0.1.0 | Now |
|---|---|---|
| 500 records have 24 h to live, and one node jumps 25 h ahead | 87 deleted; `status` healthy | 0 deleted; `status` degraded |
| A client that is 120 s behind sets 60 s to live | Gone at once | Present |
| 64 sessions loop over a transaction that requires an offer with 1 s to live | 217 successes began after the deadline | 0 of 16,644 |
| Of the 500 writes with a time to live, on the fast path | 488 | 495 |

## The time

| Option | Verdict |
|---|---|
| The median of the peers' wall clocks, extrapolated by the own monotonic clock | One clock then moves every sample, and libfaketime shifts the monotonic clock too. Two of three nodes have no median |
| A lower bound from reported times alone, and an extrapolated upper bound | Chosen. The lower bound trails by a heartbeat interval, so a request in that gap asks for heartbeats |
| Serve a record until the lower bound passes its deadline | Late by that gap. The checker rejects it in seed 4 (`X3_serve_within_bounds`) |
| Bounds directly from wall clocks | With one of three nodes down, one jump would block every record with a deadline. So nodes compare steady times, which only a quorum of wall clocks adjusts |
| Add the round trip to every deadline | Strictly never early, but late in every healthy cluster. A node uses its own steady time if that is within the measured range |
| If two clocks disagree from the start, take the later deadline and the earlier present | A lock of 60 s could last 25 h. Such requests time out instead |

## Replay

A replay must execute a write that completed before a deadline, and must not put a later write into the expired record.

| Option | Verdict |
|---|---|
| The client stamps its estimate of the cluster time | Depends on the client's monotonic clock, which stops in a suspended VM |
| The new leader's time | Changes results, and restarts a time to live after a long outage |
| Each witness's time | Rejected in simulator-findings.md, since a fast clock would skip a complete write. Chosen now: the client learns each witness's time and the deadline, and does not count a late witness. Both sides decide from the same numbers |

The time has the field and the meaning of the client's time in 0.1.0, so old witness records need no conversion.
A fast write that only the witnesses of 0.1.0 held was replayed after an upgrade, with its deadline.
The price is one more encoding of the request per witness record, which has not been timed.

## Suspensions and stalls

A model-labelled check of release 0.2.0 on real processes found two wrong answers. A leader that resumed from a suspension, in which its clocks
had stood still, served records 8 s after their deadline. A loop that stalled for 200 ms between reading its clock and `recv` expired 40 of 5,256
records early, since it counted their time to live from before their submission.

The second needs one more reading of the clocks per batch of requests and per heartbeat. The same stall between the readings of the monotonic and
the wall clock looked like a jump of the latter, so the loop now repeats both when their difference changes. The first has no local sign:

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME`, or the wall clock | These advance after the operating system's own suspension, but not if a hypervisor stops the machine. The wall clock is kept as one sign |
| Wait for the heartbeats in the sockets | Peers close the link after `failure_timeout`, so these are from the start of the suspension. Their echoes even look new, since the peer adds the time for which it has held them (`X7_trust_echo`) |
| A round of heartbeats for each request to a record with a deadline | Exact, but such causal requests would take a round trip between nodes. Built later, and then [replaced for most of them](fast-deadlines.md) |
| Use the client's time as the present | One wrong client would expire records |
| The client's time only starts such a round | Chosen (X7). It costs 6 bytes per request, and one round per minute for a client whose clock is ahead |

A client that was suspended together with the leader, or one of release 0.2.0, gives no such sign.

## Other findings

- A causal read tested deadlines before it added the session's complete fast entries, so it could see an uncommitted record after its deadline.
- A client that was years ahead raised a shard's floor beyond all other ids. Ids now come from the cluster time, so a client's first transaction waits for a lookup.
- `scan` hid records by the caller's clock.
- libfaketime deadlocks with mimalloc if it shifts the monotonic clock: each calls the other. Those tests preload the standard allocator.
- Random seeds catch `X2_trust_own_clock`, the three X3 mutations and `F2_ignore_deadline` within 500 seeds. 3,000 seeds miss those of X1 and X5, which scenarios catch.

## Reasons for the rules

- **X1** A minority of wrong clocks must not expire records, also while other nodes are silent.
- **X2** Counting from the upper bound and deleting at the lower bound never shortens a time to live.
- **X3** New shared locks would otherwise keep a record alive beyond its deadline.
- **X4** The size of an entry is bounded, and no later leader may expose a half-deleted record.
- **X5** A replay runs at a time that no quorum has confirmed, and could shorten a time to live or revive an expired record.
- **X6** A failover can lose a pending expiry like any pending entry.
- **X7** A machine cannot tell that it was suspended if its clocks stood still. Heartbeats in its sockets, and the clock of a client, may be just as old.
