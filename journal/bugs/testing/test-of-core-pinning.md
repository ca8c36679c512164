# The test of core pinning failed beside other tests

**Found by** two concurrent runs of the process tests, with 24 tests at a time on 32 cores. It failed in both.

**Symptom.** In `test_nodes_in_separate_namespaces_share_no_core`, three nodes had not pinned their loops after 60 s.

**Cause,** by reading. `choose_cores` pins no loop unless a third of the cores remains beside all nodes of the machine. The nodes of other tests count, and the test hides only their CPU time.

**Fix.** CTest runs `operations.test_container` alone. Its assertions and timeout are unchanged.
