# Earlier timings of the client interfaces, backups and TLS

All are from release 0.1.0, on a machine that other work shared. The manual has the current ones.

## Client interfaces

Requests per second, as the median and range of three 1 s runs. Each session alternates a causal write
and a checked read in a closed loop; a single session uses the blocking calls. "C++ polled" is
`use_io_thread = false`. The cluster is one node with its data in tmpfs, on the same 32-core VM.
Commit `6ac059c`; another benchmark used about half of the cores meanwhile. A blocking call through
the I/O thread pays for several thread wake-ups, so a game loop should poll.

```sh
cmake --build build --target time_native
PYTHONPATH=clients/python TANDEMKV_LIBRARY=build/lib/libtandemkv.so \
  clients/timing/time_interfaces.py --config cluster.toml
```

| Value bytes | Sessions | C++ polled | C++ | C | Python |
|---|---|---|---|---|---|
| 100 | 1 | 50,701 (40,408 to 64,194) | 4,165 (3,929 to 4,599) | 4,332 (4,086 to 4,590) | 3,996 (3,729 to 4,013) |
| 100 | 1,000 | 907,599 (888,283 to 1,002,402) | 764,727 (585,154 to 798,630) | 190,497 (174,103 to 212,442) | 37,259 (36,132 to 39,083) |
| 65,536 | 1 | 13,934 (11,341 to 15,030) | 3,447 (3,022 to 3,505) | 3,534 (3,170 to 3,670) | 3,151 (3,021 to 3,283) |
| 65,536 | 16 | 22,102 (20,572 to 22,793) | 20,247 (19,420 to 23,007) | 20,525 (19,704 to 21,190) | 19,217 (18,547 to 20,386) |
| 1,048,576 | 1 | 959 (909 to 997) | 768 (748 to 829) | 714 (663 to 791) | 617 (542 to 634) |

With TLS:

| Value bytes | Sessions | C++ polled | C++ | C | Python |
|---|---|---|---|---|---|
| 100 | 1 | 32,524 (32,252 to 33,172) | 4,177 (3,813 to 4,221) | 4,245 (3,732 to 4,288) | 3,724 (3,573 to 3,726) |
| 100 | 1,000 | 738,089 (686,447 to 792,148) | 731,440 (689,259 to 828,111) | 233,825 (232,515 to 288,831) | 33,023 (31,814 to 36,930) |
| 65,536 | 1 | 4,064 (3,774 to 4,292) | 2,474 (2,170 to 2,760) | 2,591 (2,224 to 2,644) | 2,291 (2,225 to 2,537) |
| 65,536 | 16 | 10,111 (9,769 to 10,165) | 9,835 (9,277 to 9,907) | 9,233 (8,904 to 9,492) | 9,680 (9,100 to 9,713) |
| 1,048,576 | 1 | 408 (400 to 424) | 366 (365 to 402) | 365 (360 to 371) | 336 (326 to 336) |

A client of 400 shards takes 200 KB when idle and 390 KB after it has written to all of them.

## Backup, with RocksDB as the store

One machine with 32 shared cores and a load average near 49, single runs, so the times are upper
estimates. 5 nodes and 400 shards served `bench/workloads/peak.toml` at 50,000 operations/s.

| | |
|---|---|
| Backup of 213,656 records (153 MB) | 8.6 s; writes paused for at most 9.5 ms; no failed request and no election |
| Restore into 16 shards | 2.4 s; `tandemkv-bench --stages audit --invariants-only` passed |

In another run, a node was killed while a backup of 307,091 records was being read. The backup
completed, and its restore passed the same audit.

## TLS

A connection with TLS holds about 27 KB in a node, against 0.3 KB without. A handshake takes 2 to 4 ms
of the node's event loop (OpenSSL 3.0, on a heavily loaded machine). A node runs one handshake step per
loop iteration, so a burst of new clients connects at a few hundred per second and node, and does not
stall other requests.
