# Where the time goes

## Questions for separate machines

One machine cannot offer the full load of 900,000 operations/s from 5,000 clients to 400 shards, and has no network.

1. At that load, do the machines compute, send, write or wait, and which are last?
2. To size that run: does a machine of 8 cores carry four times the packets of one with 2? Nine machines answer this.
