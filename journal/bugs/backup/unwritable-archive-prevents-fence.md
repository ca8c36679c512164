# An archiver that cannot write does not fence

Open. Found by a model-labelled tester. Script: `unwritable_archive_prevents_fence`.

**How it showed.** After `--primary-is-down`, the bucket refused writes. The returning primary's archiver exited, and both clusters accepted writes (2 of 2 runs).

**Cause.** The probe of conditional writes precedes the search for a promotion.

**Direction.** Not tried. It could open the archive as a reader for the fence.
