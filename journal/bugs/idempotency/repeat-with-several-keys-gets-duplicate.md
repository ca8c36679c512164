# A repeat of a request with several idempotency keys can get `DUPLICATE`

Found by a model-labelled tester, in histories of blocks with several keys. Release 0.3.2 has it too.

**How it showed.** A block was applied once, and its repeat was told that a different command had the key. An application that then sends the block with new keys applies it twice. A later repeat with the same keys gets the first reply.

| Script in `tests/reproductions/` | Trigger |
|---|---|
| `concurrent_repeat_with_several_keys_gets_duplicate.py` | Two concurrent sends of a block with a script, `WATCH` or a command that runs like a script. No fault |
| `repeat_with_several_keys_in_outage_gets_duplicate.py` | The shard of the first key does not answer, and that of a later key does. This is in the client library, so it concerns `add_idempotency_key` too |

**Cause.** Only the first key stores the outcome, and the others have a marker. Both paths take such a marker for a different request without having seen the first key's final state.
`find_stored_reply` reads the keys one at a time, so the other send can commit after the read of the first key.
`TransactionCoordinator::fetch_stored_outcome` keeps another part's `Duplicate` when its read of the first key fails, and `rank_outcome` prefers that to `Unavailable`.

**Fix.** The gateway reads the first key again after it has found a later one. The client reports the error of a failed read of the first key instead of `Duplicate`.
The tester still saw 3 such replies in 2,200 blocks with a `lock_timeout` of 20 ms, so the client now also reads the first key if its part had voted yes: that lock may have timed out.

**Cost.** One more read in that case. A different request with a used key also gets that error while the shard of its first key is unavailable.

**Tests.** Both scripts, and `delayed_repeat_with_several_keys_gets_duplicate.py` for the lock that has timed out, with default settings. CI runs them.
