# A witness's copy without a usable id lost a write, or stopped the candidate

**Found by** a model-labelled review, by reading. It has no script, since it needs a memory error.

**Symptom.** A copy with a changed id and a changed checksum counted for no request, so a failover lost a fast write that just enough votes had. A copy that did not decode stopped the candidate's process.

**Fix (S7).** A bad copy, or one without a checksum, counts for every request that its voter lacks (`VoterCopies`). This replaces the search by id and checksum.
[That option was rejected before](request-checksum-misses-fields.md), since an incomplete request could precede a complete rival. So requests that need a bad copy to reach the threshold now run after all others, the one most similar to such a copy first.
A witness that finds a changed record when it rewrites its WAL, or cannot decode one in a conflict test, stops, and restarts from the right copy.

**Limits.** If two rivals both need the same bad copy, and none of its bytes tell them apart, the votes do not show which was complete. A write that runs late can reach subscribers after a later one of its client to another field.

**Cost.** A failover beside a bad copy can apply more indeterminate requests.

**Tests.** `WitnessChecksumScenario.ReplaysIntactCopyBesideOne*` and `.ReplaysRequestThatResemblesBadCopyBeforeItsRival`.
