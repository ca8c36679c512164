# The test of the WAL's peak failed for one seed in fifty

**Found by** the full test run, after unrelated commits had shifted the simulator's random sequence.

**Symptom.** `PacedCheckpointsKeepAboutOneCycleOfWalAndRecoverFromIt` measured 1.253 cycles of WAL against a limit of 1.25. It failed 5 of 200 seeds, and 2 of 120 before those commits.

**Cause.** The test was wrong. The WAL is released in whole segments, each a 32nd of the test's cycle, so a peak depends on where the cursor falls. In 7,200 cycles the peaks were 1.170 to 1.269, with a mean of 1.219.

**Wrong guess.** Random latencies. With those of the disk and the network fixed, 5 of 600 seeds still failed.

**Fix.** The test measures twelve cycles instead of two. Their mean must stay below 1.24, which detects the same systematic rise as before, and each peak below 1.25 plus one segment. Over 600 seeds the mean was at most 1.229.
