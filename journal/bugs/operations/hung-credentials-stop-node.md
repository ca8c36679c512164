# A hung file system under the credentials stopped a node

Found by a model-labelled review of the journal.

**Cause.** The event loop read the three files every second, to notice a change.

**Fix.** A thread reads them, one at a time, and the loop only collects its result. SIGHUP is refused with a warning while a read hangs.
The loop still loads changed files itself, a tenth of a second after the thread has read them.

**A second bug**, found by a model-labelled review: a read that never returned disabled every later reload, SIGHUP included, even after the files had been replaced.
Now another read starts after 10 s and at each SIGHUP. Each hung read keeps its thread, so the interval doubles.

**A third bug**, found by a model-labelled tester: a SIGHUP before the next periodic read made the loop itself the first reader to hang, without a warning. With a shared directory, all nodes stopped.
The load of changed files had the same window. Now only the thread opens them, and the loop parses the bytes that it has read. A SIGHUP waits 100 ms for them, and leaves a later result to the poll.
Loading in the thread was rejected: a detached thread could be inside OpenSSL while a client's process exits. The test is `ReloadReturnsIfItsOwnReadIsTheFirstToHang`.

**Cost.** A short-lived thread per second in each process with TLS, and a change is noticed 0.2 s later.

**Test.** `test_node_serves_while_a_read_of_its_credentials_hangs`, in which the key is a FIFO, and `test_node_warns_of_a_hung_read_of_its_credentials_and_loads_later_files`.
