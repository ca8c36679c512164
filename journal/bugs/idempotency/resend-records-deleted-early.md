# Upgraded nodes delete the resend records of a 0.2.0 gateway that is down

Found by a model-labelled tester of upgrades, from reading.

**How it showed.** With no program of 0.2.0 connected, the leaders deleted records that had hours to live. A 0.2.0 gateway that restarts needs them to recognize a resend. No doubled write was produced.

**Cause.** `ObsoleteRecordRemover` took the absence of a connection for the end of the upgrade.

**Fix.** It deletes only records that would live for more than 24 hours, the longest time to live that such a gateway sets.

**Cost.** The records stay for up to a day.

**Test.** `test_records_that_a_stopped_gateway_needs_are_left_to_expire` in `tests/identity/test_gateway_records.py`.
