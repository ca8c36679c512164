# A removed authority stayed valid beside many connections

**Found by** a model-labelled tester, with `removed_authority_stays_valid_beside_many_connections`.

**How it showed.** Beside 4,000 other connections of a gateway, a certificate kept writing for 20 s after the removal of its authority. The promise is 10 s.

**Cause.** `TlsRotation` checked one connection per 5 ms and per iteration of the loop, and the 10 s began only at a connection's check. It closed them at the same rate.

**Fix.** The 10 s count from the removal. The checks then adapt their rate to end within 4 s, up to 256 per iteration, and connections close at that rate too.
The tester proposed to check the distrusted connections first. That still fails if thousands are distrusted, and OpenSSL's sessions have no test without a signature.

**Cost.** For up to 4 s, the loop verifies a certificate for each connection with an OpenSSL session. A connection that is checked last has 5 s to answer.

**Test.** `AuthorityRemovalTest`, with its own clock. In the script, the certificate now writes for 2.8 to 3.6 s.
