# A node's former machine and a lagging replica serve old values

Found by a model-labelled tester, with `tests/reproductions/former_machine_and_lagging_replica_serve_old_value.py`.

Node 1 of three moved to another machine while node 3 received a snapshot. After further strong writes, node 1 started on
its former machine, which had not rebooted. With node 3, it answered strong reads with the values from before the move.

`ProgressTracker::get_trust` counts a new boot as verified once every voter has answered, even one that has not logged the
view with the new boot id. That voter cannot revoke the verification of the former boot, so the two are a verified majority.
A truthful `shard vouch` while node 3 is down has the same effect.

Such a voter now persists the view that the leader announces ([fix and cost](former-machine-verifies-old-disk.md)). The test is
`LaggingVoterScenario`. The case with a vouch has [its own file](former-machine-after-vouch.md).
