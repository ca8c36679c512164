# A shared connection that stalled in one direction was never replaced

**Found by** a model-labelled tester, before any release had it.

**Symptom.** A router dropped the data packets of one connection towards the lower id, and passed its acknowledgements. The link went down and up every 480 ms for the 6 s of the fault.
The same fault in the other direction ended after 0.9 s, with a new connection. TCP's retransmission backoff on one side has the same effect.

**Cause.** A node replaces its connection once the link has been down for `2 * failure_timeout`. Here the higher id returned to its own connection after each timeout, which brought the link up within 40 ms,
and then went back to the stalled one.

**Fix.** The lower id closes the shared connection when the link times out with no frame on it since the previous timeout. Closing it at the first timeout would be simpler,
but every short pause of a node would then cost TLS handshakes.

**Test.** `LinkConnectionScenario.ReplacesSharedConnectionThatStallsInOneDirection`.
