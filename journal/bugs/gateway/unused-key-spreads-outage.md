# An unused key spreads a shard's outage to a script

Found by a model-labelled tester in version 0.3.1. `tests/reproductions/unused_key_spreads_outage_to_script.py` shows it.

**How it showed.** 184 of 185 runs of a contended script failed, although it used only a record of a shard that served.

**Cause.** After two conflicts, `run_transaction` leased all of `KEYS`, and a lease request to an unavailable shard failed the script.
An invalid key, or more than 4,096 keys of one shard, made that shard's lease request invalid. The script then starved.

**Fix.** A lease covers the records that the attempts have used, and the rest of `KEYS` only after four conflicts. It omits invalid keys and those beyond 4,096.
A failed lease request fails nothing: the attempt runs without that shard's lease, and reports the outage if it uses the shard.

**Rejected.** Never leasing an unused key: a script with many contended records would need one attempt for each.

**Cost.** A script on an unavailable shard can take two timeouts instead of one before its error. One with several contended records can wait for one timeout of an unused key's shard.
A lease can miss a record at first. Scripts on random pairs of six contended records completed about 20% less often than in 0.3.1, in two runs of each on a loaded machine.

**Tests.** `test_unused_key_of_an_unavailable_shard_fails_no_script` and `test_unused_keys_prevent_no_lease` in `tests/gateway/test_contention.py`.
