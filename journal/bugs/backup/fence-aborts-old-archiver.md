# A switchover aborts an archiver of 0.4.0

Open. Found by a model-labelled tester. Script: `fence_aborts_old_archiver`.

**How it showed.** With one of two parts still on 0.4.0, `standby promote --planned` fenced the primary, and that archiver aborted (3 of 3 runs). The command kept waiting, and neither cluster served. It finished once that part ran 0.5.0. An applier of 0.4.0 reports the later manifests as damaged. `standby fence` does not abort the archiver.

**Cause.** The reply of one new archiver suffices for the fence, and 0.4.0 cannot decode its label in the following Cut entries.

**Direction.** Not tried. Segments could name their archiver's release, so that the command refuses before the fence.
