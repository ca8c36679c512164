# The retry budget turned a packet loss of 0.55 s into failed requests

**Found by** a model-labelled tester, with `short_packet_loss_fails_requests_on_many_nodes`. No release has the bug.

**How it showed.** With 16 nodes and a timeout of 1.2 s, 44 of 45 such losses failed requests, and with the default timeout about one in ten. 0.4.0 failed none.

**Cause.** When the budget (M10) deferred a retransmission, the stream doubled its timeout as if it had sent one. The end of the congestion woke no stream, so the retransmission that was due at 0.6 s came after 1.25 s, when H6 fails the waiting requests.

**Fix.** A deferred stream keeps its timeout, and asks again every 100 ms. It does not count as late again meanwhile, or the deferred streams alone would renew the congestion. A list of deferred streams would wake them sooner, but all at once.

**Result.** No request failed in 45 losses, and the longest took 0.96 s. `client_congestion_outlasts_stall`, the budget's purpose, still passes three of three runs.

**Test.** `RetryBudgetScenario.DeferredRetransmissionsFollowTheFirstPromptReply`, and the mutation `M10_defer_for_whole_timeout`.
