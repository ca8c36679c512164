# A close drops the writes behind a block with `SELECT`

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/close_drops_writes_behind_select_block.py` shows it.

**Promise.** The writes that have arrived on a closed connection run (CHANGELOG.md).

**How it showed.** One packet had a block with `SELECT` and 20 more writes, and its sender closed without reading. Only the block ran. With the `SELECT` before the block, or with a half-close, all ran.

**Cause.** The commands behind such a block are not translated until it has run (`Connection::is_queue_full`), so the connection is not read. The first reply makes the client's kernel send a reset, and `TcpStreams` then discarded the unread input.
Any other pause had the same effect, such as 256 queued commands. A closed connection also skipped its `WATCH` as a read, so the block behind it got null.

**Fix.** A reset ends only the output. The kernel keeps the input that preceded it, and the gateway reads that to its end. It skips reads, except `WATCH` and a block with `SELECT`, on which later writes depend.

**Cost.** A closed connection keeps its socket until its writes have run.

**Test.** `test_closed_connection_runs_the_writes_behind_a_full_queue` in `tests/gateway/test_reconnect.py`.
