# A refused token aborted a C#, Go, Java or Node program

**Found by** the conformance suite's case `session_tokens`, which is its test. No release has the bug.

**Cause.** Since an import verifies its token's term, it takes a session id also if it fails. The batch interface took another for a failed import, so the next session violated its invariant on ids.

**Fix.** The batch interface takes none itself.
