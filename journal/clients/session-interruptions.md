# Requests that are submitted without waiting

## Problem

With a leader isolated, one session submitted a causal `player.step = 1`, a causal `zone.step = 2` on another
shard and a strong `player.reward = sword`. The replies were `Ok, RolledBack, Ok`, and the record had the
reward without the step. The client treated a loss as reported once it had failed one request, although the
others were already queued. The simulator queued a second request 5% of the time, but the checker had the same
rule as the client, so it saw nothing.

The rule that replaced it is L2 in [protocol.md](../../docs/protocol.md). The options below were rejected by
reasoning, and not built.

## Mechanism

| Option | Result |
|---|---|
| Fail the requests in the scheduler's queue | Misses those in the queue between threads, and every frame in which a C event is not taken |
| The session fails until the application resumes it | Every released program would stop at its first loss. It remains as `defers_delivery`, for programs that queue replies themselves |
| Each request carries the count of delivered reports | The core would keep a count for every session that ever had a failure, and the C API would need a parameter |
| The acknowledgement of a delivery goes through the queue of the submissions | Chosen. Its position says which requests came first, and an idle session still has no state |

A request that fails behind an interruption must not interrupt too. A session that keeps two requests
outstanding, and submits one in each callback, would fail for ever.

## Which failures count

| Failure of a write | Decision |
|---|---|
| Refused, or timed out unsent | Interrupts. P2 orders the session's operations, and the player cannot tell a refused step from a lost one |
| Indeterminate | Interrupts at once. Holding the queue until the resolution would help only if the write had run, and the queued requests are near their own timeouts. A request that is submitted after this reply runs once the write is resolved either way: the application knew that the step may be missing |
| The same, of a strong write | Interrupts. P3 does not require it, but a sword equipped without its purchase is the same fault |
| False condition, invalid request | Does not interrupt. Both happen without a fault, and a lost bid must not fail the player's movement |

The requests behind a refusal get `unavailable` or `overloaded`, not `rolled_back`, which makes a game reload
the player and so adds load. Only the first `rolled_back` lists the lost writes: the example server repeats each
listed write, and a second list would make a program like it apply an increment twice.

## The moment of delivery

- **Another thread submits while the callback runs.** If that counts as informed, a game that holds a lock during
  its frame gets the reward applied while the callback waits for the lock. If it counts as uninformed, a thread
  that the callback has just woken loses its repeated step, and its reward, a moment later, is applied. So such a
  request fails and is a new interruption. The cost is an occasional second failure.
- **asyncio.** `create_task` starts a coroutine an iteration later, so it can be created before the error is raised
  and reach the client after it. The methods are plain functions that note the last interruption and return a coroutine.
  Submitting at once would apply a coroutine that is never awaited, and break `run_coroutine_threadsafe`.
- **A cancelled call** used to drop the loss report. The next call now raises it.

## Checker

The first idea was to compare `invoke` and `complete` times in every history. The format defines them only as
outer bounds, so a recorder with several threads would get false violations. A history now declares
`has_delivery_order`. The check also first rejected any `indeterminate` behind an interruption. That was wrong for the
gateway, which merges commands into one atomic request, so one may now follow another.

| Check | Result |
|---|---|
| Mutations `L2_run_queued_requests`, `L2_ignore_failed_write` and `L2_ignore_deferred_delivery` | Each is a `loss_report` within the first 7 seeds |
| `client_interfaces` for 60 s, before the gateway had the rule | 1,362 requests behind an interruption. The checker reported the gateway's pipelines, and no Python session |

## Reasons for the rules

- **L2** An application that submits without waiting cannot withdraw a request that depends on the failed one (P3).
