# `SESSION FLUSH` misses an indeterminate write after a certificate renewal

Found by a model-labelled tester, in the fix for [reconnections by the client](flush-misses-write-after-client-reconnects.md).

**How it showed.** The certificate files of a connected redis-py client were renewed. A write got `INDETERMINATE`, and the client reconnected to the same gateway with the new files. `SESSION FLUSH` replied `OK`, and the write then took effect.
`tests/reproductions/flush_after_certificate_renewal_misses_write.py` shows it.

**Cause.** A connection inherited the write only if its `ConnectionState::remote` was equal, and that text included the certificate's serial number.

**Fix.** The gateway compares only the host.

**Cost.** Programs with different certificates on one host, or behind one proxy, now inherit each other's unresolved writes, as they do without TLS.

**Test.** `test_reconnection_with_a_renewed_certificate_waits_for_an_indeterminate_write` in `tests/gateway/test_security.py`.
