# `SESSION FLUSH` misses an indeterminate write if the client itself reconnects

Found by a model-labelled review, while it built fixes for [the same fault on another gateway](flush-misses-write-of-other-gateway.md).

**How it showed.** A write got `INDETERMINATE`, and the client closed its connection and opened another to the same gateway. `SESSION FLUSH` replied `OK`, a read showed the old value, and the write then took effect.
`tests/reproductions/flush_on_other_gateway_misses_delayed_write.py --control` shows it on 0.3.2.

**Cause.** New connections of a host [inherited its write](indeterminate-write-blocks-connection.md) only if the gateway had closed the connection, and not after a reset or a close by the client or a proxy.

**Fix.** They inherit it from its timeout on, which precedes the error's delivery. Waiting for any close would be too late: the gateway may never see the end of a connection that a proxy has dropped.

**Cost.** Until the write is resolved, `SESSION FLUSH`, `SESSION EXPORT`, `WAIT` and commands on its fields get `TRYAGAIN` on the host's new connections, also while the first one is open.

**Test.** `test_reconnection_by_the_client_waits_for_its_indeterminate_write` in `tests/gateway/test_interrupted_pipeline.py`.
