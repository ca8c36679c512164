# A repeat across a gateway's upgrade gets `DUPLICATE`

Found by a model-labelled tester before the release of 0.4.0, with a gateway of 0.3.3 and a new one on one cluster.

**How it showed.** 10 of 13 keyed commands got `DUPLICATE` or `ERR` from the new gateway instead of their first reply: `PEXPIRE`, `ZREMRANGEBYLEX`, `SET key field XX`, and blocks with one of those, `TIME` or a lexical range.
None took effect twice, but `ERR` says that a command was not applied.

**Cause.** A fingerprint is a hash of the translated operations. The [fixes of misread commands](misread-commands-and-wrong-sources.md) changed those operations, or made a request a procedure, and the pinned vectors had none of these commands.

**Fix.** Such a keyed command or block also keeps its plan of 0.3.3. If it is refused and its key holds that plan's fingerprint, that plan runs instead, which reads the stored outcome. A command that succeeds takes no further request.
The refusal of an ambiguous `SET` therefore follows the lookup of its key, so in a block it comes with `EXEC`.

| Rejected, and not built | Reason |
|---|---|
| Looking for the old outcome first | One more round trip for good, and the first send may commit between the lookup and the request |
| Running the old plan without comparing fingerprints | If the key of a different command expired meanwhile, `SET lock me NX` would be misread again |
| Keeping the old operations | `ExpireAfter` has no result that tells an absent key, and a node's result cannot change while old leaders replay it |

**Left.** A gateway of 0.3.3 cannot read the new outcomes of these commands. Without a procedure, it stored no reply of `TIME`, so that repeat has the gateway's clock, as it had then.

**Test.** `test_outcomes_of_release_answer_repeats_of_changed_commands` in `tests/gateway/test_repeats.py`.
