# Two checks could not fail

Found by a model-labelled review of `3fa47af`.

**The mutation check** counted any nonzero exit status of the scenarios as a catch, also that of `timeout`, and a seed that ran for 120 s. On a loaded machine a mutation that no test catches could pass.
Now only a failed expectation, an abort or a segmentation fault counts. After a timeout or a SIGKILL the search goes on with the other scenarios and the seeds.
A limit on CPU time was the alternative: it would tell an endless loop from a busy machine, but not from a slow scenario.

**Known issues.** 20 of 22 scripts were accepted whether they passed, showed the bug, failed in their setup or timed out. Two were always skipped, since their text mentioned a variable for an earlier release.
Now each must exit with 1, and with 0 under `--control`. The second run is needed because an uncaught Python exception exits with 1 too.
Repeating a script until it shows its bug was rejected: that is a rerun until it passes. An issue whose symptom depends on the machine's speed is marked so, and is equally strict in `make reproductions`, outside CI.

**Tests.** `tests/scripts/test_check_mutations.py` and `test_known_issues.py` give both checks fake programs. The former script fails the cases of a timeout and a SIGKILL.
