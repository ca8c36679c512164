# Bounding the work of one loop iteration

## Problem

At `701bbb9` a request ran to its end in one iteration, and a leader loaded a whole record first.

| Load | Effect |
|---|---|
| One request deletes 50 lists of 65,536 elements | 621 elections: the entry had an effect per element |
| 5,000 sessions each count 100,000 fields | 21 elections, and a lost write |
| One field of a cold record of 4 million fields | 1.7 s and 5 elections |
| Five reads a second of 500,000 fields | Others' causal p99 rose from 1 to 55 ms |

## Design

| Option | Verdict |
|---|---|
| Lower the limits | Not built. It breaks users, and a burst of requests within any limit still adds up |
| Evaluate on another thread | Not built. The cache and the pending versions would need locks on the main job's path |
| Stop an evaluation at a counted limit, and run the request's rules again when it is done | Chosen (U1, U2). No rule needs to know of slices, and the simulator can shrink them to one cell |

A list's deletion became one effect for a range of slots (U4), and loads became ranges of names (U3). Large entries reach the cache
in slices (U6). A first version limited slices to half of a loop's time; that went when loops got cores of their own.
These changes were not measured apart.

## Measurements

One 8-core VM with one disk, `peak.toml` at 100,000 operations/s with 200,000 sessions, 16 shards, **3 nodes**, `--pin-cores`.
Five nodes and two generators do not fit: the generator's own p99 delay was over 200 ms. The undisturbed causal p99 varies from 0.2 to
1.5 ms between runs, so a ratio of one run means little. No run had an election.

| Beside | Others' causal p99 before and during, ms | Limit |
|---|---|---|
| The hot auction, 100,000 bids/s | 1.47, 0.45; 0.33, 0.41; 0.68, 0.58 | 1.5x: met |
| The same, in three earlier runs | 0.28, 0.41; 0.31, 0.33; 0.46, 0.25 | Met |
| The same on tmpfs | 0.26, 0.63; 0.21, 0.28; 0.23, 0.40 | **Missed** twice |
| Four reads a second of 500,000 fields | 0.20, 0.41; 0.24, 0.48; 0.78, 1.12 | 2x: just **missed** twice |
| Extreme requests, five a second (the first seven cases) | 0.25, 0.49; 0.30, 1.33; 0.33, 0.42 | **Missed** once |
| Extreme requests without a pause | 0.30, 459; 0.40, 21; 0.39, 2,000 | **Missed** |

One field of a cold record of 4 million fields took 3.7, 5.3 and 4.0 ms through a gateway, and no node exceeded 30 MiB.

With bidders and players in one generator process, the auction's ratio was 2.1 to 3.0, and the generator's own p99 delay 0.5 to 0.9 ms.
With a generator thread on the core that takes the disk's interrupts, that delay reached 53 ms. Both looked like faults of the nodes.

These runs preceded the changes below.

## An episode of refusals

In 7 of 10 runs without a pause, 8,000 to 50,000 operations of other players were refused with `input_queue` for up to 2 s, about 45 s into
the extreme requests. The first guess, the write-back of deleted list slots, was wrong: charging them 192 visits instead of 12 changed nothing.

A temporary probe timed nine phases of every iteration above 0.4 ms. In a run with 29,853 refusals, one node spent 438 of 500 ms in checkpoint slices
of up to 19 ms, while it wrote back the removed record of 4 million fields. Eviction took under 3 ms. The code showed two faults:

- Each chunk that became empty was erased by itself from the front of a vector of thousands of chunks. A slice now erases its chunks in one step.
- A written cell cost 3 visits and a freed one nothing, though each takes about 12. A slice grows with the previous iteration, so it stayed at its maximum.

With both corrected, the longest checkpoint slice was 7 ms, and four runs of all cases without pacing had no failure. They were not measured apart.

## Stalls

An entry is still decoded, appended and copied in whole steps. A client that never pauses keeps a loop in them for about 10% of the time, and a p99 within 2x allows under 1%.

| Option | Result |
|---|---|
| Read a value in parts, and give a read's result buffer to the connection | Kept. The longest step of a leader beside 32 MiB replies fell from 50 to 4 ms |
| Limit a link's sends in every iteration | Kept. The longest send phase fell from 27 to 7 ms |
| Let only 32 units run at once after a request for the same record was sliced | Kept. Each of 2,000 list reads had wasted 256. Beside `tenfold_accounts`, 3.6x became 1.0x to 1.3x |
| Headroom in the WAL's and the checkpoint's buffers, which doubled right after a large value; TLS in slices | Kept; not measured by themselves |
| Stream an entry through the log, the WAL and the links | Not built: it changes every layer. A write of 16 MiB still has steps of 20 ms, mostly copies and page faults |
| No pacing (`stall_per_mille = 0`) | Others' p99 is 13 to 31 ms beside all cases, which then take a minute in all. Kept for imports |
| One debt per node, for every step above 0.26 ms | Rejected. The saves of `peak.toml` reach 1 MB, so they were charged and waited 0.97 s behind the bulk client's debt |
| A debt per connection, for requests beyond 512 operations or 2 MiB (U7) | Chosen |
| The same without a charge per record | 3.7x, 0.9x and 1.5x beside `most_records`, whose steps take 3 ms |

Three runs of `extreme_requests.py --nodes 3 --pin-cores --seconds 8` had no election and no failure. The second one's baseline was disturbed.

| Others' causal p99, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Alone | 0.72 | 2.30 | 0.66 |
| `tenfold_accounts` | 0.84 | 1.68 | 0.70 |
| `largest_values` | 0.78 | 0.92 | 0.93 |
| `largest_outcome` | 0.81 | 0.91 | 0.69 |
| `most_records` | 0.83 | 0.89 | 0.61 |
| The worst of the other eight cases | 0.95 | 1.17 | 0.68 |

The hot auction then gave 1.17x, 1.57x and 1.06x. Its first attempts found a victim of pacing: the benchmark loaded records with 1,024 operations
per request, which beside players took longer than the run. It now uses 512.

Pacing costs the bulk client: `list_capacity` takes 8.5 s instead of 0.3 s, and the 980 requests of `huge_record` would take 7 minutes instead of 12 s.
So in 8 s the cases with many requests only begin to fill their records. Their later reads, deletions and write-backs ran only without pacing.

Pacing cannot slow an open-loop client, whose requests start after half of their timeouts. The generator's timeout is 30 s; with the default of 2 s,
writes of 16 MiB would wait 1 s instead of 5 s. Parts of transactions and writes of up to 1 MiB are never postponed.

## Replaced tests

| Change | Verdict of a second reader |
|---|---|
| The assertion "slices are not paced" went with the rule of half the time | That left `min_slice_interval` without a test. The assertion holds for it unchanged, and is restored |
| The bidders of `hot_auction.py` got their own process | Fair to the nodes, but nothing checked that the bids covered the measured phase. The script now does. It no longer measures players who share a client with bidders |
| `CommitsNothingWithOldDisksThatForgotLaterTerm` | Stricter. `V2_commit_without_answers` fails it with 5 of 5 seeds |
| `ServesNewClientThatFirstHearsForeignNode` | As strict. `N4_trust_first_node` fails it with 5 of 5 seeds |
| The output scenario stalls only the leader's replies, and counts all 40 | Stricter. A concurrent change had cut its stall from 1,500 to 200 ms; that is undone, and 15 seeds pass |

## Reasons for the rules

- **U1, U2** A sliced request must behave as if it ran at one instant.
- **U3** A cell that is only on disk must not be read as absent.
- **U4** An entry's size must not grow with the length of a list.
- **U5** Replicas and backups compare the state at one log index.
- **U6** A read must not see a part of an entry.
- **U7** The client that sends very large requests should wait, not the others.
