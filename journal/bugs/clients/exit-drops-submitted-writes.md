# A normal exit dropped submitted writes without a warning

**Found by** a model-labelled tester, with `exit_drops_submitted_writes_silently`, which is now its test.

**Cause.** The exit closed the client at once, which failed every unanswered request, and no binding was left to get those errors. Node had not even passed its commands to the library, since no tick follows `process.exit`.

**Fix.** Once the binding is detached, the library gives submitted requests 2 s before the close, and prints the number that failed. Node submits its commands in an `exit` handler, and from then on at once.

**Cost.** An exit with unanswered requests can take 2 s longer.
