# Silent reconnects of Redis clients

## Problem

A connection is a session, but redis-py, ioredis and go-redis replace a broken connection and resend
its unanswered commands without telling the application. Two promises are at risk: the report of
lost causal writes goes to a connection that no longer exists, and a resent `HINCRBY coins -3` runs
twice. The protocol has no request id, so no server can tell every resend from a new command.

## Options

These were reasoned through; only the chosen ones were built.

| Option | Verdict |
|---|---|
| Document it and offer only a session token | Rejected: the default configuration of every client would hide losses |
| Reply to a causal write only once it commits | Rejected: that removes the causal path |
| Require an idempotency key on every non-idempotent write | Complete, but `INCR` from a stock client fails. Kept as `--require-idempotency-key` |
| Replay the stored reply to an identical command | Rejected: a false match would silently drop a real increment |
| Refuse an identical command once, with `RESENT` | Chosen: a false match is a visible error on a command that did not run |
| Require an explicit resume command after a reconnect | Rejected: it needs a connect hook in each client. Clients already resend `CLIENT SETNAME`, so host and name identify the successor |
| A durable "session open" marker, to report a gateway crash | Not built: it costs a strong write per connection, and pools that span gateways would raise false alarms |
| A marker in a local file that a reboot clears | Rejected: a loss needs a leader failure within a batch window of the crash. That is likely only when one machine takes both down, which also destroys the marker |
| `SESSION ID` and `SESSION REQUIRE`, an explicit test that the connection is still the same | Added. It holds no state, so it also covers a crash, another gateway and a lost reply. The application must ask for it, and it fails after a harmless reconnect too |

## Decisions

- On close, the session is flushed. A successor's first data command waits for flushes that began
  before it, and only those, since a host with many short connections always has one running. This
  also gives two consecutive `redis-cli` calls read-your-writes.
- Commands that have not started are discarded on close, so their resend is their first run. The
  price is that `cat commands | nc -N` loses its tail, because a half-close looks like a timeout.
- Fingerprints cover the whole unfinished pipeline, since redis-py resends all of it. On a connection
  that is never idle this can refuse up to 256 later identical commands after a reset.
- The gateway never closes a connection to signal an error, and uses `TRYAGAIN`, which clients
  retry, only when nothing was applied.
- An idempotency record lives on the shard of the first key, so a purchase stays on one shard.
  `DUPLICATE` is an error and not a replayed reply, because results are not stored.

## What needed a second step

Testing the idempotency key first is not enough across shards. Participants vote before the decider
runs, so a resent trade fails at "the seller has the item" and would be reported as not applied.
After any rejection of a transaction with a key, the gateway therefore reads the key. The example
game server does the same with its receipts.

A connection with 256 queued commands is not read, so its close went unnoticed until the queue drained.
A client that resent a pipeline of 300 increments got 556 applied. A paused connection now subscribes
to `EPOLLRDHUP`. A close that is still behind unsent data at the client remains invisible.

`test_silent_resend_does_not_repeat_a_purchase` lets redis-py time out and resend against a paused
node. `test_successor_connection_learns_of_lost_writes` crashes the node after the connection closes.
