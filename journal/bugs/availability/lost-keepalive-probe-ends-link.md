# One lost keepalive probe took a healthy link down

**Found by** a model-labelled tester, before any release had it.

**Symptom.** Five idle nodes; one packet was dropped on each connection that node 1 had accepted. All four links of node 1 went down in the same 4 ms, with 2 elections.
Before links shared a connection, the same loss took no link down.

**Cause.** The connection that the higher id opens is idle while the link is up, so TCP probes it after 30 s. Its accepted socket still had `TCP_USER_TIMEOUT` of 10 s, with which
Linux closes a connection at the first unanswered probe. A node opens its connections together, so their probes leave together.

**Fix.** `PeerLinks::accept_connection` disables that timeout on every connection of a link. It then takes nine lost probes in a row. Heartbeats on the idle connection would
also have done, but would add back packets that the sharing saves.

**Test.** `LinkConnectionScenario.LinkStaysUpAfterLostKeepaliveProbe`.
