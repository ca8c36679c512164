# An early anchor let one faulty machine change an answer

Found by a model-labelled tester of X9, by reading.

**Symptom.** A leader's machine was suspended for 250 ms, got a client's `ReadTime`, and then had its clocks advanced by those 250 ms, as a hypervisor may do. After a second suspension, it found a record 100 ms after its deadline. No other clock was wrong.

**Cause.** The anchor is the larger of the bound at the arrival, which is right if the clock runs fast, and the present bound less the wait, which is right if the clock was behind. With both faults in one wait, both are too early. The client then counted from that anchor for 2 s, so its clock was no second opinion.

**Fix.** The leader cannot tell a clock that catches up from a long wait, but the client can: the wait is part of its own. The reply says how far the anchor precedes the leader's present bound, and the client ignores an anchor that would precede its request. It keeps the previous one, or its next request takes a round.

**Limit.** A jump that is shorter than the round trip to the client passes. The anchor is then early by at most that jump, and so is a second suspension's error.

**Rejected.** The peers' readings that confirm the time are a bound that needs no clock of the leader. They are late by up to a heartbeat interval, so every request would take a round.

**Test.** `TimeAnchorScenario.HidesExpiredRecordAtLeaderThatCaughtUpAndIsSuspendedAgain`, and the mutation `X9_accept_anchor_older_than_request`.
