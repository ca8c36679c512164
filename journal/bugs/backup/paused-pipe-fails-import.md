# A pause of its source failed `import`

Found by a model-labelled tester: `paused_pipe_fails_import.py`.

**How it showed.** After its pipe had been silent for 65 s, `import` ended with `indeterminate` on a healthy cluster.

**Cause.** The tools' client has no I/O thread, and only the loader's calls polled it. Its requests timed out unsent while the read blocked. `restore` had the same mistake with a stalled file system or object store.

**Fix.** For both commands, a thread of `RecordLoader` polls between the calls.

**Cost.** A thread for each job, and an uncontended mutex for each operation.

**Test.** `test_import_continues_its_requests_while_its_pipe_blocks` in `tests/backup/test_transfers.py`.
