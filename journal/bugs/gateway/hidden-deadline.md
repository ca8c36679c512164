# A deleted key kept a deadline that deleted its next record

Found by a model-labelled tester of the gateway.

**Symptom.** After `APPLY DELETE` of the last field, `EXISTS` was 0 and `TTL` -2. A record written after `PERSIST` and `DEL` still vanished at the old deadline.
A write in the same request as an earlier `APPLY PEXPIRE key 0` was acknowledged and vanished too.

**Cause.** The native deletion of a last field keeps the deadline. Only `HDEL` removed it, and `DEL` and `PERSIST` acted only on a record with a field.
A time to live of 0 ends a record only after its request.

**Fix.** `APPLY` removes the deadline of each record that its `DELETE` operations leave empty, after its last operation, so that replacing a record's only field keeps it.
`DEL` also deletes a record that has only a deadline, `PERSIST` also clears an empty record, and `APPLY PEXPIRE key 0` is a deletion.

**Rejected.** Dropping the deadline in the evaluator: a field's deletion commutes with a write to another field, so a replay in another order would change the deadline.

**Cost.** `DEL` takes three operations per key, so at most 1,365 keys instead of 2,048. `APPLY DELETE` conflicts with other writes to its record, as `HDEL` does.
The fingerprints of these commands have changed, so a repeat across the gateway's upgrade gets `DUPLICATE`.

**Tests.** In `tests/gateway/test_commands.py`: `test_apply_delete_of_the_last_field_removes_the_deadline`, `test_deadline_that_a_native_client_left_can_be_removed`
and `test_write_behind_a_time_to_live_of_zero_creates_a_new_record`.
