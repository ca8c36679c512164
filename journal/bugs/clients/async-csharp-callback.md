# An async callback ended a C# process

**Found by** a model-labelled tester, with `async_csharp_callback_crashes_process`.

**Cause.** The callbacks are `Action`s, so an async lambda is an `async void` method. Its exception went to the thread pool, and its report ended at the first `await`.

**Fix.** Each callback runs in a `SynchronizationContext` of its own, to which such a method reports its end and its exception. The tester proposed `Func<Task>` and a refusal of `async void`, which would have broken existing programs.

**Test.** `CheckAsyncCallbacks` in `checks/Checks.cs`.
