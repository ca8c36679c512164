# `tandemkv subscribe` follows another record if the key is enclosed in square brackets

Found by a model-labelled tester of the operator's tools.

**Symptom.** `subscribe -- '[clan]'` printed the writes to `clan`, and none to `[clan]`.

**Cause.** The keys are a positional list of CLI11 (src/cli/subscribe_command.cc:55), which splits an argument of the form `[a,b]`. By reading, the file names of `restore` and `verify-backup` are treated alike.

**Test.** `tests/reproductions/subscribe_strips_brackets_of_key.py`.

Open.
