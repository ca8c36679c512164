# An import replaces a record of 8 to 16 MiB in two requests

Found by a model-labelled tester of the operator's tools.

**Symptom.** While `import` replaced a record of 10 MiB with an equal one, strong reads found no field `wallet`, which both have.

**Cause.** `RecordLoader::add_operation` ends a request once it has 16 MiB minus the largest possible value, whatever the size of the next operation.

**Reproduction.** `tests/reproductions/import_splits_record_that_fits_one_request.py`.

**Fix.** The loader ends a request only if the next operation does not fit. The fence takes one of its 4,096 operations.

**Cost.** None.

**Test.** `test_import_replaces_a_record_of_15_mebibytes_in_one_request` in `tests/backup/test_transfers.py`.
