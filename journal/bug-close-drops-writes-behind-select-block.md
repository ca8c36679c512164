# A close drops the writes behind a block with `SELECT`

Found by a model-labelled tester in version 0.3.0. `tests/reproductions/close_drops_writes_behind_select_block.py` shows it.

**Promise.** The writes that have arrived on a closed connection run (CHANGELOG.md).

**How it showed.** One packet had a block with `SELECT` and 20 more writes, and its sender closed without reading. Only the block ran. With the `SELECT` before the block, or with a half-close, all ran.

**Cause.** The commands behind such a block are not translated until it has run (`is_queue_full`, src/gateway/connection.cc:157), and the close discards untranslated input.

Open.
