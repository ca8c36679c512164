# `shard vouch` misses a move to a cloned machine, or one during the upgrade

Found by a model-labelled tester after version 0.3.0, with `tests/reproductions/vouch_misses_former_machine.py`.

**How it showed.** Node 3 of three was down, and node 1 moved to another machine. `shard vouch` accepted it without `--former-machine-is-reset`, and the shard took writes. Node 1 later started on its former machine, and served the earlier values with node 3.

**Cause.** `RaftState::has_former_machine` is false if `verified_machine_id` is 0, as on a disk that only earlier releases have verified. It is also false if both machines have one host name, `/etc/machine-id` and marker path, as a clone of a virtual machine does. The manual and the limits of P1 name neither case.

**Narrowed.** A disk that this release has not verified needs the flag too, and the machine's identity includes its network devices. [A machine that is equal in all of these](former-machine-after-vouch.md) remained.

**Fix: the marker expires (V4, V10).** No identity tells a clone from a reboot, so machines are no longer compared. A marker keeps its node's boot id for 120 s after the node has stopped. A vouch takes effect once the process has run for 150 s, which began after the former process had ended.
So the former machine returns either before any write that depends on the vouch, or unverified. An expired marker still shows an old WAL.

| Decision | Reason |
|---|---|
| The node keeps the vouch, and the command exits with 1 at once | A command that blocked for 150 s would be interrupted, and a plain refusal needs a second visit. An exclusion or a restart cancels the vouch |
| A marker of 0.3.3 has no time, and never expires | A rolling upgrade must keep the boot id. The modification time is no substitute, since stores to a mapping do not update it |
| The hard state keeps one value in the place of the machine id, against the first design | A former machine may have such a marker, or still run 0.3.3, so no wait suffices for a disk that this release has never verified. It needs `--former-machine-is-reset` |

**Cost.** A bare majority, or a sole replica, needs an operator after a stop of two minutes, as after a reboot. Every vouch waits or needs the flag.

**Outside the fault model.** Two processes of one node that exist at once, even if one is paused, and a former machine whose uptime has stood still.

**Tests.** `MarkerExpiryScenario` returns 1 ms before the expiry, at it, and after the vouch, with the mutations `V10_vouch_omits_wait` and `V4_marker_never_expires`. Also `PosixWalTest.MarkerExpiresUnlessEarlierReleaseHasWrittenIt` and `test_vouch_waits_unless_the_former_machine_is_reset`.
