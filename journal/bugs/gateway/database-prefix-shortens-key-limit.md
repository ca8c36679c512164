# The prefix of a database shortens the limit on keys

Found by a model-labelled tester. In `tests/reproductions/database_prefix_shortens_key_limit.py`, database 1 refuses a key of 1,024 bytes.

**Cause.** `Command::get_record_key` (src/gateway/command.cc) adds a prefix of 20 or 21 bytes, which counts toward the limit. docs/gateway.md does not say so.

**Fix.** The manual states the limits of 1,004 and 1,003 bytes. A longer key is refused, and nothing is lost. The limit itself stays: a record's key has 1,024 bytes in every format, and a hashed key could not be listed by `SCAN`.

**Cost.** None.

**Test.** The script, which now checks both sides of each documented limit.
