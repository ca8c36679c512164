# `SESSION FLUSH` misses an indeterminate write after a certificate renewal

Found by a model-labelled tester, in the fix for [reconnections by the client](bug-flush-misses-write-after-client-reconnects.md).

**How it showed.** The certificate files of a connected redis-py client were renewed. A write got `INDETERMINATE`, and the client reconnected to the same gateway with the new files. `SESSION FLUSH` replied `OK`, and the write then took effect.
`tests/reproductions/flush_after_certificate_renewal_misses_write.py` shows it.

**Cause.** A connection inherits the write only if its `ConnectionState::remote` is equal, and that text includes the certificate's serial number.

**Open.**
