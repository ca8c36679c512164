# New-user run

Model-labelled: a model cloned commit `2d3484e` and followed the README and the manual, on six cores.
An earlier run is in [design-review.md](design-review.md#the-manual-from-a-clean-clone).

`make demo` passed in 4 minutes, and `make test` passed all 511 tests in 3 more. The samples of the README,
the examples and the user pages ran, as did the node, repair, vouching and authority-replacement
procedures, 10,000 simulator seeds and the mutation check. The rate sweep, the failure timeline and the
`redis-benchmark` options ran with less load, and `mixed_faults` for 20 s.

The systemd installation ran for the first time, in a Debian 12 container with three nodes and TLS.
It passed `systemd-analyze verify`, a restart, an automatic restart after SIGKILL, a reinstallation
that restarted no node, and a removal that stopped the nodes and kept their data.

## Tests under CPU contention

The server, gateway, backup, operations and example tests ran 13 times beside 18 or 42 busy processes.
One test failed once: `test_silent_resend_does_not_repeat_a_purchase` got no `RESENT` error.
Stopping the gateway with SIGSTOP for longer than the client's timeout of 0.2 s gave the same failure
in six of six runs. The gateway then handles the node's reply or the resend before the old
connection's close, and applies `HINCRBY` twice. That is a stated limit of `RESENT`, so
the manual of 0.2.0 now names the stall, and the test lets the
gateway read the close first.

## Not run

`make faults` in full, `measure_all.py`, the comparison with Valkey and etcd, the stages of `.ci/run`
other than `lint`, an installation into `/usr/local`, and the files in `deploy/monitoring/`.
The commands of `performance.md` were only parsed.

## A second run, for 0.2.0

Model-labelled. A script took the samples from the README and the manual and ran them on a fresh clone, with loopback addresses in place of the example hosts.

| Found | Change |
|---|---|
| Addresses in `TANDEMKV_CONFIG` failed every command: CLI11 validates a variable for subcommands that were not selected too | Only the selected command checks it |
| Two pages used one idempotency key for different purchases, so the second got `duplicate` | Another key |
| `grep` stopped at binary values in the simulator's trace | They are escaped |
| `hot_auction.py` failed, since its bidders started 5 to 7 s late. The first guesses, too few cores and the loop's pacing, were wrong. The loader's batches of 558 operations were paced as large requests | Batches of at most 512. The load beside another run fell from 8.1 to 0.6 s |
| A node that was added as described had no `metrics_address`, so `metrics-targets` failed | The step names it |

Not run: the `sudo` and systemd steps, `make faults`, and the commands of `performance.md` at their full rates.
