# A subscriber that does not read prevents the shutdown of a gateway

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/subscriber_prevents_gateway_shutdown.py` shows it.

**How it showed.** After SIGTERM, a gateway with such a subscriber ran for as long as another gateway published two messages per second.

**Cause.** `Gateway::poll_progress` (src/gateway/gateway.cc:66) counts any change of the queued bytes as progress, and a closing connection still gets messages.

**Fix.** A shutdown ends all subscriptions first, at no cost. `test_subscriber_that_does_not_read_does_not_prevent_a_shutdown` in `tests/gateway/test_channels.py` shows it.
