# An applied write was reported as not applied

Found by a model-labelled tester of the protocol, and a review.

**Symptom.** A causal write ran, its reply was lost, and its field became strong-only before the retry. The client reported `InvalidArgument`, and the gateway ran the commands of a merged request again.

**Cause.** The client took the refusal of one attempt for the outcome of the request. The first version of 0.3.0 already cancelled the id in that case, but still reported a refusal of the cancellation itself, such as `Unauthorized`, as final.

**Fix.** A refused cancellation is repeated, so the write stays `Indeterminate` until one is answered. After a cancellation that bars the id, the caller gets the refusal's own code and message instead of a timeout.

**Cost.** None.

**Tests.** `WriteWhoseCancellationIsRefusedIsIndeterminate` and `ReportsInvalidRetryOnceItsIdIsCancelled` in `tests/client/core/strong_path_test.cc`.
