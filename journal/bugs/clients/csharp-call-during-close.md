# A C# call during the client's close never completed

**Found by** a model-labelled tester, with `csharp_call_during_close_never_completes`, in 16 of 100 closes under load.

**Cause.** The library answered such calls also behind the event `CLOSED`. C# took all calls of a batch from its table, but dispatched only up to that event.

**Fix.** The library appends no event after `CLOSED`, for every binding.

**Test.** `CheckCallsDuringClose` in `checks/Checks.cs`.
