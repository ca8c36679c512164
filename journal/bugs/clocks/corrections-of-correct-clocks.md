# Correct clocks caused corrections, which made the history's times late

**Found by** a model-labelled tester, with `many_time_corrections_delay_history_times`. No release has the bug.

**How it showed.** With clocks 40 ms apart and repeated pauses of a node, `changes` printed 298 of 727 times late, by up to 35 s.

**Cause.** A step of the steady time above 20 ms made a correction, and with such clocks each loss or return of a peer is one. From the 33rd on, the two oldest merge, together with the time between them.

**Fix.** The threshold is 150 ms. The 250 ms within which clocks count as agreeing failed `LaterCutCorrectsTimeOfSuspendedLeader`, whose suspension takes 200 ms.
**Left:** 33 suspensions or jumps, or failovers with clocks more than 150 ms apart, still merge so. Corrections older than the WAL could be dropped instead.

**Cost.** A suspension below 150 ms is not corrected.

**Test.** The script, in `make reproductions`.
