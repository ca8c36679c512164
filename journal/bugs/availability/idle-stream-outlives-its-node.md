# A client keeps the dead connection of a preferred leader

**How it showed.** `test_clients_reconnect_with_tickets_before_the_node_leads` sometimes timed out with SIGKILL and `datagram_clients`. The first guess was a fallback to TCP under load.
The logs showed instead that the node had led no shard when it was killed.

**Cause.** H10 reconnects to a future leader only after the connection has ended. Clients with only causal requests send a follower nothing, and no packet ends an idle stream when its node crashes.
TCP has the same gap after a power loss, until its keepalive after 30 s. The first request after the return of the leadership then paid for a reset and a handshake.

**Fix.** While a client uses a shard that its preferred leader does not lead, it sends that node a lookup after each 5 s without a frame.
A keepalive on every stream would load all nodes all the time.

**Cost.** By calculation, at most 4,000 lookups a second from 20,000 clients, at a node that lacks one of its leaderships. Clients with strong writes hear from its witness, and send none.

**Tests.** `ReconnectionScenario.ClientReplacesIdleStreamAfterCrash`, and the mutation `H10_trust_idle_connection`. The same scenario with TCP and a power loss passed without the fix, so that case is only reasoned.
