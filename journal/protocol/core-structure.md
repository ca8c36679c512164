# The structure of the replication core

## Problem

A shard sees about 2,250 operations/s, so a 2 ms window batches about three entries per shard.
Per-shard overheads therefore weigh as much as per-entry ones, and 60% writes on 5 replicas make
three applied entries per operation. At the aim of 3 µs per operation over all replicas, an applied
entry may cost about 0.4 µs. The same code had to run under a deterministic simulator.

## Options

- **Effects returned as data** (etcd's `Ready`). Rejected without a measurement: every message would
  be built as an object, and then encoded. The core instead encodes straight into the buffers of four
  injected interfaces (clock, transport, WAL, store). It is as deterministic, and copies once.
- **An index and a term in every entry.** Dropped. A message carries one run of one term, and the log
  keeps the start of each term, which rule L1 needs anyway.
- **A heartbeat per shard.** 400 shards would need 32,000 messages a second when idle. Liveness is per
  pair of nodes; a shard's leader contacts a follower every 0.9 s only to repair lost messages.
- **One connection per pair of nodes.** It needs a rule for simultaneous dials and for nodes that do
  not know each other's address yet. Each node sends on the connection that it opened instead. The
  boot id is in the connection's first frame, not in each message.
- **Completion records for pending entries as an overlay.** The leader instead runs a second copy of
  the same `ControlState` class over its whole log. It pays one more table update per write, and no
  rule is written twice.

## Departures from the first protocol draft

- The leader's witness records only fast entries. No other entry can complete through witnesses, and
  the witness then doubles as the index that C3 needs.
- C3 had a read wait for unreported entries and overlay reported ones, which needs a list per waiting
  read. Now a read either overlays all conflicting fast entries or waits for all of them.
- S2 tests the cells that the evaluation really read, against the *footprints* of pending entries. A
  condition that fails early reads less than its footprint, and a replay reads the same cells.
- A causal read tests only committed locks. A transaction cannot commit before its prepares have.
- The draft has deciders poll participants before they discard a result: one message per pair of
  shards and transaction, and a connection between every two nodes. The client already holds those
  confirmations as answers to its decisions, so it sends the discard. Polling remains for dead clients.
- The draft says that a shard is created when all replicas are empty, without saying by whom. With one
  creator, a crash during creation leaves one replica with state and four excluded ones, for good. Now
  each replica verifies itself after all others have reported term 0.
- A hole in V1 with V5: a removed replica that is added again during the same boot finds its boot id
  in old view entries while it catches up, and would count as verified too early. It now needs the
  leader's *last* view entry.
- A removed replica persists its exclusion before it erases its data. Otherwise a straggler with an old
  view could count an empty replica as a verified vote.

## Sources

Only the abstract of the CURP paper and a third party's summary of it could be read. Recovery follows
the project's protocol draft, and rests on the simulator, not on the paper's text.

## Reasons for the rules

- **R1** A position names an entry only within its term, and an old attempt's reply may describe an entry that the new leader has discarded.
- **R2** The request would otherwise take effect without a write that it follows (P3).
- **R3** A retry must get the first outcome. A failed condition that was evaluated again could succeed.
- **R5** A delayed attempt could otherwise take effect after the session's later requests.
- **R6** Applications repeat such requests, and a new leader may replay what only witnesses hold.
- **R7** Stored results must be freed, but a late retry by a forgotten client must not run again.
- **C1** The reply needs no round trip to a follower. The dependency lets later requests detect a loss.
- **C2** Another session's pending write can be lost, and only its writer would be told.
- **C3** A completed fast write can causally precede the read through another shard, although it has not committed (P2).
- **S1** Records are replayed in any order, so they must commute. The stamp ties them to one set of voters, whose votes collect them.
- **S2** A replay must produce the result that the client has received, even if all pending entries are lost.
- **S3** Every majority then has the replay threshold of copies, and no conflicting record can have as many.
- **S4** Until then the record may be the only durable copy of an acknowledged write (P1).
- **S5** A pending value can be lost (P4), and a deposed leader has stale values.
- **S6** Subscribers see the log's order within a record. A replay follows the ids, which order only the writes of one client. Earlier levels lack this rule.
- **F1** A witness that has voted must accept nothing more, or a write could complete that the winner does not know.
- **F2** Every completed fast write reaches the threshold. A logged id would run twice, and a write without its dependency would violate P3.
- **F3** Witnesses drop their records at the new view, so the replayed writes must commit with it. No request may overtake them.
- **L1** The client can then list exactly the lost writes from any later leader.
