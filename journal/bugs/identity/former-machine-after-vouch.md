# A former machine serves old values after a true `shard vouch`

Found by a model-labelled tester in version 0.3.0, with `tests/reproductions/former_machine_serves_old_value_after_vouch.py`.

**How it showed.** Node 3 of three was down. Node 1 moved to another machine with its current disk, an operator vouched for it, and the shard took writes. Later node 1 started on its former machine, and served the earlier values with node 3.

**Cause.** A vouch replaces a verified boot without a majority of the others. The former machine and node 3 have the same disks, markers and messages as after a crash of their two processes, when they must serve. So no rule on their side can help: either the vouch or V4 has to yield.

**Fix.** The vouch yields. The hard state records the machine on which the replica was last verified: a hash of the host name, `/etc/machine-id`, the addresses of the network devices and the marker's path. On the same machine, the new boot has overwritten the marker.
On another one the node refuses the vouch, until the operator declares with `--former-machine-is-reset` that the old marker is gone. A move while the other voters are up needs no vouch.

**Rejected.** A marker that expires, with a vouch that waits for that. Any bare majority would then need an operator after a longer stop of one process.

**Failed attempt.** The first version accepted a disk that an earlier release had verified, and had no network devices in the hash. A model-labelled tester moved a node during its upgrade, and to a cloned machine.

**Cost.** One field in `HardState`, and so data format 5. A node that has not moved needs the flag too if its host name has changed, or if 0.3.1 has not verified it yet.

**Still open, and no check can close it.** A machine that is equal in all of these looks like the same one after a reboot. `vouch_misses_former_machine.py` shows it. With node 3 down, take three executions:

- A: node 1 reboots, and an operator truly vouches. Nodes 1 and 2 must take writes.
- B: node 1 moves to a clone instead, and the operator does the same. Later the former machine and node 3 start, while the clone and node 2 are down.
- C: node 1 only stops, with no move and no vouch, and later starts with node 3 while node 2 is down. They must serve (P5).

Up to the write, nodes 1 and 2 have the same inputs in A and B, so they acknowledge it in B. The former machine and node 3 have the same inputs in B and C, so they serve in B, without that write.
Only the operator can tell A from B. Requiring `--former-machine-is-reset` for every vouch would detect nothing more. It would break every recovery procedure, and once the flag is in all of them, it also disables the check that does detect other moves.

That proof assumed that a vouch takes effect at once. [A marker that expires](vouch-misses-former-machine.md) has replaced the comparison of machines.
