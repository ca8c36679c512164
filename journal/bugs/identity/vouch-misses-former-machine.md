# `shard vouch` misses a move to a cloned machine, or one during the upgrade

Found by a model-labelled tester after version 0.3.0, with `tests/reproductions/vouch_misses_former_machine.py`.

**How it showed.** Node 3 of three was down, and node 1 moved to another machine. `shard vouch` accepted it without `--former-machine-is-reset`, and the shard took writes. Node 1 later started on its former machine, and served the earlier values with node 3.

**Cause.** `RaftState::has_former_machine` is false if `verified_machine_id` is 0, as on a disk that only earlier releases have verified. It is also false if both machines have one host name, `/etc/machine-id` and marker path, as a clone of a virtual machine does. The manual and the limits of P1 name neither case.

**Narrowed.** A disk that this release has not verified needs the flag too, and the machine's identity includes its network devices. [A machine that is equal in all of these](former-machine-after-vouch.md) is still open.
