# A node closes the waiting connections of a burst of TLS handshakes

Seen in the measurements of [tls.md](../../network/tls.md), and listed by a model-labelled review of the journal.

**How it showed.** Of 2,000 simultaneous connections to a node that ran for a quarter of the time, 913 were closed (`tests/reproductions/tls_handshakes_time_out_in_burst.py`).

**Cause.** The timeout of 10 s began at `accept`, so it counted the wait for the node's own turn.

**Fix.** At its timeout, an inbound connection gets another period if it has unread input, or if the node first read it less than 10 s ago.
The node also skips the first step, which costs a signature, for a client that has already closed. Three runs of the script had no failure.

**Wrong guess.** That only more threads would help. They would raise the rate, but the failures came from the timeout alone.
Bounding the handshakes in progress would let a few silent clients block all others.

**Cost.** A client that stalls after its first message keeps its connection for up to 20 s instead of 10. A client with a timeout of its own, as TandemKV's has, can still give up and reconnect; the newest connection is served first.

**Test.** `test_handshake_times_out_only_for_the_delays_of_its_client`.
