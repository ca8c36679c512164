# The S3 tests' server could not listen on its reserved port

**Found by** one run of `make test`, directly after other runs.

**Cause,** by reading: `reserve_ports` tests a port with `SO_REUSEADDR`, and the server bound it without. So an earlier test's socket in `TIME_WAIT` failed only the latter.

**Fix.** The server sets that option too. No assertion changed.
