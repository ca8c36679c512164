# A memory error in a leader changed a write for all replicas

**Found by** a model-labelled review; the manual admitted it. It has no script.

**Cause.** A causal write had no checksum of its client. That of a strong write was verified only on arrival, although its copy can then wait for seconds.

**Fix (S7).** Every write has the checksum. A leader verifies it on arrival, and after a wait again, between the evaluation and the append. After a mismatch the client repeats the id.

**What remains** is an error in a cached cell that the evaluation reads, or in the effects before the entry's checksum. Only a second evaluation on another machine could find those, and a causal reply waits for no other machine.

**Cost.** Up to 14 bytes for a causal write, and one XXH3 of its operations in the client and in the leader. That was not measured. Nodes of 0.4.0 ignore the field.

**Tests.** `WitnessChecksumScenario.LeaderDoesNotExecuteChangedCausalWrite` and `.LeaderDoesNotExecuteWriteThatChangedDuringItsWait`.
