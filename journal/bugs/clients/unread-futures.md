# A future that nobody read delivered an interruption

Found by a model-labelled review of the clients for C#, Java and Node, before their release.

**Cause.** A future delivered its session's interruption when it completed. After a timeout of `get`, `Task.WhenAny` or `Promise.race`, or with a second `Execute` before the first wait, the next request then ran behind a failed write that the program had not seen.
In Java, a timeout of `get` on `takeNotifications` likewise lost the next notifications, or made the next call throw.

| Option | Result |
|---|---|
| An explicit `Resume()` | A program that catches the error and retries stays blocked |
| The next call throws synchronously | It would end a game loop that does not wait for its moves |
| Counting a Java future's stages | `thenCompose` and `allOf` look like waiters after their timeout |
| **Deliver when a wait throws the error, or when the program reads it** | Independent of how futures are combined |

**Fix.** The last option. A handler may catch an error without reading it, which must not block the session forever:

- Java's `join` and `get` deliver. Stages, and Node's `await`, cannot be told from a combinator that has timed out. They deliver only for a call that was submitted after the interrupting reply, since that call fails before any timeout. So such a program gets one more failure.
- .NET raises `FirstChanceException` at each throw. Mono does not, so a submission also looks for a failure that has a stack trace. That misses Mono's `Wait()`, which throws a wrapper.
- Java's subscription returns the future of a wait that has timed out once more.

C# no longer completes its tasks on the caller's synchronization context, since the `await` itself delivers.

**Cost.** A session whose calls are never awaited keeps failing until one is, as with asyncio.

**Tests.** `test_only_a_received_error_delivers_an_interruption` and `checkNotificationTimeout` failed before the fix.

The review also ran four mutations of the bindings. The suite caught all. The history passed without any call of `onLostWrites`, and its recorder could overwrite a follower's list of lost writes; it now checks both.
