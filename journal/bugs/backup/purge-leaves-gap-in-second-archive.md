# A purge leaves a gap in a second archive

Open. Found by a model-labelled tester. Script: `purge_leaves_gap_in_second_archive`.

**How it showed.** With the archiver of one of two archives down, `purge` succeeded, and that archive had a gap.

**Cause.** Nodes keep the highest index for which any archiver has asked.

**Direction.** Not tried. They could keep one for each archive.
