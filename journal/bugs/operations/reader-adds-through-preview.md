# A `reader` added any amount to an integer field

Found by a model-labelled tester: `reader_changes_record_by_previewed_addition.py`.

**How it showed.** A prepare with the operations `Preview` and `AddToField`, and its commit, raised `coins` from 100 to 1,000,100 with only the reader certificate.

**Cause.** A preview counted as having no mutation in every request kind. The evaluator discarded its effects, but not its additions, which the prepare stored.

**Fix.** Nodes refuse `Preview` outside the two kinds of read, and [one table](../../protocol/request-parts.md) maps each request kind to a role. A reader also cannot send the outcomes of an idempotency key, a causal write or `ConfirmRelease`.
No shipped program sent any of these, so there is no cost.

**Tests.** `AuthorizationScenario` sends every request kind with every operation, with and without a preview, in each role, and compares the record. `AuthorizationTest` covers the table itself.
