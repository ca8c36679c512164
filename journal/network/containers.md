# A node in a container

## Changing cores

New threads got their cores from the process's default thread attributes. Once a cpuset excluded all of those, `pthread_create` failed and the node aborted.
Now the creator moves a thread after it exists, which may fail harmlessly, and the pinner corrects every thread once a second.

| Way to learn the allowed cores | Verdict |
|---|---|
| Read the cgroup's files | Rejected: two versions, and it misses `taskset` |
| Set all cores on a thread and read back what remains | Rejected: it escapes a `taskset` |
| Keep one sleeping thread unpinned, and read its affinity | Chosen |

The first test passed on 0.2.0 too: on a busy machine the node had pinned nothing, so it had set no default. With `--loop-core` it fails there.
The test changes the affinity of all threads, since a cpuset needs root. In one run with a real cpuset that moved from cores 0-3 to 4-7, the loop took core 4 and the other threads 5-7.
That run, with one record, did not abort 0.2.0.

## Shared cores

Claims were names of abstract sockets, which belong to a network namespace. Containers share no directory either. They nearly always share the time or the user namespace,
whose files in `/proc/self/ns` are one inode each and accept advisory locks, so a claim is now a lock on one byte of both. Loops that still cannot see each other
moved together for ever. Each move now happens with a probability of one half per second.

## Socket buffers

A client that does not read holds up to 4 MiB of kernel memory, which a cgroup counts.

| Option | Verdict |
|---|---|
| Small fixed buffers, counted at the accept | Rejected: buffers that allow large values would cut the connections of a small gateway to a fraction |
| Buffers that shrink as connections arrive | Rejected: that frees nothing already queued, and a window that shrinks drops packets |
| `TCP_NOTSENT_LOWAT`, a fixed receive buffer, and a measurement when an estimate reaches the limit | Chosen. Beyond a quarter of the memory, the largest holders are reset, since nothing else frees it |

With 512 MiB, 200 clients that do not read keep their connections, and 800 stay within 128 MiB. 0.2.0 exceeds that with both.
Nodes got only the limit on unsent bytes. A fixed receive buffer could drop the small packets of a busy client, which was not measured.

## A preloaded allocator

The program replaced 6 of the 20 forms of `operator new` and `delete`, and jemalloc supplied the others. All are replaced now.
