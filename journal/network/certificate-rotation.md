# Replacing certificates without a restart

## Problem

Credentials were read once. Replacing the authority took three rolling restarts of the nodes, and a client that was not
restarted too could not reconnect. Nothing warned of a certificate's end.

## Detecting a change

Each event loop with TLS hashes the contents of its three files once a second, and loads them when two polls 100 ms
apart agree. Contents cover `cp`, a rename and a swapped link alike. inotify needs a case for each, and a signal cannot be
used in a library. A thread would have kept the reads off the loop, but a client without an I/O thread has none, and these
files stay in the page cache. Credentials on a network file system that hangs would stall the loop.

A reload makes a wrong file take effect on all machines at once, where a rolling restart would have stopped at the
first node. So a process keeps its old credentials unless the new ones match, are valid, have the same role, and trust
their own issuer.

## Open connections

The authority is replaced because a key has leaked, so connections made with that key must end. But all other connections
were made under the old authority too.

| Option | Result |
|---|---|
| Leave open connections alone | Not built: the holder of the leaked key stays connected |
| Close those of the removed authority | Tried in `test_certificates.py`. A closed link counts as a failed node. In one of three runs a failover lost a causal write |
| Open a new connection before closing the old one | Not built: links and clients would each need a way to hand over ordered traffic |
| TLS 1.3 post-handshake authentication | Chosen. The server asks for the current certificate inside the connection, and no layer above `net/` notices. The test sees no closed connection |

OpenSSL cannot encrypt between the first and the last record of the answer, so output waits for that moment. The first test for
this sent frames of about the read size, in the hope that a read would end inside the answer. It passed three of three runs with
the wait removed. The present one reads 16 bytes at a time.

Stock Redis clients do not support post-handshake authentication, so their old connections are closed. TLS has no way for a client to
ask the server again, so an outbound connection stays trusted.

## The reader role

A strong read of several shards is a transaction, with prepares and a decision. The role is therefore enforced on the operations of a
request, at leaders and witnesses, and not on its kind. The first version added the role everywhere but in the handshake, which
refused every certificate without a client's rights. Only the test on real processes found that.
