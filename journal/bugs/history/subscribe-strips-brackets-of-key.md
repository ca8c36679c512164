# `tandemkv subscribe` follows another record if the key is enclosed in square brackets

Found by a model-labelled tester of the operator's tools.

**Symptom.** `subscribe -- '[clan]'` printed the writes to `clan`, and none to `[clan]`.

**Cause.** The keys are a positional list of CLI11, which splits an argument of the form `[a,b]`. By reading, the file names of `restore` and `verify-backup` are treated alike.

**Fix.** `parse_arguments` appends a zero byte to such an argument of a command with a positional list, and removes it after CLI11 has stored the item.

**Cost.** `[1,2]` no longer stands for two items, which was never documented.

**Tests.** `test_items_of_a_list_keep_their_brackets`, and `tests/reproductions/subscribe_strips_brackets_of_key.py`.
