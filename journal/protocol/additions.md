# Additions that commute

## Problem

A transaction has one decider, which takes no lock ([hot items](hot-items.md)). A payment into two shared records must lock the other one, so payments ran one at a time.
`tandemkv-contention-model` (500 players on 8 clients, keys, a round trip of 1.5 ms, 200 µs per sync, no CPU time) gave 54,246 payments/s into one record. Into two it gave 90/s, and 71% of the replies were `conflict`.

## Options

| Option | Verdict |
|---|---|
| A better queue | Built ([lock order](lock-order.md)), but bounded by the round trip |
| Let `increment_field` commute, and return its sum with the decision | Not built. Two records would order two transactions differently, and the sums would show it |
| Evaluate on an undecided predecessor's effects | Not built. Each abort would abort all successors |
| Effects that followers add | Not built. Checkpoints, snapshots and deferred effects rely on effects being blind writes that can be applied twice |
| Keep the field's value in the control state, so that a decision needs no load | Not built. Every follower would have to parse the effects of every entry |
| Admit only small amounts on small values, and keep no sums | Not built. With the limits on operations and locks, the amounts would have to stay below about 2^26 |
| Prepared amounts, and sums at the decision, as in escrow locks (O'Neil, 1986) | Chosen (T11) |

## Details that decided the design

| Question | Answer |
|---|---|
| An overflow that depends on undecided additions | The request waits for them, and later additions wait behind it. Failing at once would be wrong if they abort |
| Witnesses | They treat additions as conflicting. The order of a replay could otherwise decide which one overflows. A hot field is on the slow path anyway |
| A write to another field of the record | It conflicts, also in a replay. The first draft relied on the lock's read of the record (T9), which an addition's lock lacks |
| A condition on the added field | It must stay in the lock. Footprints drop a read that a write of the same field covers, which is wrong for an addition (`T11_addition_covers_read`) |
| A decision after a failover or an eviction | It loads the field. It skips the deadline test, which would wait for its own lock |
| A large request | Its decision would load and add in one step, so beyond 512 operations it takes exclusive locks |
| Backups | The exporter adds the amounts to the stored value. The command of 0.3.3 would silently ignore them, so a node refuses it while a snapshot has any |
| Subscriptions | Decisions arrive in any order, so a notification can show a sum that the serial order lacks. Ordering them would need a queue again. The guarantees say so |
| The cluster version | A client knows it only once it has a route. The first draft tested it at submission, and would have refused a new client's first request |

## Result

The same model gives 88,180 keyed payments/s into two records, with no `conflict`, before any other change to the locks.
That exceeds the rate into one record by `increment_field`, since the transaction is parallel and needs no decider. Through a relay, real processes completed [21,995/s against 26,272/s](lock-order.md#real-processes).

The history checker knows no sum of an addition, so it proves little about them. `AdditionWorkload` gives each payment a bit, so that every read shows which payments it contains.

## Reasons for the rules

- **T11** Additions without results commute unless one overflows, so no order and no subset of the undecided ones may. Followers apply only values.
