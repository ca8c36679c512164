# Concurrent scripts get the same random numbers

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/scripts_repeat_random_numbers.py` shows it.

**Promise.** Scripts are the same as in Redis (docs/redis-migration.md), where `math.random` continues one sequence.

**How it showed.** 320 scripts on 16 connections returned 46 to 50 distinct values of `math.random(2^30)`. Redis returned 320.

**Cause.** `math.random` uses `rand` of the C library, which `run_script_worker` (src/gateway/script_worker.cc:268) never seeds. Every worker process of every gateway has the same sequence.

**Fix.** Each worker process seeds `rand` from the kernel's entropy before it installs its seccomp filter. It costs nothing.

**Test.** `test_script_workers_draw_different_random_numbers`.
