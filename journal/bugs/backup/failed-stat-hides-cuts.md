# A failed `stat` hides the newest cuts

Found by model-labelled testers. Script: `failed_stat_hides_newest_cuts`.

**How it showed.** `export --at latest` exited with 0 at cut 4095 of 4249.

**Cause.** A listing took a directory whose `stat` had failed for an object.

**Fix.** The listing fails.

**Cost.** None.

**Test.** `test_listing_fails_at_an_entry_of_unknown_type`.
