# A backpressure scenario required a rate that its seed decided

**Symptom.** `BackpressureScenario.SlowsOnlyTheWriterThatOutrunsAMajorityOfStores` required more than 10 writes in each of six seconds. It failed once entries had checksums.
Release 0.3.3 fails it too, with 11 of the seeds 1 to 24, and passes with seed 1, which CI uses.

**Cause.** The scenario's store takes 16 writes per 0.6 s. At the end of a checkpoint it writes no cells for about 2 s, so no memory is freed, and the rate (B8) falls along its curve.
If both slow followers are there or at their limit, that second has 9 to 11 writes, and otherwise 14 to 16. The other seconds have 18 to 30. The manual promises the rate that the store can take, and no floor.

| Option | Verdict |
|---|---|
| A flatter curve | Not built. It would fill the memory sooner behind a stalled store, which stops the small writers too |
| More than 5 in each second, and 24 in every two | The first replacement. It accepted three slow seconds of six, half of the store's rate, and pauses of almost 2 s |
| **One slow second, and bounds on the rest** | Chosen |

| Bound | Release 0.3.3 | Now | Worst of 100 seeds |
|---|---|---|---|
| The slowest second | More than 10 | More than 5 | 9 in the release's 24 |
| The other five | More than 10 | More than 15 | |
| All six | Implied: more than 65 | More than 120 | 126 |
| The fastest | Less than 100 | Less than 50 | |
| The longest pause | Implied: less than 2 s | 300 ms | 245 ms |

Both scenarios that use these bounds pass with the seeds 1 to 100.
