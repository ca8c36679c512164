# A keyed failure in one round trip

## Problem

With `peak_recipes.toml`, `claim_drop` was the slowest step, with a median of 3.6 ms where a purchase took 1.2 ms ([capacity](../measurement/capacity.md)). Only 23% of the claims were fast.
We had blamed the contest for the lock. That guess was wrong: a drop gets four claims within about 100 ms, so nearly every loser arrives after the winner's decision, and meets no lock.
It lost its time to I3. The votes took one round trip, and a further write then stored the failure under the key. That write follows the abort of the key's own prepare, so it is never fast: three round trips and two syncs in series.
Losers are 7.5% of the strong requests, so they alone set the strong p99.

## Options

| Option | Round trips | Verdict |
|---|---|---|
| Report the failure, and store it afterwards | 1 | Unsound. After a crash of the client, a repeat runs although the first was reported as failed |
| Send the failure with the abort, and await its commit | 3 | It saves one entry, and no time |
| Make the further write fast | 2 | Witnesses and the leader would have to pass the pending prepare and its abort |
| The failed part takes an empty lock, and counts as a yes | 1 | It needs one more decision and entry per loser |
| **The two votes decide that the failure is stored** (I7) | 1 | Chosen. It is T6's argument for another outcome |

## Details

| Question | Answer |
|---|---|
| Which failures? | Those that follow no operation of another shard. Any other needs T8's confirmation. So only one part can have one, and the other votes do not matter |
| Could the leader derive that from the operation indexes that a part shares? | Clients of 0.3.3 send the same indexes, and would be surprised by a stored failure. The request has a count instead |
| When may the failure be discarded? | It has no lock of its own that would delay T4's confirmation, so the key's prepare could arrive later. The confirmation cancels that prepare (`I7_confirm_without_cancellation`) |
| A third part votes no first | The key's shard must still wait for the other votes (`I7_abort_at_first_no_vote`) |
| One of the two votes times out | The reply is `indeterminate`, where it was `unavailable`. Otherwise a repeat could get a failure of an attempt that "had no effect" |
| The session's last causal write is on a third shard | The old path runs. The failure would be stored even if that write were lost |
| Backups | A cut with the key's lock and the failure stores it. The command of 0.3.3 cannot decode such a snapshot, so a node refuses it with the reason |

A loser that meets the winner's lock, or follows another claim within the batch window, still waits for a commit, as it does without a key.

## Results

`LeadingFailureScenario` asserts 1.2 round trips for a key on each of the three shards.
Dense shape with datagrams on tmpfs, 110,000 operations/s, one run each on a busy machine: the fast share of `claim_drop` rose from 23.1% to 75.1%, against 77.4% without keys, and the packets per operation fell from 3.26 to 3.21.

## Reasons for the rules

- **I7** The loser of a contested claim then takes one round trip. No other vote can change such a failure (T8), and the key's lock excludes I3's case. A late prepare would get its lock after the failure was discarded.
