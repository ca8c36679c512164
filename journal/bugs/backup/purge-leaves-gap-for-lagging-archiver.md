# A purge leaves a gap if the archiver lags

Open. Found by a model-labelled tester. Script: `purge_leaves_gap_for_lagging_archiver`.

**How it showed.** Under writes, an archiver with pauses of 4 s had a gap after 11 of 11 purges, and with 1.5 s after 2 of 8.

**Cause.** The command compares the archivers' indexes once, and the nodes then delete later entries too.

**Direction.** Not tried. It could wait again between filling and deleting the WAL segments.
