# A request with several idempotency keys has no single outcome

Found by a model-labelled tester of release 0.3.3. None of the cases needs a fault.

| Case | Cause |
|---|---|
| A block whose second key belonged to a failed command got `CONDITIONFAILED`, in 11 to 17 of 200 tries. That was not stored, so its repeat was applied once the second key had expired | The client merged the other key's stored failure like a vote. Its rank equalled that of a failure at operation 0, and the later vote won |
| After a failed block, a block with only its second key was applied | A failure was stored by one write on the first key's shard |
| 57 of 5,673 racing blocks got different errors | The answer was that of whichever part had been sent, and had answered last |
| `spop` after `SPOP`, or `exec` after `EXEC` in a watched block, got `DUPLICATE` | The gateway hashed the words as sent |
| Found during the fix: once the first key had expired, a repeat got `DUPLICATE` although a later key was alive | Only the first key had the results |
| Likewise: a script or watched block whose reply exceeded 4 MiB got an error that was not stored, and its repeat could be applied | The limit was tested while the claim was built |
| Likewise, by reading: a leader's refusal of one part as invalid could lose against another part's false condition, which was then reported and not stored | The same tie of ranks |

**Fix.** A vote that finds a used key is no longer merged. The client reads all keys and takes the highest `KeyState`, and the gateway's procedures use the same order (I1).
A failure is stored under all keys by a transaction of its own, which replaces the lookup of unsent keys and the separate write (I3). So with several keys, the decider stores only a success.

| Option | Verdict |
|---|---|
| Let the decider store its failure, and copy it to the other keys afterward | Not built. Another request can take a key in between, and a crash leaves it unused |
| Store the results of a success under every key | Not built. Results of up to 4 MiB exist only once the decider has run, and a commit decision shares at most 16 KiB (I5) |
| Extend the first key's life to that of the last | Not built. A key with `PX 2000` would refuse new requests for a day |
| Store the results under the key that lives longest, and a marker under the others | Chosen. No stored format changes, and with equal times to live the bytes are those of 0.3.3 |
| Also use the free keys of a request that is refused for a used one | Not built. A block that credits payments 1 and 3 is refused for payment 1, and payment 3 must remain possible |
| Hash only the upper-case words | Not built. Neither release would find the other's replies. The field keeps its name, and a second field has the upper-case hash |

**Cost.** A failure with several keys takes one more write or transaction, and a request that meets another's key up to one read per shard and used key.

**Limits during an upgrade.** A leader of 0.3.3 ignores the mode of `StoreOutcome`, and then stores a decider's failure under one key, as before.
A client or gateway of 0.3.3 looks for results only under the first key. So if a later key lives longer, its repeat of a newer client's success gets `Duplicate`, except for scripts and watched blocks.
A reply that 0.3.3 stored for lower-case words is found only in that spelling.

**Tests.** `SeveralKeysScenario`, the simulator's orders with up to four keys, and `tests/gateway/test_repeats.py`. Its vectors are the records and replies of release 0.3.3 for 56 commands and blocks.

## Later cases

A comparison of 105 commands in both letter cases, alone and in blocks, found three whose repeat still got `DUPLICATE`: the options of `SCAN` in a block, and the script's hash in `EVALSHA` and in `SCRIPT EXISTS`.
They now count as keywords. The fingerprint as sent is unchanged.
