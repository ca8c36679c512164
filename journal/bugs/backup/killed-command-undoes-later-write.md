# A request of a killed `import` or `restore` undid a later write

The rest of [this bug](interrupted-command-undoes-later-write.md), whose script is `interrupted_command_overwrites_later_write.py`. A model-labelled developer also found it in `restore --key`.

**How it showed.** After SIGKILL, a request that a proxy had delayed replaced a later strong write.

**Cause.** The request had no condition, and a killed command cannot fence.

**Fix.** `RecordLoader` reads the versions (G1) of a batch's records, and the batch requires them. After a conflict it reads them again with a lease (G4), so that a hot record cannot starve it.
A rollback now also tests the versions of `--key`. A deadline would only have bounded the time, and a watchdog process would not survive its machine.
The final fence stays, since it also stops a request whose records nobody writes.

**Cost.** A second round trip for each batch, and one more operation for each record. On four cores of an overloaded machine, in three alternating runs with 3 nodes and 4 shards, the import of 300,000 records of 100 bytes took 1.9 to 2.8 s instead of 1.4 to 1.7 s (3.3 s instead of 1.9 s in an earlier run), and that of 10,000 of 30 KB 2.1 to 3.0 s instead of 1.6 to 2.8 s.

**Tests.** `test_write_of_interrupted_command_does_not_undo_a_later_write` in `tests/operations/test_abandoned_requests.py`, and `test_import_replaces_a_record_that_clients_write_continuously`.
