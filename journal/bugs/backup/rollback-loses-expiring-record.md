# A rollback lost the fields of a record that expired while it ran

**Found by** a model-labelled tester, with `rollback_loses_record_that_expires_meanwhile`. No release has the bug.

**Cause.** A large rollback writes only the fields that differ. An expiry changes no version of a prefix, so the transaction passed on the absent record, and created it with those fields alone.

**Fix.** The update of a record with a deadline requires that it exists. Otherwise the rollback compares again.

**Cost.** One more operation for each such record. A rollback can fail without a change while its records keep expiring, as it does in the script. Writing records with a near deadline as a whole would avoid that.

**Test.** The script, in `make reproductions`.
