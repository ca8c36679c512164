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

## Unity builds, two lanes and a cache for clang-tidy

At `3fa47af` a run took 32 minutes with a compiler cache. The guess above about unity builds was wrong: with each directory in one unit, only 14 names and one `using enum` collided.

| Option | Result |
|---|---|
| A lower optimization level | Three typical files: GCC 21 s at `-O2`, 19 s at `-O1`, 18 s at `-O0`. Clang 19, 16 and 13 s. Parsing and template instantiation dominate |
| One precompiled header of the libraries for every target | `peer_links.cc` 12.8 to 11.7 s. Not worth it |
| Unity builds, in groups of nine files of a directory | The release build with its tests: 81 minutes of compiler time, summed from Ninja's log, to 34 minutes of CPU time. **Chosen**, and it replaces the precompiled headers. 100 seeds kept their fingerprints |
| A whole directory per unit | Not built. The 55 scenario files would be one step of several minutes |
| clang-tidy on the files changed since a base commit | A fresh clone has no base, and a header's dependents count too. Rejected |
| clang-tidy with a cache by preprocessed text | **Chosen.** It needs no base, and a new machine checks everything. It also compiles each file alone, which finds an `#include` that the unity build hides |

The builds and the checks without servers run in two lanes, so that one fills the cores while the other links.
