# After slow replies, an archiver still deletes a needed object

Open. Found by a model-labelled tester. Scripts: `slow_store_deletes_segment_after_pruning`, `slow_store_deletes_retained_cut`.

**How it showed.** A creation took over 10 s, and a spare continued. After a pruning in that time, the archiver deleted the first needed segment, so the retained cuts were unrestorable. Without one, it deleted the first manifest (2 of 2 runs each).

**Cause.** `check_late_creation` takes the first object of a sequence for one that was pruned before its creation. [The earlier fix](slow-store-deletes-needed-segment.md) exempts only segment 1.

**Direction.** Not tried. It could leave every segment to the next pruning.
