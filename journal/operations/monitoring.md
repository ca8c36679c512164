# Monitoring and operator checks

## The alert on a healthy cluster

`configure` bound metrics to loopback, so Prometheus saw the leaders of one machine, and the outage alert compared their number with
the shard count. Both halves were wrong. Metrics now use the machine's address, `metrics-targets` lists the nodes of the cluster map
(the file also has removed founders), and the alert needs evidence besides a missing leader: a replica without one, or a shard's
worth of nodes that are down or empty. Replicas without a leader do not suffice alone, since one isolated node has them.

## Libraries

Debian's civetweb is built without IPv6 (`mg_check_feature(8)` is 0), and it binds its own socket. libmicrohttpd accepts a socket, so
the metrics address now goes through the same code as every other. prometheus-cpp only formatted the text. Clients now need that too,
and 50 lines were cheaper than a dependency of every game server.

## Slow requests

The loop's cached time does not advance during a request, so finding one that blocks the loop takes two clock reads per request. In a loop
of 50 million calls on a busy machine, `CLOCK_MONOTONIC` took 25 ns and `CLOCK_MONOTONIC_COARSE` 4.4 ns. The coarse tick is fine for a
threshold of 50 ms. The effect on the main job was not measured. A reply that waits for its commit no longer has its keys, and the
cause of that wait is not the key, so only gateways and clients log it.

## Draining a zone

Placement spreads over the zones that are active, so with one of three drained, three voters in one zone counted as even. Leaving
some replicas on the drained nodes would defeat the drain, and reporting alone comes after the data has moved. So the change is refused
unless forced, and `status` compares the voters with what all nodes of the map would allow. A test drains the nodes of 120 clusters in
random order, and checks that the refusal comes exactly when the planner would concentrate a shard. The automatic repair of a lost
zone still concentrates: the three or four surviving replicas would not outlast another zone's loss either.

## `fallocate`

Where a file system lacks it, glibc's `posix_fallocate` writes single bytes, which a descriptor with `O_DIRECT` refuses. The WAL now calls
`fallocate` itself, and otherwise fills the segment with aligned zeros. The test removes the call with a seccomp filter.
