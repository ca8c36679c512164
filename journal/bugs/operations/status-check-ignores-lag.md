# `status --check` passed while a follower was far behind

## Found by

A model-labelled tester, on real processes.

## Symptom

In the documented rolling restart of three nodes, the check passed 0.3 s after a start. Stopping the next node then failed 62 of
70 strong writes.

## Cause

A follower that its marker had verified, and that caught up from the WAL, had no reported problem.

## Fix

A leader reports a follower as catching up while it lacks an entry that was committed more than one to two `failure_timeout` ago.

## Cost

`--check` also fails while a follower lags that long for any other reason.

## Test

`StatusLagTest.IsNotHealthyWhileFollowerLacksCommittedEntries`.
