# Python's `set_expiry(key, None)` deleted the record

Found by a model-labelled tester of the clients.

**Symptom.** The request succeeded, and the record was gone.

**Cause.** The conversion of a duration maps `None` to 0, which selects the default everywhere else. A time to live of 0 ends a record.

**Fix.** `set_expiry` raises `TypeError` for `None`, and names `clear_expiry`. No other builder function maps `None` to a destructive value.

**Cost.** None.

**Tests.** `test_invalid_request_names_the_cause` in `tests/client/bindings/test_python_package.py`.
