# Overlapping slow transactions starve a write to a record that they read

Found by a model-labelled tester in the fixes for 0.3.1. `tests/reproductions/slow_transactions_starve_write.py` shows it.

**Symptom.** As with [slow reads](bug-slow-reads-starve-write.md), a write fails after 20 s while about 200 later transactions complete. With 0.3.0, no write waits for much more than 1 s.

**Cause.** That fix covers only transactions without a mutation. One that writes any other record still defers its cancellation, so its read locks become overdue, and their waiters lose their precedence.

Open.
