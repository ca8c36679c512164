# Waiting subscriptions exhausted a client's memory

**Found by** a model-labelled tester. The two scripts are now the tests.

| Script | Cause | Fix |
|---|---|---|
| `waiting_subscriptions_exceed_client_limit`: one write of 1 MiB took 1.5 to 2.5 GiB with 1,500 subscriptions | A waiting call moved its notification at once from the counted queue to the uncounted output | The bytes count until the subscription's next call or its close. The growth is now 91 MiB in Go and 106 MiB in Node |
| `java_subscription_timeouts_exhaust_heap`: each wait that timed out kept 890 bytes | Each added a dependent to the future of the same call | A wait replaces the call's one receiver |

**Cost.** Beyond the client's 64 MiB, waiting subscriptions get a `gap` too.
