# A `tick_interval` at or above `failure_timeout` was accepted

Found by a model-labelled review.

**Cause.** Heartbeats are sent in ticks, so every link would time out. Only `heartbeat_interval` was compared with `failure_timeout`.

**Fix.** The file and `config set` refuse it.

**Cost.** A file with such values must be corrected before the upgrade.

**Test.** `test_tick_interval_must_be_below_failure_timeout`.
