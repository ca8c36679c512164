# Concurrent `RENAME`s took a gateway to 1.8 times its memory limit

Found by a model-labelled tester: `renames_exceed_gateway_memory.py`.

**How it showed.** 400 connections each renamed a string of 4 MiB. A gateway with `--memory-bytes 512MiB` peaked above 900 MiB.

**Cause.** The command held the copied contents without a reservation while it awaited the preview of its deletion. A lexical range held its first results in the same way.

**Fix.** The copy becomes a write, which has a reservation, directly after its read. That alone left a peak of 737 MiB:
an attempt whose reservation was refused kept its writes while it validated its reads. It now frees them first, and the range frees its results.

**Cost.** One more preview per `RENAME`, since the two keys are deleted separately.

**Test.** `test_copy_of_a_waiting_rename_counts_toward_the_memory_of_transactions` in `tests/gateway/test_memory.py`.
