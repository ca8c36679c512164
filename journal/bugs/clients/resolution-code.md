# `on_resolved` got `Overloaded`

Found by a model-labelled tester of histories.

**Symptom.** Of 300 indeterminate writes, about half resolved to a code that is not documented there.

**Cause.** A write that was refused and then timed out during its cancellation kept the refusal as its result.

**Fix.** A write that will never run resolves to `Unavailable`.

**Cost.** None.

**Tests.** `StrongPathTest.ResolvesCancelledWriteAsUnavailableAfterOverload` in `tests/client/core/strong_path_test.cc`.
