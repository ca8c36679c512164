# Lowering heartbeat_interval stopped the heartbeats

**Found by** a model-labelled tester of release 0.2.0, with `tests/reproductions/lowering_heartbeat_interval_stops_heartbeats.py`.

**Symptom.** After `config set` had lowered `heartbeat_interval` from 30 s and `failure_timeout` with it, links failed for up to 30 s, with 18 to 335 elections.

**Cause.** The next heartbeat kept the deadline of the old interval, while the new `failure_timeout` applied at once.

**Fix.** `PeerLinks::spread_settings` limits the deadlines of the heartbeat and of the window's drain to the new intervals. It costs nothing.

**Left.** The deadlines of a campaign and of a disk probe also outlast a change once. They delay an action, and cause no failure.

**Test.** `SettingsScenario.LowersHeartbeatIntervalWithoutElection`, which had 348 vote requests.
