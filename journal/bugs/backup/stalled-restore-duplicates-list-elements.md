# Two restores of one large list both succeed and leave duplicate elements

Found by a model-labelled tester of partitions.

**Symptom.** A `restore --overwrite` was paused while it loaded a list of 200,000 elements. Its repeat succeeded. When the first one resumed, it exited with 0 too, and the list had 395,906 elements. Two `import`, `restore --overwrite` or `restore --prefix` commands that merely start together do the same with lists of 30,000 elements (9 of 9 runs).

**Cause.** A record beyond one request is loaded as `DeleteRecord` and pushes in several requests. When `RecordLoader::handle_reply` (src/backup/record_loader.cc) finds its fence raised, it reads the counter again and repeats only the current request, although the other command may have replaced the record since. It would have to restart at the record's `DeleteRecord`, or fail.

**Fix.** The first request of such a record also sets a field with a random name, each later one requires that field, and the last deletes it. Whoever replaces the record meanwhile deletes the field, so the overtaken command fails and names the key. A record whose deletion needed a request of its own had the same gap; its second request now deletes it again.

**Failed attempt.** The overtaken command first skipped the rest and succeeded. That lost data: bugs/backup/consumer-cancels-restore-of-large-list.md.

**Rejected, by reading.** Restarting the record at a raised fence: two commands that have both read the highest counter interleave with no fence event. Raising the counter at each such event: the jobs of one `restore` into another shard count would fence each other without end.

**Cost.** A record is atomic up to 4,093 operations instead of 4,095. A partly loaded record shows the extra field.

**Test.** `test_running_command_adds_nothing_to_a_record_that_a_later_one_has_replaced`, and `tests/reproductions/stalled_restore_duplicates_list_elements.py`.
