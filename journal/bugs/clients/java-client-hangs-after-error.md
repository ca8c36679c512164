# After a reply that did not fit the heap, a Java client never answered again

**Found by** a model-labelled tester, with `java_client_hangs_after_oversized_reply`, which is now its test. Later writes still applied.

**Cause.** The `OutOfMemoryError` ended the event thread, and nothing else completes a future.

**Fix.** Any exception of that thread closes the client. Pending calls are `indeterminate`, since the lost batch may have had their replies, and later ones are `unavailable`.
