# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. Entries
describe the code at the time of writing; [docs/](../docs/) describes the present.
Each file under [bugs/](bugs/), in the directory of its area, has one bug, or a few related ones: who found it, its cause, its fix, the cost and the test. The open ones are the README's [known issues](../README.md#known-issues).
Commit `7050c8d` combines the development of 0.3.0, so the commits that entries cite from that period are not in the repository. "Version 0.3.0" in a measurement means [such a build](measurement/performance-0.3.md#builds).

## Protocol

- [core-layout](protocol/core-layout.md): Separating Raft from the shard and the node
- [core-structure](protocol/core-structure.md): The structure of the replication core
- [batching-and-polling](protocol/batching-and-polling.md): The batch window, polling, and what flushes at once
- [witness-sync](protocol/witness-sync.md): One sync or two for a witness record and its entry
- [fast-path-share](protocol/fast-path-share.md): Why a fifth of strong writes miss the fast path
- [stalled-wal](protocol/stalled-wal.md): Hedging around a stalled WAL
- [fast-prepares](protocol/fast-prepares.md): Prepares on the fast path
- [parallel-commit](protocol/parallel-commit.md): A trade in one round trip
- [cross-shard-barrier](protocol/cross-shard-barrier.md): The cost of the barrier between a session's writes to two shards
- [epoch-pause](protocol/epoch-pause.md): The pause that an election causes on other shards
- [transaction-starvation](protocol/transaction-starvation.md): Starvation between cross-shard transactions
- [stored-results](protocol/stored-results.md): Bounding the results that shards keep for retries
- [subscriptions-and-history](protocol/subscriptions-and-history.md): Streams as indexes into the log, and the WAL as history
- [entry-checksums](protocol/entry-checksums.md): Entries and witness records that keep the checksum of their author
- [log-anchors](protocol/log-anchors.md): Cursors and subscriptions that name their log, and a confirmed end of the history
- [idempotency-keys](protocol/idempotency-keys.md): Idempotency keys in the store
- [rollback-selection](protocol/rollback-selection.md): Making the selection of a rollback part of its transaction
- [hot-items](protocol/hot-items.md): Hot items with idempotency keys, and queues for locks
- [additions](protocol/additions.md): `add_to_field`, whose prepares do not conflict
- [lock-order](protocol/lock-order.md): Start times, wounds, and queues for several hot records
- [request-counters](protocol/request-counters.md): Limits on the epochs and ids in a request
- [request-parts](protocol/request-parts.md): One place divides a request, and one table authorizes it
- [fences](protocol/fences.md): Stopping the indeterminate writes of other gateways and of interrupted commands
- [cluster-time](protocol/cluster-time.md): Deadlines that no single clock can move
- [time-corrections](protocol/time-corrections.md): Correcting the times that a node has already written
- [logged-cuts](protocol/logged-cuts.md): Consistent cuts that any reader of the logs can find
- [leading-failures](protocol/leading-failures.md): The loser of a contested drop, with a key, in one round trip
- [idle-client-ids](protocol/idle-client-ids.md): Idle clients keep their ids while the tables have space
- [fast-deadlines](protocol/fast-deadlines.md): Idempotency keys and causal requests on deadlines in one round trip
- [key-expiry-at-volume](protocol/key-expiry-at-volume.md): Expiry at 36,000 keys a second without a load per key, and a run of 20 minutes
- [old-disks](protocol/old-disks.md): A quorum that tolerates any minority of old disks
- [recovery-after-power-loss](protocol/recovery-after-power-loss.md): Snapshots, catch-up from the WAL and replay after a power loss

## Storage and memory

- [erasure](storage/erasure.md): Removing deleted values from every file
- [wal-io](storage/wal-io.md): How the WAL reaches the disk, and how it detects damage
- [record-store](storage/record-store.md): The CPU cost of writing checkpoints to RocksDB
- [table-store](storage/table-store.md): The store that replaced RocksDB, bytes written per operation, and the time of a restart
- [shared-core](storage/shared-core.md): One core per node: the store runs in the loop's idle time and in granted slices
- [long-steps](storage/long-steps.md): Long steps of the loop beside checkpoints, and the cores of the WAL and the store
- [sorted-runs](storage/sorted-runs.md): The store for large replicas: runs, paced merges, one read per login, and simulated files
- [fuzzy-checkpoints](storage/fuzzy-checkpoints.md): Checkpoints and snapshots that do not stop the event loop
- [deferred-effects](storage/deferred-effects.md): Followers that copy effects to a buffer instead of the cache
- [frame-followers](storage/frame-followers.md): Followers that leave entries undecoded, built and removed
- [even-checkpoints](storage/even-checkpoints.md): Pacing the store, yielding to the WAL, and what followers still cost
- [checkpoint-backpressure](storage/checkpoint-backpressure.md): Slowing only the writer that outruns the checkpoints
- [disk-stalls](storage/disk-stalls.md): Stalls of the WAL and of cold loads during compaction
- [replicated-damage](storage/replicated-damage.md): Differences between replicas and unreplayable writes as log entries
- [disk-space](storage/disk-space.md): A full disk, and interrupted commands
- [damage](storage/damage.md): Detecting and repairing damaged disks
- [memory-budget](storage/memory-budget.md): Bounding a node's memory, with an active set larger than the cache
- [memory-limit](storage/memory-limit.md): One budget for connections, clients and requests in transit
- [large-read-memory](storage/large-read-memory.md): The memory and latency of large cold reads
- [collections](storage/collections.md): One counted tree of cells for sorted sets, sets and lists
- [large-records](storage/large-records.md): Records of millions of fields
- [memory-latency](storage/memory-latency.md): Cache misses and page faults

## Network and load

- [lean-leader](network/lean-leader.md): The client table, the record layout, prefetching and compiler options
- [request-path](network/request-path.md): The cost of a single request, huge pages, a profile-guided build, and packets between nodes
- [batching-rule](network/batching-rule.md): One batching rule by the round trip, aligned windows, small nodes, and the client under overload
- [pacing](network/pacing.md): Spacing iterations and WAL writes, and detecting closed loops
- [pair-replication](network/pair-replication.md): One reply for the Appends of all shards on a link
- [event-loop-and-sockets](network/event-loop-and-sockets.md): The event loop and the socket layer
- [tcp-or-udp](network/tcp-or-udp.md): TCP or UDP for thousands of clients
- [datagram-path](network/datagram-path.md): Streams over UDP for clients, with two packets per exchange
- [packet-count](network/packet-count.md): The roofline of a datagram, and the packets that an operation does not need
- [fan-in](network/fan-in.md): The cost of fan-in, and connection storms
- [core-pinning](network/core-pinning.md): Pinning event loops to cores
- [small-nodes](network/small-nodes.md): The floor and the CPU time of nodes with thousands of clients
- [several-loops](network/several-loops.md): Several loops behind one connection per client
- [containers](network/containers.md): Changing and shared cores, socket buffers, and a preloaded allocator
- [tail-latency](network/tail-latency.md): The reference run, the order of an iteration, and the limits that are missed
- [bounded-work](network/bounded-work.md): Bounding the work of one loop iteration
- [availability-faults](network/availability-faults.md): The availability faults of 0.2.0 against their tests, a lull in an overload, and paced deletions
- [fair-queue](network/fair-queue.md): Who waits and who is refused, one window per link, and the rate of expiry
- [overload](network/overload.md): Behavior beyond capacity
- [link-window](network/link-window.md): Replication over a slow link
- [large-failovers](network/large-failovers.md): Substitutes for a successor, connections between nodes, and needless refusals of clients
- [leader-placement](network/leader-placement.md): Failover, return and balance by load, health and warmth
- [hot-shard-relays](network/hot-shard-relays.md): Followers that relay the requests of a hot shard, built and removed
- [fitness-to-lead](network/fitness-to-lead.md): Nodes that send heartbeats and do not serve
- [rebuild-latency](network/rebuild-latency.md): Other sessions' latency while a node returns
- [catch-up-slices](network/catch-up-slices.md): What a catch-up after lag costs the other players
- [snapshot-pacing](network/snapshot-pacing.md): What a rebuild and a repair cost the other players
- [tls](network/tls.md): TLS: authentication and the cost per frame
- [tls-at-scale](network/tls-at-scale.md): A restart beside thousands of TLS clients, and the memory and CPU time of a session
- [certificate-rotation](network/certificate-rotation.md): Replacing certificates without a restart

## Cluster and operations

- [placement-and-repair](operations/placement-and-repair.md): Placement, the cluster map and repair
- [moves-at-scale](operations/moves-at-scale.md): Moves, planning and leaders with 1,000 nodes
- [shard-split](operations/shard-split.md): Splitting a shard while it serves
- [shard-split-pause](operations/shard-split-pause.md): The pause of a split, its writes and its space
- [split-clients](operations/split-clients.md): Clients, scans, history and backups across a split
- [cluster-identity](operations/cluster-identity.md): Telling clusters apart, and creating one explicitly
- [shard-creation](operations/shard-creation.md): How version 0.1.0 created shards
- [failure-domain-names](operations/failure-domain-names.md): Parsing the names of hosts and zones
- [stored-settings](operations/stored-settings.md): Settings that the cluster stores
- [cluster-version](operations/cluster-version.md): One cluster version, and the upgrade policy
- [process-lifecycle](operations/process-lifecycle.md): Finding, starting and stopping node processes
- [rollback-in-one-transaction](operations/rollback-in-one-transaction.md): Refusing a rollback that clients could see in part
- [backup-cut](operations/backup-cut.md): A consistent cut for backups
- [backup-at-size](operations/backup-at-size.md): Parallel, compressed backups that yield to players
- [continuous-backup](operations/continuous-backup.md): The archive, and restores to any second
- [archive-lost-objects](operations/archive-lost-objects.md): An archiver that does not trust its store
- [standby](operations/standby.md): A second cluster that follows the archive, its promotion, and fencing
- [key-scans](operations/key-scans.md): Key scans for clients
- [monitoring](operations/monitoring.md): Alerts and operator checks

## Client and gateway

- [client-structure](clients/client-structure.md): The layers of the client
- [client-batching](clients/client-batching.md): The client's CPU time, and batching by load
- [address-discovery](clients/address-discovery.md): Clients that have only addresses
- [session-interruptions](clients/session-interruptions.md): Requests that are queued behind a lost write
- [language-bindings](clients/language-bindings.md): A batch interface for C#, Go, Java and Node, and when a future delivers an interruption
- [gateway-data-mapping](clients/gateway-data-mapping.md): Redis types on records
- [gateway-pipelines](clients/gateway-pipelines.md): Merging the commands of a pipeline
- [gateway-merged-writes](clients/gateway-merged-writes.md): Why merged writes cannot keep both their errors and their timeout
- [gateway-reconnects](clients/gateway-reconnects.md): Silent reconnects of Redis clients
- [gateway-leases](clients/gateway-leases.md): Fingerprints inside the write's own request
- [gateway-write-rule](clients/gateway-write-rule.md): An exact rule in place of recognizing resends
- [gateway-wait-queue](clients/gateway-wait-queue.md): One ordered queue with deadlines for scripts and blocking pops
- [gateway-scripts](clients/gateway-scripts.md): Scripts in child processes as optimistic transactions; WATCH, channels and cursors

## Measurement

- [peer-comparison](measurement/peer-comparison.md): A sharded Valkey on the same cores, within the latency limits
- [baseline](measurement/baseline.md): The commit that later ones are timed against
- [benchmark](measurement/benchmark.md): The load generator and its audit
- [performance-0.1](measurement/performance-0.1.md): The measurements of version 0.1.0
- [performance-0.2](measurement/performance-0.2.md): The measurements of version 0.2.0
- [performance-0.3](measurement/performance-0.3.md): The measurements of version 0.3
- [release-comparison](measurement/release-comparison.md): Version 0.3.0 against 0.2.0 on one machine
- [cost-of-fixes](measurement/cost-of-fixes.md): What the fixes after `7050c8d` and after 0.3.3 cost the main job
- [reference-run](measurement/reference-run.md): The reference run's method, and the baseline of 0.3.3
- [capacity](measurement/capacity.md): The dense shape's capacity on one disk, and what limits it
- [other-targets](measurement/other-targets.md): Valkey at its best, the other shapes, and players beside each fault
- [runs-0.4](measurement/runs-0.4.md): The runs behind the figures of 0.4.0, and the design that would remove each miss
- [single-machine-limits](measurement/single-machine-limits.md): The roofline of one machine
- [multi-machine](measurement/multi-machine.md): What separate machines showed
- [rebuild-at-size](measurement/rebuild-at-size.md): What restarted and slowed a large rebuild, where disk space levels off, and why saves are refused
- [deployment-runs](measurement/deployment-runs.md): Rehearsals, the slice at real density, Kvrocks, and the run that did not happen
- [scale-runs](measurement/scale-runs.md): Every run on separate machines, by commit
- [where-the-time-goes](measurement/where-the-time-goes.md): Whether the machines of a large cluster compute, send or wait
- [rehearsal](measurement/rehearsal.md): Parts of the run on 1,000 machines, and the cause of each failed request
- [full-size-run](measurement/full-size-run.md): The full load on 500 machines, and the clients' congestion that failed it
- [interface-timings](measurement/interface-timings.md): Earlier timings of the client interfaces, backups and TLS
- [feature-figures](measurement/feature-figures.md): The archive, backups, subscriptions, client interfaces, the gateway and sizing, up to the first build of 0.4.0
- [special-loads](measurement/special-loads.md): The fast path at 2 ms, idle nodes, overload and degraded clusters

## Testing and reviews

- [ci-duration](testing/ci-duration.md): Precompiled headers, and hints for the mutation check
- [simulator-findings](testing/simulator-findings.md): The simulator and what it found
- [replay-oracle](testing/replay-oracle.md): Comparing each fast reply with its replay
- [mutation-lists](testing/mutation-lists.md): Keeping mutations out of the rules
- [history-checker](testing/history-checker.md): Checking histories against the promises
- [independent-check](testing/independent-check.md): Model-labelled checks of the promises under faults
- [history-check-0.4](testing/history-check-0.4.md): A model-labelled check of release 0.4.0 and its rolling upgrade under faults
- [history-check-fast-paths](testing/history-check-fast-paths.md): A model-labelled check of keys on the fast path, anchors, additions and datagram streams under faults
- [history-check-splits](testing/history-check-splits.md): A model-labelled check of splits, stored failures, sliced captures and logged cuts under faults
- [history-check-succession](testing/history-check-succession.md): A model-labelled check of entry checksums, substitutes and switchovers, and a vouch that revives a moved shard
- [safety-review](testing/safety-review.md): A model-labelled review of damage, identity, old disks, time, resends, libraries, system calls and backups
- [design-review](testing/design-review.md): A model-labelled review of the design
- [transaction-review](testing/transaction-review.md): A model-labelled review of parallel commit, batching and the gateway's write rule
- [store-review](testing/store-review.md): A model-labelled review of the table store and its checkpoints
- [sorted-runs-review](testing/sorted-runs-review.md): A model-labelled review of the sorted runs, paced checkpoints and the leader's data path
- [availability-review](testing/availability-review.md): A model-labelled review of fitness, admission, the runtime and their tests, with a count of the mechanisms
- [network-review](testing/network-review.md): A model-labelled review of TLS, tickets and datagram streams
- [operator-run-0.4](testing/operator-run-0.4.md): A model-labelled run of the procedures for splits, the archive and the standby, with faults
- [new-user-run](testing/new-user-run.md): A model-labelled run through the manual
