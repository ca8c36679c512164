# A hung file system under the credentials stopped a node

Found by a model-labelled review of the journal.

**Cause.** The event loop read the three files every second, to notice a change.

**Fix.** A thread reads them, one at a time, and the loop only collects its result. SIGHUP is refused with a warning while a read hangs.
The loop still loads changed files itself, a tenth of a second after the thread has read them.

**Cost.** A short-lived thread per second in each process with TLS, and a change is noticed 0.2 s later.

**Test.** `test_node_serves_while_a_read_of_its_credentials_hangs`, in which the key is a FIFO.
