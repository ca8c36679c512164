# An early anchor let one faulty machine change an answer

Found by a model-labelled tester of X9, by reading.

**Symptom.** A leader's machine was suspended for 250 ms, got a client's `ReadTime`, and then had its clocks advanced by those 250 ms, as a hypervisor may do. After a second suspension, it found a record 100 ms after its deadline. No other clock was wrong.

**Cause.** The anchor is the larger of the bound at the arrival, which is right if the clock runs fast, and the present bound less the wait, which is right if the clock was behind. With both faults in one wait, both are too early. The client then counted from that anchor for 2 s, so its clock was no second opinion.

**Fix.** The leader cannot tell a clock that catches up from a long wait, but the client can: the wait is part of its own. The reply says how far the anchor precedes the leader's present bound, and the client ignores an anchor that would precede its request. It keeps the previous one, or its next request takes a round.

**That fix was incomplete.** A jump that is shorter than the round trip to the client passed, and so did a leader that stayed behind by less than the delay from its peers. No exchange of messages can show an error within their delays, so this was first documented as a limit.
It broke the promise that no single wrong clock changes an answer.

**Second fix.** The client's wall clock needs no message, so the client raises the anchor to it. A wall clock that is ahead would then cause a round for every request, so the raise ends at the leader's confirmed present bound, which is right whatever the leader's clock did during the wait.
A renewal's present bound is late by up to two heartbeat intervals, so the client keeps the lowest that it has seen. The first comes from a prompt round, and is late by the nodes' round trip.
If the client's wall clock is right or ahead, the sum is now an upper bound. If it is behind, two clocks are wrong, and the first fix still limits the error.

**Cost.** A client whose wall clock is ahead takes the round of X7 if the nodes' round trip exceeds the tolerance of 2 ms. Ignoring a wall clock that is provably ahead would avoid that, but would extend the exception from clocks that are behind to all wrong ones.

**Rejected.** The peers' readings that confirm the time are a bound that needs no clock of the leader. They are late by up to a heartbeat interval, so every request would take a round.

**Test.** `TimeAnchorScenario.HidesExpiredRecordAtLeaderThatCaughtUpAndIsSuspendedAgain`, `HidesExpiredRecordAfterEarlyAnchorWithSlowReply` and `NeedsNoRoundWithWallClockAhead`, each with a mutation.
