# A Java program hung when a stage called System.exit

Found by a model-labelled stress test of the Java client, before its release.

**Cause.** `System.exit` blocked the event thread until the shutdown hooks had ended. A hook that closed the client waited for the last event, which only that thread takes.

**Fix.** `close` returns if it finds the event thread blocked, which it checks every 3 s. The library still finishes the close, and its exit handler waits for that.
Freeing the native client from the closing thread was rejected, since the event thread may still read its batch.

**Test.** `exitInStage` in `tests/client/conformance/checks/Checks.java`, which timed out before the fix.
