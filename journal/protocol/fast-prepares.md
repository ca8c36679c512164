# Prepares on the fast path

## Problem

A participant voted only after its prepare had committed. A cross-shard transaction therefore took
three round trips and two syncs: two round trips for the prepares, and one for the decider's part.

## Options

- **Committed**: the first design, which commit 06126e1 still has.
- **Fast** (chosen): a prepare takes the strong path, with witnesses and replay. No message or disk
  format changes: a witness record that names a transaction is a prepare.

All figures are simulated, from one seed: `tandemkv-latency-model --workload trade`, 5 nodes, 16 shards,
a 0.2 ms sync, two random records per transaction. Counts are per transaction, and in the `game` rows,
of which 1% are trades, per request. Each count is the committed design's and then the fast one's.

| Round trip | Rate/s | p50 / p99 in µs, committed | p50 / p99, fast | Client frames | Frames between nodes | Syncs |
|---|---|---|---|---|---|---|
| 2 ms | 200 | 6,562 / 6,855 | 4,546 / 4,802 | 15.7 to 24.1 | 39.1 to 33.4 | 18.5 to 19.5 |
| 2 ms | 20,000 | 6,833 / 7,055 | 4,776 / 4,928 | 15.1 to 23.5 | 7.7 to 1.5 | 1.16 to 1.16 |
| 2 ms | 20,000, `game` | 6,625 / 6,907 | 4,613 / 4,864 | 2.60 to 2.67 | 1.35 to 1.30 | 0.44 to 0.43 |
| 0.1 ms | 200 | 859 / 1,150 | 750 / 992 | 15.7 to 24.1 | 38.8 to 31.7 | 18.5 to 18.7 |
| 0.1 ms | 20,000 | 1,110 / 1,352 | 968 / 1,116 | 15.0 to 23.5 | 7.7 to 1.5 | 1.16 to 1.16 |
| 0.1 ms | 20,000, `game` | 893 / 1,256 | 797 / 1,094 | 2.65 to 2.72 | 1.43 to 1.38 | 0.44 to 0.44 |

A trade and an immediate causal read of both records (`trade_and_read`, 2 ms, 200/s) went from
10,870 / 11,219 µs to 8,892 / 11,033 µs.

The fast design saves one round trip, 30% at 2 ms and 11% to 13% at 0.1 ms, for up to 2.8 more frames
per transaction. CPU time on real processes was not compared. Nor were contended records, where a
witness that still holds the previous prepare can cost one round trip more than the committed design.

## What relied on committed prepares

| Rule | Failure with a complete but uncommitted prepare | Change | Mutation |
|---|---|---|---|
| C3, T3 | A causal read tests only committed locks. C3 makes it wait for a fast prepare, but not for one before the session's dependency, so it missed a finished transaction. | It waits for every conflicting fast prepare. | `C3_ignore_prepare_before_dependency` |
| T2 | With the prepare and the decision both pending, neither state holds the lock, so a repeated decision was acknowledged at once. The decider discarded its result, a failover replayed the prepare, and the lock timeout aborted half of a committed transaction. | The answer waits until the log has committed. | `T2_ignore_pending_prepare` |
| T4 | The same through the decider's confirmation. | It tests the latest state, and waits likewise. | `T4_ignore_pending_prepare` |

The design passed the scenarios and 20,000 seeds; 2,243 of the first 10,000 replayed a prepare. The mutation check
caught all 77 mutations.

## Wrong guesses

- The seeds were expected to confirm these three failures, which were found by reading the rules. With
  each change undone, 2,000 seeds still passed. Only the two new `LockScenario` tests catch them, so the
  seeds are weak evidence for states in which a prepare stays uncommitted for long.
- The first version stored the request's epoch in a replayed prepare, as E3 does for a strong write. It
  is not needed: a prepare's effects become visible only through a decision, which passes E2 with an
  epoch at least as high.
