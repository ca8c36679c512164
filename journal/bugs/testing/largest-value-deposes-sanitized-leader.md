# A write of the largest value deposed a sanitized leader

**Found by** CI, where `ClientTest.ImportedSessionSeesCausalWriteOfLargestValue` failed once under ThreadSanitizer. The leader was deposed, the causal write was lost, and the test used the failed `export_token()`.

**Cause.** One step of the loop encoded the entry of 8 MiB, and copied it into the log with `std::ranges::copy`. For a `const` source, libstdc++ 12 compiles that to a loop over bytes, each of which the sanitizer checks.
Every entry of a leader took that loop. In isolation it needs 31 to 33 ns for 100 bytes and 2.6 to 2.7 ms for 8 MiB, against 2 to 3 ns and 0.3 ms with `std::copy_n`.

**Wrong guess.** The number of copies. A trace of `memcpy` showed four, and 10 ms without any: the loop.

**Fix.** The log uses `std::copy_n`, and takes the effects directly from the evaluation, which saves another copy. No other `std::ranges::copy` in `src/` copies more than a packet of bytes.

Thirty runs under ThreadSanitizer, six at once on two cores, which other work also used:

| Version | Failures | Logged steps of failed runs |
|---|---|---|
| Without the extra copy, but with the loop | 14 | 0.9 to 1.3 s |
| With both changes | 1 | 392 ms for a single copy, and 416 ms for the append |
| Also with the test's change below | 0 | |

Without a sanitizer, the median time of such a causal write was 19.4, 19.1 and 19.6 ms before, and 16.3, 14.0 and 20.4 ms after, in alternating runs on a busy machine.

**The test was wrong too, for sanitized builds:** one copy of the value can take them nearly all of `failure_timeout`. The test raises that setting to 5 s there. Its unsanitized run keeps the default, and it now checks the token.
The first version raised it in every sanitized `TestCluster`; a model-labelled tester objected that this loosened the fault tests too.
