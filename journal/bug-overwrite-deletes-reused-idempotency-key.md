# `restore --overwrite` deletes an idempotency key that was used again

Found by a model-labelled tester in 0.3.1. `tests/reproductions/overwrite_deletes_reused_idempotency_key.py` shows it.

**How it showed.** A key expired after a backup, and was used again for an increment of a record that the backup lacked. After `restore --overwrite`, the repeat of that increment ran a second time.

**Cause.** `invalidate_outcomes` marks the live key as replaced, but the load then replaces that record by the one of the backup, whose deadline has passed. No key remains, while the effects do.

**Open.**
