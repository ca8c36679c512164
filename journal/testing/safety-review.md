# Review of the edges: damage, identity, old disks, time and resends

Model-labelled. Reviewers who had written none of the fixes read every limit in the README and `docs/`, and tried
further inputs on real processes. The question for each limit was whether default settings give a wrong answer, a second
effect or an unreported loss while only a minority of the replicas has failed.

## Findings

| Input | Result | Fix |
|---|---|---|
| Drain all founders, and start them on copies from before the drain | All voters of the old view are a quorum, so they served old values | V8 |
| A machine with four of six nodes jumps by 25 h | Its nodes were a majority of the clocks | A machine's nodes count as one clock |
| A sole replica's WAL is truncated or has a flipped byte | Recovery treated it like a replica that a peer will rebuild | It refuses to start, and writes nothing |
| Restore after `config set strong_only_fields` | The target took the older list from its file | The backup carries the list |
| An ioredis without `CLIENT SETINFO` resends; an ioredis waits 16 s for a lost reply | A second effect | Recognized by its `info`; the 15 s count from the close |
| The resend of an applied `APPLY ID` meets an outage | `TRYAGAIN`, which means "not applied" | `INDETERMINATE` |
| ioredis resends a game loop's commands, each in its own segment, and the first is a read or has an `ID` | Its reply overtook the others, which then counted as new. An applied `APPLY ID` got `ABORTED`; a plain write ran again | The first reply waits 100 ms, a long first pipeline may continue, and a resending library's `APPLY ID` fails only with `INDETERMINATE` |
| A scrub ends in a tie, and the leader restarts | The refusal was only in the leader's memory, so the wrong replica answered | Every replica that answered stores the tie |
| Two disks of another cluster hold a quorum of one shard of three replicas | A new client that reached them first took their cluster for its own | The rule for sole replicas in N4 now holds for every replica count |
| A program closes its client after a causal write, or has no `on_lost_writes` and sends nothing more | A loss was reported to nobody | The close waits for the commit, and both cases warn |
| A hosts file has `10.0.0.1`, and `::ffff:10.0.0.1` or `0xa.0.0.1` | Two machines, so the reported tolerance was false | An error that names the line |
| A hosts file starts with `localhost` | Refused as a possible title | Accepted |

The tie could also have gone into the log, which would reach replicas that were down. That was not built: a tie needs a wrong
version among those that answered, and a replica that was down has no part in it.

A warning at every close with an unconfirmed write was rejected, since commit notices take 200 ms and nearly every short
program would print it. A client with siblings still only warns: its wait would run their callbacks inside a destructor.

## Replaced tests

| Test | Verdict |
|---|---|
| A retry keeps the deadline | Deleted with the client's clock, and not replaced. `KeepsDeadlineOfWriteThatIsRetriedAtNextLeader` restores it |
| The checker accepts an `indeterminate` behind another | Needed only for the gateway, but applied to every history. It now needs `has_merged_requests` |
| The backup's hash of the received bytes | No test failed without it. One now changes a byte in a proxy |
| `ServesNewClientThatFirstHearsForeignNode` | The wider N4 makes the node refuse first. The test now hides the other nodes' ids from it, and asserts the same |
| `CommitsNothingWithOldDisksThatForgotLaterTerm` | It could not fail: the deposed leader resigned before a follower had its view. It now requires that both followers log the view, and that the leader stays. `V2_commit_without_answers` fails it |
| `V3_keep_damaged_disk` | Neither a scenario nor 3,000 seeds caught it. `ElectsNoLeaderAmongDisksThatAreKnownToBeOld` does |
| Two interrupted replays; results of crashed clients; a lost expiry; a locked record's expiry; creation; the store; `APPLY ID` | As strict. Their setup changed with the rules, and each keeps or extends its assertions |

## Inputs that found nothing

| Input | Checked |
|---|---|
| 30 rounds that flip, zero, truncate, delete or exchange a random file of one of three nodes, with and without a reboot | All 400 records against a model, twice per round, and the state hashes |
| 14 kills or pauses of one or two of five nodes, while two clocks jump by up to 400 days | 10,327 chains of four writes submitted without waiting, of which 10 were cut, always to a prefix. 7,043 payments that two clients raced under one idempotency key were each applied once |
| Ten rounds in which two of five nodes return on copies of any age or empty, after writes and a `config set` that only they and one dead node had | No answer until that node returned, and then the last value and the stored setting |
| A backup under 8 keyed payers with a node down, by an operator whose clock is off by 25 h or 400 days, restored into 3 shards | All 9,009 payments, repeated there, had their first result and one effect |
| redis-py 4.3, set to retry as version 6 does, under 13 faults of the gateway, a proxy and the nodes | No second effect and no stale read in 8,296 iterations. Its pipelines report the failure instead of resending |
| An ioredis game loop and a redis-py pool under 10 to 14 faults each, also between two gateways and with leases | No second effect beyond the one below, and with ioredis no effect of a command that got `TRYAGAIN` or `ABORTED` |
| `peak.toml` with 2 million sessions and 16 shards, at 50,000 operations/s for 30 s, with a leader killed | The full audit of 2,042,215 records. 32 causal writes were lost and reported |
| Version 0.1.0 writes 1,500 records and keys to 1, 3 and 5 nodes, rebuilds a node, and is stopped, killed or rebooted | The upgraded cluster, and a restore into 7 shards, return the same records and deadline, and refuse repeats of the keys |

## What remains

- A Redis resend runs again in the cases that the manual of 0.2.0 lists. In the first, the gateway receives the same bytes
  as from a pool that opens a connection for a new `INCR`, so refusing one refuses the other. A run met it: a proxy dropped the reply to the first write of five
  new redis-py connections and closed them normally, and all five ran twice. Suspecting every close that comes 100 ms after the reply was
  considered and not built: it refuses ordinary scripts, and misses a proxy that closes at once.
- A leader answers from data that vanished below the checksums until a scrub finds that. Preventing it would take a second replica for every cold read.
- Old or foreign disks that reach no node of the right cluster cannot be told from it.

## Libraries and system calls

A model-labelled comparison of the code with what each interface does at the version of Debian 12. The last column says what was opened for it.
A row without a source rests on the reviewer's knowledge of the interface.

| Interface | Mismatch | Fix | Source |
|---|---|---|---|
| `std::random_device` of libstdc++ 12 | It executes the 32-bit `RDSEED` where the CPU offers that. On AMD Zen 5 with old microcode, that often returns 0 as a success (CVE-2025-62626). Two draws seeded the ids of boots, disks, clusters, clients and backups. Not reproduced: this machine hides `RDSEED` | `getentropy` | The library's disassembly; zeroc-ice/ice issue 6206, with 4.1 million zeros in 15 million draws |
| OpenSSL 3.0.19 | It never updates a TLS 1.3 key by itself, and RFC 8446 limits an AES-GCM key to 2^24.5 full records. A link between nodes lasts for months | `SSL_key_update` after 2^24 records | openssl/openssl issue 23566 |
| lua-cjson 2.1.0 | Its buffer comes from `malloc`, not from Lua's allocator. A script with a limit of 16 MiB took 556 MB | `RLIMIT_DATA`, which leaves 208 MiB of address space by default. The largest messages took 51 MB of it | `strbuf.c` |
| `fsync` with `O_TMPFILE` | The file was synced only while its link count was 0. A journaling file system commits that count with the directory; others need not. Not reproduced | A second sync after `linkat` | |

| Interface | Compared, without a mismatch | Source |
|---|---|---|
| `fsync`, `fdatasync`, `O_DSYNC` | No failed sync is repeated without rewriting its data, also for directories and across processes. Any error but a full disk ends the process | |
| `rename`, `unlink`, `flock` | Data is synced before its name, and the directory before the name is relied on | |
| `fallocate`, `posix_fallocate`, `mmap` | The emulation that direct I/O refuses is avoided; the returned error number is tested; the marker's page is written before it is mapped | |
| `O_DIRECT` | Aligned to 4 KiB; a refusal falls back to the page cache; `F_SETFL` keeps `O_DSYNC`; short writes continue. A device with larger sectors ends the process with `EINVAL` | |
| Clocks, `timerfd`, `eventfd`, `epoll` | `CLOCK_MONOTONIC` stops in a suspension, which X7 covers. Setting a timer clears its stale expiry | |
| Sockets | `MSG_NOSIGNAL`, partial sends, `TCP_USER_TIMEOUT` beside a closed window. The network errors that `accept` may pass on pause the listener for 100 ms, where the manual retries at once | `accept(2)` |
| OpenSSL, otherwise | The error queue is empty before `SSL_get_error`; no plaintext stays in a session; a role that cannot be read grants nothing | |
| RocksDB 7.8.3 | Release 0.1.0 has one column family, no merge operator and no blobs. The two dropped read errors that 8.3.3 fixes are [avoided](../storage/damage.md#the-dropped-read-error). 8.11 fixes stale reads of ingested keys under universal compaction; a conversion cannot repair what 0.1.0 may have stored so | Release notes of 8.3.3 to 8.11.3 |
| xxHash 0.8.1 | XXH3's values are frozen since 0.8.0, and the streaming functions are not used | Changelog |
| LZ4 1.9.4 | The checksum precedes the bounded decompression, whose length is compared | |
| Zstandard 1.5.4 | The corruption that 1.5.5 fixes needs level 13 or more. Backups use level 1, and Debian has the fix | Pull request 3517; Debian's changelog |
| simdjson 3.0.1 | The parser pads its input. `array::size` saturates at 2^24 - 1, above every limit that it is compared with | Header |
| Lua 5.1.5, libseccomp 2.5.4 | Bytecode is refused, and no finalizer is reachable. The filter covers one thread, and a script's process has one. A rule that fails to load denies its call | |
| mimalloc 2.0.9 | Segments of 32 MiB and 64 arenas, as `HeapReserve` assumes. `mi_new` aborts instead of throwing, and nothing catches `bad_alloc` | Source at `v2.0.9` |
| protozero 1.7.1 | Only the benchmark of etcd uses it | |

## Backups, scans and the core of 0.3.0

| Input | Result | Fix |
|---|---|---|
| An import or restore of a record that the cluster refuses, such as a set during a rolling upgrade | The loader took every `invalid_argument` for the limit of deletions, and sent the deletion alone. The present record was lost | Only that limit splits a request |
| An import over one very large record | Every other record of its request was absent between two writes | The request is split by record first |
| A stall that starts 700 to 750 ms after an overload's last refusal | The client's window ended only at a reply, so it refused 6,268 requests in the test's model. The test existed, but no CMake target had its file | The window ends at a request, and the lint stage finds such a file |

| Changed test | Verdict |
|---|---|
| `SnapshotKeepsOnlyItsRange` | Its timeout in CI is explained by the old bound, which a snapshot within a merge can never meet; the store did not hang. The replacement took the expected files from the snapshot, so a table with several shards would have passed. It now also compares the shards' files |
| The minute of `StoreDriver::wait_until` | Load could reach it in every storage test, since the store's threads yield. It is now a warning. Under ThreadSanitizer at a load of 150 on 32 cores, the snapshot test took 40 to 52 s in 12 runs; with random bytes drawn eight at a time, 24 to 44 s in 24 |
| Convergence awaits a disk's replacement | Stricter. At `71cf189`, seed 30219227 cuts off nodes 1 and 3 of five, and the operator wipes node 2 4 ms later. It fails there, and passes with only this change |
| Two scenarios of the store's suspension | Their replacement had neither a requested checkpoint nor a WAL write that never ends. Both are restored. No test covers `CheckpointPacer::update_store_urgency`, which saves at most a second per batch |
| `SlowWriteDetectorTest`; the rate limit of retries | Deleted with their mechanisms |
| The batch timer, snapshot rates, the store's urgency | As strict |
| The client's window | Its time to settle had grown from 4 to 8 s, and is 4 s again. Two setups keep 4 s instead of 2, since an overload now takes a second to detect |
