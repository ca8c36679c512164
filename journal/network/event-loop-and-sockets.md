# The event loop and the socket layer

All figures are from a throwaway echo program (two threads, loopback, 1 s runs, three runs each) or a
real node, on a 32-core VM whose load average was 25 to 60 from other jobs. They show orders of
magnitude. CPU times are those of the server's thread.

## Problem

The kernel costs about 7 µs per received and answered packet, and the protocol should cost about
3 µs per operation over five replicas. The socket layer must add almost nothing per frame, hold
20,000 mostly idle connections, and serve the gateway unframed.

## Design

- Level-triggered epoll, one `recv` of at most 256 KiB per readable connection, and one `send` per
  connection with output, at the end of the iteration. Edge triggering needs a second `recv` or a
  ready list of its own to stay fair. io_uring was no cheaper than epoll in earlier measurements of
  the hardware, and was not built. Asio was rejected without a measurement: it wants a buffer per
  pending read and has no hook between the last handler and the sleep.
- Input goes to one shared buffer. An incomplete frame of up to 16 KiB is copied back in front of the
  next read; a larger one grows in its own buffer, so no byte is copied more than a few times.
- Output buffers return to a bounded pool once sent. An idle connection owns no buffer.
- Stopping reads when output is backed up is not enough: one read can hold thousands of requests for
  large values. The frame loop itself stops at 4 MiB of output, and the rest is delivered later.
- A failed `send` only shuts the socket down. Closing at once would drop a refusal or TLS alert that
  is still in the receive queue.
- Surviving `EMFILE` in `accept` does not save a node, whose next WAL segment would fail to open. The
  listener keeps up to 2,048 descriptors free. With a hard limit of 20,000, it refused clients as
  intended and kept running.

| Shape, 128 B frames | CPU per frame |
|---|---|
| 16 connections, 64 frames in flight each | 0.116 to 0.123 µs |
| 200 connections, 1 in flight each | 5.8 to 7.1 µs |
| 1 connection, 1 in flight | 8.5 to 9.5 µs |
| 1 connection, 4 MiB frames | 3.3 to 4.0 ms |

17,000 idle client connections added 315 B each to a node's resident memory, kernel memory excluded.
That node, with 16 shards, then used 0.4% of a core.

## Polling

A loop that always polls before it sleeps burns its window after every idle heartbeat, and when two
processes share a core it delays the very reply that it waits for. `sched_yield` in the polling loop
was rejected without a measurement: it hands a whole time slice to any compute-bound neighbor.
`PollingPolicy` instead polls only while the moving average of recent waits is below the window and the
thread is preempted less than once per 10 ms.

With both threads pinned to one core, a 50 µs window gave 56,300 to 58,100 round trips/s, and no
polling gave 55,400 to 55,900: no harm. The gain on free cores could not be measured, since the
machine had none and the policy mostly turned itself off.
