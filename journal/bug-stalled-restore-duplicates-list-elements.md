# Two restores of one large list both succeed and leave duplicate elements

Found by a model-labelled tester of partitions.

**Symptom.** A `restore --overwrite` was paused while it loaded a list of 200,000 elements. Its repeat succeeded. When the first one resumed, it exited with 0 too, and the list had 395,906 elements. Two `import`, `restore --overwrite` or `restore --prefix` commands that merely start together do the same with lists of 30,000 elements (9 of 9 runs).

**Cause.** A record beyond one request is loaded as `DeleteRecord` and pushes in several requests. When `RecordLoader::handle_reply` (src/backup/record_loader.cc) finds its fence raised, it reads the counter again and repeats only the current request, although the other command may have replaced the record since. It would have to restart at the record's `DeleteRecord`, or fail.

**Test.** `tests/reproductions/stalled_restore_duplicates_list_elements.py`.

**Open.**
