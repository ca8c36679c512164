# Design review

A model-labelled review, by a model that did not write the code, starting at commit `7efb4ea`.

It read the public headers, `src/` apart from the cell cache, the record store and the POSIX WAL
driver, the checker, the examples, the Python package, and most of the benchmark and the simulator.
Tests were sampled. Scripts compared includes with CMake links, and searched for names without a
second use, settings and counters without a reader, tests without an assertion, repeated runs of six
lines, and broken links.

## Bugs

Each has a test that failed before the fix, except those in the last row.

| Symptom | Cause | Fix |
|---|---|---|
| A client that timed out and resent a pipeline of 300 increments got 556 applied | A gateway connection with 256 queued commands is not read, so its close went unnoticed | A paused connection subscribes to `EPOLLRDHUP` |
| A request with a timeout above 10 s, such as a batch of a restore, failed after waiting 10 s | The leader caps a wait. Its comment said that the client repeats the request, and the client did not | The client repeats it |
| `SESSION IMPORT` accepted any epoch with a valid checksum | The checksum does not authenticate. Nodes refuse epochs above 2^48, and all connections of a gateway share one | Tokens above 2^40 are refused |
| A backup failed with "no replica holds the snapshot" when one node died | Only the leader had applied the marker so far | The command waits up to 10 s for another replica |
| `scan` listed expired records, so `restore` could call an empty cluster not empty | It ignored the deadline cell | It compares the deadline with its own clock |
| `scan > /dev/full` and `status > /dev/full` exited with 0 | Only the data commands tested their output | One test for all commands |
| `restore` from a named pipe hung | It reads the file twice | A pipe is refused |
| `backup` replaced a file that appeared while it ran; with an empty path it failed only at the end | One test of the path, at the start | The path is tested again before the rename |
| The checker accepted a sample of a shard that does not exist, which checks nothing | No validation | The header is refused |
| `replace_file` did not sync its directory; `shard throttle 0 4294967296` meant 0; `--host '[::1]'` was refused; no critical alert fired with every node down | | Fixed. The second and third were tried at the command line. The sync and the alert rule are untested |

The backup failure was not found by reading. It was 1 of 123 backups in a loop that killed a node of
three about once a second. With the fix, 88 of 88 succeeded under sanitizers. Every restore kept the
coin total and equal pairs of lists. Random commands through the gateway, with resets and node
crashes, found nothing: 1.06 million, and 440,000 more under AddressSanitizer and
UndefinedBehaviorSanitizer. Neither did 1,620 mutated histories crash the checker.

A loss of causal writes after a gateway crash is still not reported by itself. `SESSION REQUIRE` now
lets an application detect it; [gateway-reconnects.md](../clients/gateway-reconnects.md) has the options.

## Structure

Includes and CMake links run one way, and no file has more than 600 lines. Every setting is read.
Two tests have no assertion in their body; both assert in their fixture.

| Finding | Change |
|---|---|
| Two in-memory stores of tests evaluated operations separately | `tests/support/reference_record.h` |
| The backup decoded effects itself, and the gateway converted the wall time itself | They call `visit_effects` and `Clock::get_wall_time_ms` |
| Two copies of flush, sync and rename, and two of the brackets around an IPv6 host | `publish_file` and `format_address` |
| The root `CMakeLists.txt` skipped directories that did not exist | Removed |
| `Fate` and `blamed` in the checker; two meanings of `is_transaction` in the gateway | `FinalStatus`, `closest_version`, `is_multi_block` |
| The wire format lacked `waits_for_lock`, the cap on a wait, and that a bare Flush has no reply | Added |
| The history format allowed omitting an empty result `value` and `shard` 0, which changes their meaning | Corrected |

## Fixed after the rewrite

| Finding | Change |
|---|---|
| `Counters::waits` and `ProcessUsage::peak_resident_bytes` had no reader | Removed |
| The server created its data directory without syncing the parent | It shares `create_private_directory` with the WAL and the store. The sync is untested |
| Two copies each of `make_random_seed`, of a view's list of voters, of the longest wait and of the test of the node id | One each |
| The manual lacked `src/backup/`, the map's record, the directory locks, the memory behavior, load admission and the new RocksDB options. F2, R7, the heartbeat's signed fields and the limit on a client id were inexact | Corrected |

## Left as it is

| Finding | Reason |
|---|---|
| `common/keys.h` also holds `parse_integer` and `quote_bytes`, and `common/files.cc` does I/O in a library marked `DETERMINISTIC` | A split changes an include in most files. No deterministic code calls the file functions |
| `replication`, `client` and `node` include `net/transport.h` without linking `net` | It is an interface without code, which the simulator also implements |
| The command line, `APPLY` and the history format each have a table of operation names | They are three syntaxes with different sets of operations |
| The RESP parser and the history's JSON writer are written by hand | The parser returns views into its input. The writer's strings are percent-encoded bytes, and it runs inside the load generator |
| The gateway bounds memory per connection (32 MiB of input, 64 MiB of output), but not in total | `--max-connections` is the only bound, as it is in Redis by default |
| A backup stops using a node after one unanswered call | With one replica per shard, a stall then fails the backup, with an error |
| A restore does not retry a refused batch | The client retries through failovers for 60 s, and `--overwrite` repeats a restore safely |

## Second review: storage and the late commits

Also model-labelled, by a model that did not write the code, starting at `1ae1b51`. It read all of
`src/storage/`, every reader of a cell value (evaluator, pending versions, replay, expiry, transactions,
snapshots, backup), and the source changes of `f36b623`, `8429240`, `783bbf7` and `a58233f` to `2545ff8`.
It compared the protocol, disk format and wire format pages with the code.

It found no wrong answer, no data loss and no leak of a pin or counter. It found these, and reproduced
each before the fix:

| Symptom | Cause | Fix |
|---|---|---|
| One request of 4,096 prefix reads, on a record of 409,600 fields and one large value, stalled three nodes in turn: five elections until its timeout of 30 s | The search for truncated values ran before the limit on scanned fields | It stops at that limit and reloads. The request is refused in 0.13 s |
| The same with 4,096 counts after that record was deleted: three elections | Deleted cells stay cached until a checkpoint, and did not count | A limit of their own, tested between operations. Refused in 0.14 s |
| In the simulator, a leader whose links became 200 ms slower still refused every causal request after 31 s, without load | The lowest round trip of a connection never aged | A delay that lasts 30 s becomes the new minimum. A shorter period would let real congestion raise it too; none was tried |
| 128 steps of the clock hand, an iteration's most, took 13 ms on one record of 100,000 fields | Each step searched all cells for values to truncate | One search per load or write-back: 2 µs |
| With `cache_bytes = "8GiB"`, the error named a `memory_bytes` that was refused again | The other shares grow with it | It iterates to a sufficient value |

The eviction fix has no test, since only its time differs. Two observations, from reading only, are
left: a read that waits for a reload counts twice, so its value stays until the clock hand passes; and
`replay_bytes` misses a cell that is overwritten between the start of a checkpoint and its write-back,
so a replay can take up to about twice the estimate.

| Check | Result |
|---|---|
| Five processes with `large_value_bytes = 2`, a checkpoint every 300 ms, a leader kill, and caches of 2 and 16 MiB | The history and the audit passed. The smaller cache refused 464 operations |
| `strace` of an ingestion with direct I/O | The file is synced before it is ingested |
| 10,000 simulator seeds, at `461b034` | Passed |
| `make faults` on six cores, at `42e5bdc` | 18 of 19 passed. In `two_of_five` the paused nodes got SIGHUP when the shell that had started the suite in the background ended, as a paused `sleep` does too. In the foreground it passed |
| `make test`, the mutation check and 10 s of each fuzzer, at `c4c81d6` | 504 tests passed, 90 of 90 mutations were caught, no crash |
| clang-tidy on every `.cc` file changed from `7efb4ea` to `c4c81d6`; `.ci/run lint`; a search for repeated lines and unused names | No finding beyond tables and boilerplate |

### The manual, from a clean clone

`make demo` took 6.5 minutes on six cores and passed, as did `make package` and an installation
into a prefix. The samples of the README, the examples and these
pages ran: cli, client-api, gateway, operations, backup, monitoring, security, benchmark, workloads,
history-format and testing. The rate sweep ran at lower rates.

| Finding | Change |
|---|---|
| The gateway sample's first commands ran before the gateway listened | It waits a second |
| Debian's `pip` refuses to install outside a virtual environment | The page says so |
| A command in `docs/performance.md` set `cache_bytes` above what the default `memory_bytes` permits | Reported to its author |

Not run: the systemd installation, the sanitizer stages of `.ci/run`, `measure_all.py` and the comparison with Valkey and etcd.

## Third review: the last changes, and the pages against the code

Model-labelled, by a model that did not write the code, at `7f2f243`. It read every change to `src/`
since `c4c81d6`, most of `src/replication/`, `src/node/` and the client's session and call logic, and
the encoders of the messages, WAL records, store keys and backup file. It compared them field by
field with the format pages, and rule by rule with `docs/protocol.md`. Scripts checked the whole tree
for include cycles, unused names and symbols, unread settings and counters, repeated lines and broken links.

It did not read the gateway, the checker, the benchmark, the simulator, the Python package or the
tests, nor most of `src/cli/`, `src/net/`, `src/cluster/` and the evaluator.

It found no wrong answer, no data loss, no cycle between directories, and no unused function,
setting, counter or message. Every field order and type number matched.

| Finding | Change |
|---|---|
| Two copies each of the tests for a settled view and for an available member, and four of the log's last position. All are shorter than the six lines that the search for repeated lines needs | One each. 300 simulator seeds keep their fingerprints |
| T2 had the client answer its caller before it sends the decision; the code does the reverse | Corrected |
| F2 skipped only records that would wait for a lock. The code also skips a prepare that conflicts with one | Corrected |
| S2, S3, B2, R8 and V6 omitted a condition or were inexact | Corrected |
| The disk format lacked three field types, the seed of a checksum chain, `batch.ingest`, and the layouts of the control state and the cluster map. The wire format lacked a signal's `index` and two cases of ShardInfo | Added |

Left, from reading only:

- `Node::renew_waiter_budget` always starts at the lowest shard, so a shard with many ready waiters
  delays those of later shards. A full queue takes 16 iterations.
- `FollowerLink` and `Leader` depend on each other, only so that a link can ask whether the leader serves or sends a snapshot.

## The remaining directories

A second model-labelled review, at `3dd2a78`, read the gateway, CLI, backup, server, Python client, checker and benchmark scripts in full, and the changes to the core. All of these were fixed:

- `restore --overwrite` could never replace a record of more than 131,072 cells, although its error advised repeating it.
- A backup's time was read after its cut.
- Two messages had gained fields without a new wire version. No released build wrote data format 2, so that number stays.
- `degraded_shards` missed a follower that needs a snapshot, and V6 described an earlier rule.
- `measure_all.py` dropped cluster options in its peer sections.
- Error names, the search for a configured node and the search for one key per shard were each written twice.

One finding stays: `SnapshotSender` asks its `Leader` whether a transfer is urgent, a cycle within `src/replication` that `FollowerLink` has too.
A copied flag would be up to one tick old.

## Fifth review: the restructured core, its limits and its tests

Model-labelled, by a model that did not write the code, at `16d7db6`. It read the ownership and the shared structures of `raft/`, `shard/`,
`worker/`, `node/` and `client/`, admission, the pacers, `tcp_streams.cc` and the gateway's leases. The rest of `src/` was only searched.

### Structure

There is no include cycle, no `default:` label and no class that holds its owner. The client's parts call upward through three listeners.
Request data is a parameter (`Attempt`). The core has no shared mutable host: `ShardEnvironment` is constant, and holds only references.

| Finding | Change |
|---|---|
| 16 comments were only a rule's label | Each gives its reason |
| `tcp_streams.cc` also kept the timeouts and the order of handshakes | `SetupQueue`. At 598 lines, it still joins input, output and the life of a connection |
| One file had the scenarios of old disks and of snapshots | Split |
| Each part of a shard gets all services of `ShardEnvironment`, so its constructor does not show which it uses | Left |
| `CacheAccount` has public fields that five files change. Other files change the epoch, the cluster id and the retry budget in `ClientContext` | Left. These are the closest to a host |
| `ScratchBuffers` carries a request's records between calls of one attempt, and nothing checks that two users do not overlap | Left |
| Six tests of a request's, reply's or entry's kind are ranges of an enum, so a new kind compiles without a decision. Operations have none | Left |
| 1.3 invariant checks per 1,000 lines, as before the restructuring | Left |

### Limits and pacing rules

53 were removed in turn, as mutations. 26 passed every scenario and 100 seeds, and only one of those had a unit test.
Among them were the caps on pending bytes, the stop at a full cache, the followers' window, and the rates of snapshots and scrubs.
46 are now mutations that a scenario catches. Six more have a test in `pacing_rules_test.cc`, which failed with the mutation.

The test of a paused gateway passed three times out of three without the condition that a lease is not revoked. A new test delays a write in
a proxy until its resend has been applied. Without the condition it was applied twice, in three of three runs.

Not tried: the limits of `net/`, `store/` and the gateway's memory, which have unit tests. The 10 ms that a part waits for a lock
has a new unit test. No test was found for the count of 200,000 clients, or for the batch sizes of client expiries, confirmations and pings.

### Elections

Simulated work takes no time, so a scenario cannot show that a large request causes no election, and `tests/memory` runs one node.
The fault suite's `extreme_requests` now checks that on five processes. It passed once, on 8 cores. For the memory loads, only `measure_memory.py` checks it.
On nodes of 512 MiB, the cases `long_list_names` and `full_lists` caused no election either, but a node reached 612 MiB, other players' causal p99 was
2.0 and 1.1 s, and 136,378 of their operations failed (`extreme_requests.py` at 20,000 operations/s, one run of a `-O1` build). That is open.
The fault suite reports the needless elections of a handover, and only the scenarios require that there are none.

### Replaced tests

| Test | Verdict |
|---|---|
| The backlog on a small disk, of 14 entries | Exact, follows from the limit, and fails without it |
| Disks that another program fills; `full_disk`; `limited_links` | As strict or stricter. `full_disk` now requires that the node keeps running |
| Output memory | The stall of 1,500 ms is back, and all 40 replies are counted. Only the leader sends them |
| Stored results | Stricter: a refusal became success, and a retry is answered after a restart |
| Output budget of the cache scenarios | Equivalent. A small result at a full pool had no test, and has one |
| The store without RocksDB | Damage is tested more strictly. The bound of 4 on write amplification had been lost, and is back: 2.98 measured |
| Requests after a lasting increase of latency | It no longer failed without the rule of 30 s. A new scenario does |
