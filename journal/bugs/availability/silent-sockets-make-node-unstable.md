# Silent sockets keep leaderships from a node with TLS

Found by a model-labelled review, before any release.

**How it showed.** With 70 TCP connections that sent nothing, `status` listed an idle node as unfit to lead. A port scanner or clients without TLS can do that, and need no credential.

**Cause.** H10 counted every unfinished inbound handshake, although its reason is the node's own backlog.

**Fix.** It counts the steps of clients that wait for a handshake thread or run on one. Excluding only connections without input would leave those that send one byte.

**Cost.** A handshake does not count while its client computes. If that is the bottleneck, a leadership adds no wait at the node.

**Test.** `TlsTest.HandshakesThatWaitForTheirClientsAreNoBacklog`.
