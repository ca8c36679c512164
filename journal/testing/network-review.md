# A model-labelled review of TLS, tickets and datagram streams

A model that wrote none of the code read the changes of `src/net/` for 0.4.0, and then tested real programs on loopback. It is no audit by a cryptographer, and no formal proof.

## Found and fixed

| Bug | Needs | Found by |
|---|---|---|
| [Every program with TLS aborts](../bugs/network/aes-gcm-siv-chosen.md) | OpenSSL 3.2 or later | Reading, then OpenSSL 3.6.5 |
| [A record is deleted undetected](../bugs/network/record-deleted-at-stream-move.md) | `datagram_clients`, and a party on the path | Reading, then a proxy |
| [One packet crashes a client](../bugs/network/ipv4-packet-crashes-ipv6-client.md) | `datagram_clients` and IPv6 | Reading, then a test |
| [Silent sockets make a node unstable](../bugs/availability/silent-sockets-make-node-unstable.md) | TLS | Reading, then 70 sockets |
| [A padded alert gives the wrong error](../bugs/network/record-deleted-at-stream-move.md) | `RecordPadding` | RFC 8446, 5.4 |
| [A client keeps the dead stream of a preferred leader](../bugs/availability/idle-stream-outlives-its-node.md) | `datagram_clients` | A test that sometimes failed |

None is in a cryptographic construction. The first three are at a boundary: to OpenSSL's tables, between two owners of a session, or between two sockets.
The new seeded fuzzers of `TlsFuzzTest` found nothing in 5,000 seeds, without sanitizers. In 100 seeds they also missed the deleted record, which needs a read that ends exactly at the forged one.

## Read without a find

| Question | Answer |
|---|---|
| Does OpenSSL keep bytes or use a sequence number after the handshake? | No. It reads no further than Finished, and sends no ticket of its own |
| Can a second identity or a HelloRetryRequest pair one token's rights with another's binder? | No. The last callback sets both, OpenSSL stops at the first usable one, and it discards the session at a retry |
| Can a leaked key of a node outlast its authority, through a forged token or a ticket that follows from one? | No. The issuer's authority is added at each redemption, and a later ticket inherits it |
| Can a proof of a new certificate be relayed? | No. It signs the exporter of its connection, and its direction |
| Can a nonce repeat? | Each direction has its key and a rising number, each handshake two ephemeral keys, and a forked child encrypts to zeros |
| Can a refused request execute later (R6)? | No. A stream's bytes end with it, a fallback happens only before the first byte, and a move continues at the receiver's offset |
| Can a handshake thread use freed state? | A step owns its session and context, and the pools end before the cipher and the credentials |

## Tested

Each row is one run.

| Test | Result |
|---|---|
| `redis-cli`, redis-py and `openssl s_client` 3.0 and 3.6 at a gateway: values of 800 KB, key updates of both kinds, padding, fragments of 512 bytes, all three cipher suites, another ALPN offer, a retry and an unknown pre-shared key | All are served. TLS 1.2 is refused |
| OpenSSL 3.0 and 3.6 mixed among nodes and clients; RSA and Ed25519 with an intermediate authority | Tickets, streams and moves work |
| Two replacements of the authority, in opposite orders of the roles, with nodes and clients of 0.3.3 and 0.4.0 | No request or connection of a client failed |
| Five clients with TLS through a proxy that loses 3% of the UDP packets, changes 1%, reorders 3%, repeats 5% up to 3 s later and changes ports; a replacement of the authority and three restarts | 45,711 requests, none failed. Every counter and value was right |
| Tickets after a restart: a reader's write, an expired certificate, and a node of another authority | Each is refused |

## Not changed

- A compact session supports only what this project sends. A stock client that offers `tandemkv/1` itself fails at the first ticket or requested key update.
- A certificate chain and its signature must fit one record of 16 KiB, or a replacement of the authority closes its connections.
- A ticket's secret passes through buffers that are not erased, and `AesGcm` keeps its last key schedule. The same process holds the private key.
- Anyone may claim priority in a ClientHello. A flood of those delays the handshakes of peers, as any flood did in 0.3.3.
- A holder of the same rights who sees a stream's ids can move that stream to its own connection. It could already change all of the same records.
- After a restart beside 20,000 clients, [most stay on TCP](../network/tls-at-scale.md#results). A longer timeout for Opens is no fix: beyond the 2 s after which a silent connection
  closes, a client whose UDP has become blocked would never try TCP. The node would have to say that it has queued an Open.
