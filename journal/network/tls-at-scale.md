# TLS at scale

## Problem

With TLS and 5,000 clients, the planned restart of one node failed 20,000 requests over 30 s. A handshake took milliseconds on the event loop. The node
took its leaderships back after `leader_return_delay`, whatever its queue of handshakes. Clients closed a connection after 2 s of silence and began again,
and the node's own peer links waited in the same queue for 3 to 9 s. A connection also held 24 KiB, so 4 GiB admitted 20,650 clients.

The test machines' OpenSSL configuration prefers P-384, whose generic code in OpenSSL 3.0 takes 0.77 ms per operation against 0.034 ms for X25519.
That configuration is the operator's policy, and OpenSSL's own default already starts with X25519, so the programs set no order of groups.

## Decisions

| Cause | Change |
|---|---|
| Handshakes on the event loop | `HandshakeRunner` runs each step on a worker thread. It peeks at the socket, and afterwards discards the bytes that OpenSSL took, so data behind the handshake needs no second path |
| Peers wait behind clients | An ALPN offer marks their ClientHello, and they have threads of their own. A false claim only gains what every client had before |
| Clients connect when the leadership returns | A client that uses a shard connects to a voter that it has lost, that is new, or that is the preferred leader (H10) |
| The leadership returns into a backlog | The node is unstable while more than 64 handshakes are unfinished (H10; [later](../bugs/availability/silent-sockets-make-node-unstable.md) only those that wait for it). That state exists in 0.3.3, so old leaders respect it |
| Clients repeat handshakes | After a failed connection, a running handshake is no silence. The first connection keeps its 2 s, which detect a frozen node |
| 20 KiB and several microseconds in OpenSSL's session | `TlsRecords` takes the traffic secrets over after the handshake |

Reconnecting on a timer was the first idea. It polls dead nodes for ever, and misses added nodes. Connecting when a shard is used has a better property: handshakes then arrive
before the transfer at least as fast as after it, so a short queue before it predicts a short one after it.

## The record layer

OpenSSL 3.0 cannot shrink an established session, and the kernel's TLS needs a module and moves the memory into the kernel. The record layer of TLS 1.3 is 150 lines, and
a test compares its output with OpenSSL's byte for byte. The cost is that post-handshake authentication needs the transcript, so these sessions use the existing certificate proof in both
directions. The signed text then needs the direction: otherwise a holder of a leaked peer key could return the server's new proof as its own.

Encrypting 128 bytes with one of 20,000 random keys, one run each:

| AES-GCM | ns, 128-bit key | ns, 256-bit key | Bytes per key |
|---|---|---|---|
| One EVP context and one key, for comparison | 261 | 278 | |
| An EVP context per key | 972 | 939 | 1,167 |
| One EVP context, with a key schedule per message | 625 | 675 | 32 |
| The same through the provider's functions (chosen) | 426 | 439 | 32 |

## Tickets

The steps above were not enough. With P-384 a handshake costs the node 4 ms, so 17,000 clients need 70 s of CPU time wherever it runs. On four cores that three nodes shared, the restarted node
took 31 s and 2.7 cores, and starved the other two: 4,239 requests failed. Nice values do not act between sessions or cgroups, so the threads are now limited to half of the cores.

| Option | Verdict |
|---|---|
| OpenSSL's session tickets | They keep the P-384 exchange, and parse the certificate again |
| `psk_ke`, without an exchange | No forward secrecy, and OpenSSL 3.0's client still generates a P-384 key |
| Ignoring the machine's order of groups | It overrides a policy for every connection, and keeps three signature operations and the parsing of a certificate |
| Noise on TCP too | A second protocol where TLS has the same feature |
| An external pre-shared key with X25519 (chosen) | Standard TLS. An unknown ticket continues with certificates in the same handshake. The secret has arrived under the preferred group, and there is no ticket unless both policies permit X25519 |

The first design had a file `ticket.keys`, a lifetime of 24 hours, a request frame behind the cluster version, and steps for the operator. None of them remains:

- The ticket key follows from the peer's private key, whose holder has all rights anyway. It therefore rotates with the certificate, and is revoked with its authority. A forged token could name any
  authority, so a connection also depends on the authority of the key that verified it.
- A ticket exists only in a process that also holds the private key. A short lifetime would add renewals, and protect nothing.
- The ticket is a message of the TLS session, which ALPN has negotiated, so it needs no cluster version.
- A limit of ten handshakes a second per ticket would let a replay lock its owner out. A node instead remembers the ids of recent authentic Opens.
- Streams cannot be reopened for fresh keys, so they use Noise's `REKEY` by packet number. A forked child encrypts to zeros, which covers the TLS records too, without `MADV_WIPEONFORK` pages.

Seven mutations by hand (keys from the ticket alone, a constant nonce, trusting an unauthenticated epoch, one key for both directions, no rekeying, no expiry, and no dependence on the issuer's authority)
each fail `TicketTest`. Rekeying was not covered at first, since two sides without it still agree.

## Results

`bench/scripts/time_restart.py --tls`: three nodes on four cores, tmpfs, P-384, and one request per client and second at random times. Compilers loaded the machine's other cores. Each row is one run.
A client reconnects at its next request, so about 1% have not tried yet after 5 s. The clients of one generator process share a ticket; real ones each have theirs from their first connection.

| Clients | Event | Connections after 5 s | Leads again after | Failed requests |
|---|---|---|---|---|
| 17,000, TCP, no tickets, and no cores reserved for the nodes | SIGTERM | 3,873 | Not within 26 s | 81,343, with a starved generator |
| 17,000, TCP, no tickets | SIGTERM | 2,481 | Not within 31 s | 4,239 |
| 17,000, TCP | SIGTERM | 16,795 | 6 s | 0 |
| 17,000, TCP | SIGKILL | 16,910 after 6 s | 11 s | 12, whose kind was not recorded |
| 17,000, TCP | SIGKILL | 16,804 | 11 s | 0 |
| 20,000, UDP, while streams counted as descriptors | SIGKILL | 16,035 | 11 s | 35,181: refusals beyond 17,440 clients, and 6 `rolled_back` |
| 20,000, UDP | SIGTERM | 19,769 | 6 s | 0 |

A connection with a ticket costs the node about 0.4 ms over TCP and 0.2 ms over UDP. In the last run, most clients ended on TCP. Opens arrive faster than the loop's key exchanges, and a client falls back after 1 s.
The node then still accepted the abandoned Opens, which held its table of half-open streams for 10 s. It now refuses an Open that has waited for 700 ms. With 20,000 clients and SIGTERM, none of these runs failed a request:

| Node | Streams after 8 s | Connections after 4 s | CPU time after 8 s | Causal p99 | Generator's delay, p99 |
|---|---|---|---|---|---|
| Accepts every queued Open | 6,931, unchanged since 2 s, and probably 4,096 of them half-open | 14,737 | 11.2 s | 65 ms | 18 ms |
| Refuses old ones | 8,485 | 19,437 | 7.6 s | 20 ms | 1 ms |
| The same, again | 8,425 | 18,703 | 9.6 s | 123 ms | 32 ms |
| Accepts every queued Open, again, while other work may have shared the cores | 12,736, with an unknown number half-open | 15,691 | 7.8 s | 328 ms | 86 ms |

The machine was shared, so the latencies follow the generator's delay. The clients connect sooner in both pairs, but a gain in the share of streams is not established: the last run has more of them, perhaps because its clients arrived more slowly.
With the change, 58% of the clients end on TCP. A node [now says that it is busy](../bugs/network/clients-stay-on-tcp.md), and they wait.

In the dense shape at 60,000 operations/s over TCP, without polling, an operation took 60.9 us of CPU time with TLS and 58.3 without (one run each, 0.96).
With datagrams at 90,000 operations/s, libcrypto had 4.1% of the profile. The highest rate within the latency limits was not searched.
