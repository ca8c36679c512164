# The test of a resolver thread that cannot start failed now and then

**Found by** a run of `make test` on a busy machine: the request succeeded.

**Cause.** The test was wrong. It limited the address space to the present size plus 1 MiB. While the client's I/O thread creates its `malloc` arena, glibc briefly maps 64 MiB more than it keeps, which left room for a stack. That happened in 6 of 1,200 starts of a probe.

**Fix.** The test gives new threads a default stack that cannot be mapped. Its assertion is unchanged.
