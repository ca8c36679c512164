# Three stalls of gateway connections

Found by a model-labelled tester of the gateway.

| Symptom | Cause | Fix |
|---|---|---|
| Pipelines with less than 64 MiB of replies never finished | A connection whose replies had moved to a file was not read, and its client read only after sending everything | It is read, and its commands run while more input waits. A client that merely does not read still gets no further replies |
| A shutdown closed a connection whose write then applied | It waited for a fixed 5 s, whatever `--timeout-ms` was | Those 5 s count from the last running request or sent byte |
| After `INDETERMINATE`, reads of healthy shards failed for as long as the write's shard was down | The session holds all strong requests behind such a write | The connection continues in a new session |

Its writes have [a file of their own](indeterminate-write-blocks-connection.md).

**Cost.** A connection's spill file can now reach 64 MiB.

**Tests.** In `tests/gateway/`: `test_clients_that_send_a_whole_pipeline_before_reading_all_finish`, `test_shutdown_answers_a_request_that_runs_for_long` and
`test_indeterminate_write_delays_only_the_reads_of_its_shard`.
