# `support_rollback.py` deletes a record whose key is not UTF-8 without saving it

Found by a model-labelled tester of the operator's tools.

**Symptom.** The record `player:42:item:` with a binary id was deleted by the rollback, and was not in the saved file. Both the example and the later `import` exited with 0.

**Cause.** `save_player` compares `str(key)` with the prefix, but the export has such a key as `{"base64":...}`.

**Fix.** It compares the bytes of the keys.

**Cost.** None.

**Tests.** `test_support_saves_a_record_whose_key_is_not_utf_8`, and `tests/reproductions/support_rollback_omits_binary_keys.py`.
