# The duration of CI

## Problem

A cold run took 14 minutes before collections, subscriptions and scripts. With them, and beside other builds that took about half of 32 cores, it had not ended after 50.
The release build alone has 800 steps, and parsing took 85% of a typical file's compile time.

## Changes

| Change | Gain by itself |
|---|---|
| Precompiled headers for the largest targets | CPU seconds for one file each: a shard's 13.3 to 6.1, the simulator's 7.2 to 4.4, a scenario test's 29.9 to 22.2, a command's 23.6 to 18.8. They take 140 to 370 MB per target |
| The simulation stage uses the test stage's build | One build of 275 steps less |
| A hint names the scenario that catches each mutation | A mutation runs one scenario instead of hundreds. A stale hint only costs the full search |

With a precompiled header, GCC 12 reported a false `-Warray-bounds` in the gateway, so that target has none. A unity build was not tried, since many files reuse names in anonymous namespaces.
Preloading mimalloc did not speed up the simulator: 200 seeds took 22 s of CPU time without it, and 23 s with it.

A cold run at `802277c` took 22 minutes beside a little other work, and 575 minutes of CPU time, which are 18 on 32 cores. The goal of 20 minutes is not shown. The stages `address` and `tidy` end last.
